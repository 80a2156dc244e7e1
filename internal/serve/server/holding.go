package server

import (
	"encoding/json"
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These are the calls by which an operator rebuilds the record of moves, and brings a group into line with it.

func (s *server) holding(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return ask(r.Context(), s, commandTimeout, func(answer func(*keyspace.Holding, error)) {
		if r.URL.Query().Has(adminapi.RecallParameter) && !s.courier.Recall() {
			answer(nil, refusal{http.StatusServiceUnavailable, "a parcel is being dropped: ask again"})
			return
		}
		s.voter.Holding(s.loop.Now(), answer)
	})
}

func (s *server) loggedHolding(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return ask(r.Context(), s, whileTheClientWaits, func(answer func(voter.Logged, error)) {
		answer(s.voter.LoggedHolding(s.loop.Now()))
	})
}

func (s *server) align(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var a adminapi.Alignment
	if json.Unmarshal(body, &a) != nil || a.Ledger.Check() != nil ||
		a.Ledger.Finished.FirstGroups() != s.cfg.Fleet.FirstGroups {
		return nil, refusal{http.StatusBadRequest, "that is not this fleet's record of moves: use `muster recover`"}
	}
	receipt, err := s.performMoveOp(w, r, nil, session.AlignOp(s.cfg.Group, a.Digest, &a.Ledger))
	if receipt.Stage == keyspace.Conflicting {
		return nil, refusal{http.StatusConflict, "the group's hash slots have changed meanwhile"}
	}
	return adminapi.MoveProgress{Stage: receipt.Stage}, err
}
