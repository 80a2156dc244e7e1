package server

import (
	"encoding/json"
	"net/http"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These are the calls by which an operator repairs aliases. See session/recoveries.go.

func (s *server) noteRecoveries(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var news []session.Recovery
	if json.Unmarshal(body, &news) != nil || slices.ContainsFunc(news, func(r session.Recovery) bool { return !r.Valid() }) {
		return nil, refusal{http.StatusBadRequest, "that is not a list of recoveries: use `muster recover`"}
	}
	_, err := s.performMoveOp(w, r, session.RecoveriesOp(news))
	return struct{}{}, err
}

func (s *server) noteRepaired(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var era uint64
	if json.Unmarshal(body, &era) != nil {
		return nil, refusal{http.StatusBadRequest, "that is not an era: use `muster recover`"}
	}
	_, err := s.performMoveOp(w, r, session.RepairedOp(era))
	return struct{}{}, err
}

func (s *server) heirs(_ http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var hashSlots []keyspace.Range
	if json.Unmarshal(body, &hashSlots) != nil {
		return nil, refusal{http.StatusBadRequest, "that is not a list of hash slots: use `muster recover`"}
	}
	all, err := readAsLeader(s, r, func(store *session.Store) (all []adminapi.Heir) {
		for alias, key := range store.Heirs() {
			all = append(all, adminapi.Heir{Alias: []byte(alias), Key: []byte(key)})
		}
		return all
	})
	asked := func(name []byte) bool {
		hashSlot := keyspace.HashSlot(name)
		return slices.ContainsFunc(hashSlots, func(r keyspace.Range) bool { return r.First <= hashSlot && hashSlot <= r.Last })
	}
	return slices.DeleteFunc(all, func(h adminapi.Heir) bool { return !asked(h.Alias) && !asked(h.Key) }), err
}

func (s *server) counter(_ http.ResponseWriter, r *http.Request, _ []byte) (any, error) {
	return readAsLeader(s, r, (*session.Store).Counter)
}

func (s *server) revokeMany(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var floors []session.Floor
	if json.Unmarshal(body, &floors) != nil {
		return nil, refusal{http.StatusBadRequest, "that is not a list of floors: use `muster recover`"}
	}
	_, err := s.performMoveOp(w, r, session.FloorsOp(floors))
	return struct{}{}, err
}

func (s *server) revoked(_ http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var floors []session.Floor
	if json.Unmarshal(body, &floors) != nil {
		return nil, refusal{http.StatusBadRequest, "that is not a list of floors: use `muster recover`"}
	}
	return readAsLeader(s, r, func(store *session.Store) []session.Floor { return store.FloorsAbove(floors) })
}

// readAsLeader looks at the store once a round has shown that this voter still leads.
func readAsLeader[T any](s *server, r *http.Request, read func(*session.Store) T) (T, error) {
	return ask(r.Context(), s, commandTimeout, func(answer func(T, error)) {
		var found T
		request := voter.NewRequest(&session.Op{Kind: session.Count}, func(_ *session.Result, refused *voter.Refusal) {
			answer(found, errorOf(refused))
		})
		request.Look = func(store *session.Store) { found = read(store) }
		s.voter.Submit(s.loop.Now(), request)
	})
}
