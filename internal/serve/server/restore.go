package server

import (
	"errors"
	"net/http"
	"strconv"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func (s *server) restoreCheck(w http.ResponseWriter, _ *http.Request, _ []byte) {
	writeJSON(w, adminapi.RestoreCheck{StoreBytes: s.budget.Store})
}

func (s *server) restoreLoad(w http.ResponseWriter, r *http.Request, piece []byte) {
	query := r.URL.Query()
	floor, err := strconv.ParseUint(query.Get("floor"), 10, 63)
	if err != nil {
		http.Error(w, "the call has no floor", http.StatusBadRequest)
		return
	}
	s.restore(w, r, session.LoadOp(query.Get("id"), floor, piece))
}

func (s *server) restoreOpen(w http.ResponseWriter, r *http.Request, _ []byte) {
	query := r.URL.Query()
	sessions, err1 := strconv.Atoi(query.Get("sessions"))
	reservations, err2 := strconv.Atoi(query.Get("reservations"))
	if err1 != nil || err2 != nil {
		http.Error(w, "the call does not say how much the group should hold", http.StatusBadRequest)
		return
	}
	s.restore(w, r, session.OpenOp(query.Get("id"), sessions, reservations))
}

// restore puts one op of a restore through the log.
func (s *server) restore(w http.ResponseWriter, r *http.Request, op *session.Op) {
	client := new(restoreClient)
	request := &voter.Request{Client: client, ForRestore: true}
	request.Add(op)
	result, err := ask(r.Context(), s, commandTimeout, func(answer func(session.Result, error)) {
		client.answer = answer
		s.voter.Submit(s.loop.Now(), request)
	})
	switch {
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	case result.Status == session.NotFound:
		http.Error(w, "the group has not been closed for this restore", http.StatusConflict)
	case result.Status == session.Exists:
		writeJSON(w, adminapi.RestoreProgress{WasOpen: true})
	case result.Status != session.OK:
		http.Error(w, "what the group has loaded does not agree with the call", http.StatusConflict)
	default:
		writeJSON(w, adminapi.RestoreProgress{Counter: result.Version, Sessions: int(result.N), Reservations: int(result.Cursor)})
	}
}

// restoreClient is the voter.Client of one op.
type restoreClient struct {
	result session.Result
	answer func(session.Result, error)
}

func (c *restoreClient) Answer(result *session.Result) {
	c.result = session.Result{Status: result.Status, N: result.N, Cursor: result.Cursor, Session: session.Session{Version: result.Version}}
}

func (c *restoreClient) Done(_ *voter.Request, refusal *voter.Refusal) {
	switch {
	case refusal == nil:
		c.answer(c.result, nil)
	case refusal.Kind == voter.Moved:
		c.answer(c.result, errors.New("the leader is at "+refusal.Leader))
	default:
		c.answer(c.result, errors.New(refusal.Reason))
	}
}
