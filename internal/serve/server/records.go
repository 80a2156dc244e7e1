package server

import (
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/witness"
)

// These are a witness's answers to an operator. See adminapi.RecordsPath.

func (s *server) allRecords(_ http.ResponseWriter, r *http.Request) (any, error) {
	all, err := ask(r.Context(), s, commandTimeout, func(answer func(map[int]*witness.Reply, error)) {
		s.voter.AllRecords(s.loop.Now(), answer)
	})
	return adminapi.EncodeRecords(all), err
}

func (s *server) recordRequest(_ http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var q witness.Request
	if err := q.Decode(body); err != nil || q.Op != witness.Read && !q.NeedsOperator() {
		return nil, refusal{http.StatusBadRequest, "that is not an operator's request about a record"}
	}
	return ask(r.Context(), s, commandTimeout, func(answer func([]byte, error)) {
		s.voter.Witness(s.loop.Now(), q.Group, &q, func(reply witness.Reply) { answer(reply.Append(nil), nil) })
	})
}
