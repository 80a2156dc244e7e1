package server

import (
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These are the calls by which an operator repairs aliases. See session/recoveries.go.

const (
	// heirsPiece is how much of a list of heirs is written at a time.
	heirsPiece = 32 << 10
	// heirsTimeout frees a list whose reader has stopped. The reader repairs each alias before it reads on, and can wait for any group.
	heirsTimeout = 10 * time.Minute
)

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

// heirs streams its answer, which grows with the store. The loop only lists the names, which never change.
func (s *server) heirs(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var hashSlots []keyspace.Range
	if json.Unmarshal(body, &hashSlots) != nil {
		return nil, refusal{http.StatusBadRequest, "that is not a list of hash slots: use `muster recover`"}
	}
	type heir struct{ alias, key string }
	all, err := readAsLeader(s, r, func(store *session.Store) (all []heir) {
		for alias, key := range store.Heirs() {
			all = append(all, heir{alias, key})
		}
		return all
	})
	if err != nil {
		return nil, err
	}
	protectFromEviction(w, r)
	var asked [keyspace.HashSlots]bool
	for _, r := range hashSlots {
		for hashSlot := max(r.First, 0); hashSlot <= min(r.Last, keyspace.HashSlots-1); hashSlot++ {
			asked[hashSlot] = true
		}
	}
	w.Header().Set("Content-Type", "application/json")
	control, text, separator := http.NewResponseController(w), []byte("["), ""
	flush := func() (err error) {
		_ = control.SetWriteDeadline(time.Now().Add(heirsTimeout))
		_, err = w.Write(text)
		text = text[:0]
		return err
	}
	for _, h := range all {
		if h := (adminapi.Heir{Alias: []byte(h.alias), Key: []byte(h.key)}); asked[keyspace.HashSlot(h.Alias)] || asked[keyspace.HashSlot(h.Key)] {
			text, separator = append(append(text, separator...), binfmt.JSON(h)...), ","
		}
		if len(text) >= heirsPiece && flush() != nil {
			return nil, nil // the reader misses the list's end
		}
	}
	text = append(text, ']')
	_ = flush()
	return nil, nil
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
