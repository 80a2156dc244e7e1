package server

import (
	"encoding/json"
	"fmt"
	"net/http"

	"example.com/muster/internal/config/adminapi"
)

// restart passes an operator's request on to whoever supervises this process.
func (s *server) restart(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var order adminapi.Restart
	switch {
	case s.cfg.RestartHost == nil:
		return nil, refusal{http.StatusConflict, "this voter was not started by `muster up`"}
	case json.Unmarshal(body, &order) != nil || order.Boot != s.view(r.Context()).status.Self.Boot:
		return nil, refusal{http.StatusConflict, "the request is not for this process as it is now; run the command again"}
	}
	s.log.Info("an operator has asked for this host's voters to restart")
	fmt.Fprintln(w, "accepted")
	s.cfg.RestartHost()
	return nil, nil
}
