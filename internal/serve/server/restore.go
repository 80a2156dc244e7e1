package server

import (
	"net/http"
	"strconv"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func (s *server) restoreCheck(_ http.ResponseWriter, _ *http.Request, _ []byte) (any, error) {
	return adminapi.RestoreCheck{StoreBytes: s.budget.Store}, nil
}

func (s *server) restoreLoad(_ http.ResponseWriter, r *http.Request, piece []byte) (any, error) {
	query := r.URL.Query()
	floor, err := strconv.ParseUint(query.Get("floor"), 10, 63)
	if err != nil {
		return nil, refusal{http.StatusBadRequest, "the call has no floor"}
	}
	return s.restore(r, session.LoadOp(query.Get("id"), floor, piece))
}

func (s *server) restoreOpen(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	query := r.URL.Query()
	sessions, err1 := strconv.Atoi(query.Get("sessions"))
	reservations, err2 := strconv.Atoi(query.Get("reservations"))
	if err1 != nil || err2 != nil {
		return nil, refusal{http.StatusBadRequest, "the call does not say how much the group should hold"}
	}
	return s.restore(r, session.OpenOp(query.Get("id"), sessions, reservations))
}

// restore puts one op of a restore through the log.
func (s *server) restore(r *http.Request, op *session.Op) (any, error) {
	var answer func(*session.Result, error)
	request := voter.NewRequest(op, func(res *session.Result, refused *voter.Refusal) { answer(res, errorOf(refused)) })
	request.ForRestore = true
	result, err := ask(r.Context(), s, commandTimeout, func(a func(*session.Result, error)) {
		answer = a
		s.voter.Submit(s.loop.Now(), request)
	})
	switch {
	case err != nil:
		return nil, err
	case result.Status == session.NotFound:
		return nil, refusal{http.StatusConflict, "the group has not been closed for this restore"}
	case result.Status != session.OK && result.Status != session.Exists:
		return nil, refusal{http.StatusConflict, "what the group has loaded does not agree with the call"}
	default:
		return adminapi.RestoreProgressOf(result), nil
	}
}
