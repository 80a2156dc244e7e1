package server

import (
	"encoding/json"
	"net/http"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These are the calls by which an operator asks a group about its hash slots, and gives it a bar or a deed.

func (s *server) holding(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return ask(r.Context(), s, commandTimeout, func(answer func(*keyspace.Holding, error)) {
		s.voter.Holding(s.loop.Now(), answer)
	})
}

func (s *server) loggedHolding(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return ask(r.Context(), s, whileTheClientWaits, func(answer func(voter.Logged, error)) { s.voter.LoggedHolding(answer) })
}

func (s *server) amend(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var a keyspace.Amendment
	if json.Unmarshal(body, &a) != nil || a.Check() != nil || a.FirstGroups != s.cfg.Fleet.FirstGroups || a.Group != s.cfg.Group {
		return nil, refusal{http.StatusBadRequest, "that is no amendment of this group's hash slots: use `muster resize`"}
	}
	receipt, err := s.performMoveOp(w, r, session.AmendOp(&a))
	return adminapi.MoveProgress{Stage: receipt.Stage}, err
}
