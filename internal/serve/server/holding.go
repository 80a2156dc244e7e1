package server

import (
	"encoding/json"
	"net/http"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These are the calls by which an operator rebuilds the record of moves, and brings a group into line with it.

func (s *server) deeds(w http.ResponseWriter, _ *http.Request) { writeJSON(w, s.gossip.Map().Deeds()) }

func (s *server) holding(w http.ResponseWriter, r *http.Request, _ []byte) {
	h, err := ask(r.Context(), s, commandTimeout, func(answer func(*keyspace.Holding, error)) {
		s.voter.Holding(s.loop.Now(), answer)
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, h)
}

func (s *server) loggedHolding(w http.ResponseWriter, r *http.Request, _ []byte) {
	h, err := ask(r.Context(), s, whileTheClientWaits, func(answer func(voter.Logged, error)) {
		answer(s.voter.LoggedHolding(s.loop.Now()))
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
		return
	}
	writeJSON(w, h)
}

func (s *server) align(w http.ResponseWriter, r *http.Request, body []byte) {
	var a adminapi.Alignment
	if json.Unmarshal(body, &a) != nil || a.Ledger.Finished.FirstGroups() != s.cfg.Fleet.FirstGroups {
		http.Error(w, "that is not this fleet's record of moves: use `muster recover`", http.StatusBadRequest)
		return
	}
	receipt, ok := s.performMoveOp(w, r, nil, session.AlignOp(s.cfg.Group, a.Digest, &a.Ledger))
	switch {
	case !ok:
	case receipt.Stage == keyspace.Conflicting:
		http.Error(w, "the group's hash slots have changed meanwhile", http.StatusConflict)
	default:
		writeJSON(w, adminapi.MoveProgress{Stage: receipt.Stage})
	}
}
