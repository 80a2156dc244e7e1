package server

import (
	"encoding/json"
	"net/http"
	"slices"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

func (s *server) dateIDs(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var now writeid.Birth
	if json.Unmarshal(body, &now) != nil || now <= 0 || now > writeid.LastBirth {
		return nil, refusal{http.StatusBadRequest, "that is not a time: use `muster upgrade --finish`"}
	}
	_, err := s.performMoveOp(w, r, session.DateIDsOp(now))
	return struct{}{}, err
}

func (s *server) raiseHorizon(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var lost []writeid.Span
	if json.Unmarshal(body, &lost) != nil || slices.ContainsFunc(lost, func(s writeid.Span) bool { return !s.Valid() }) {
		return nil, refusal{http.StatusBadRequest, "that is not a list of births: use `muster recover` or `muster restore`"}
	}
	_, err := s.performMoveOp(w, r, session.RaiseHorizonOp(lost...))
	return struct{}{}, err
}
