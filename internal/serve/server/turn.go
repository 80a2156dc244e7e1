package server

import (
	"encoding/json"
	"net/http"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
)

// turns gives the turn to one command at a time. The zero value is ready.
type turns struct {
	mu     sync.Mutex
	holder string
	until  time.Time
	// seen has every ID that has been asked for. Only an operator can add to it.
	seen map[string]bool
}

func (t *turns) answer(_ http.ResponseWriter, _ *http.Request, body []byte) (any, error) {
	var turn adminapi.Turn
	if json.Unmarshal(body, &turn) != nil || turn.ID == "" {
		return nil, refusal{http.StatusBadRequest, "that is no request for a turn"}
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.seen == nil {
		t.seen = map[string]bool{}
	}
	replayed, taken := t.seen[turn.ID], time.Now().Before(t.until)
	t.seen[turn.ID] = true
	switch {
	case turn.End && turn.ID == t.holder:
		t.until = time.Time{}
	case turn.End, taken && turn.ID == t.holder:
	case taken || replayed:
		return nil, refusal{http.StatusConflict, "another operator's command has the turn"}
	default:
		t.holder, t.until = turn.ID, time.Now().Add(adminapi.TurnLasts)
	}
	return turn, nil
}
