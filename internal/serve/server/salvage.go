package server

import (
	"encoding/json"
	"net/http"
	"strconv"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// giveCopy streams what this process has of some hash slots.
func (s *server) giveCopy(w http.ResponseWriter, r *http.Request, body []byte) (any, error) {
	var hashSlots []keyspace.Range
	if len(body) > 0 && (json.Unmarshal(body, &hashSlots) != nil || keyspace.CheckRanges(hashSlots) != nil) {
		return nil, refusal{http.StatusBadRequest, "that is no list of hash slots: use `muster salvage`"}
	}
	return nil, s.sendExport(w, r, func(cut *adminapi.Cut, answer func(*session.Export, error)) {
		s.voter.ExportCopy(s.loop.Now(), hashSlots, func(c voter.Copy, err error) {
			cut.HashSlots, cut.Last, cut.Descent = c.HashSlots, c.Last, c.Descent
			answer(c.Export, err)
		})
	})
}

// takeSalvaged keeps a piece for the founding that an operator is about to order.
func (s *server) takeSalvaged(w http.ResponseWriter, r *http.Request, piece []byte) (any, error) {
	index, err := strconv.ParseUint(r.URL.Query().Get("index"), 10, 31)
	if err == nil {
		err = session.ReadItems(piece, func(*session.Item) error { return nil })
	}
	if err != nil {
		return nil, refusal{http.StatusBadRequest, "that is no numbered piece of a salvage: " + err.Error()}
	}
	protectFromEviction(w, r)
	return ask(r.Context(), s, whileTheClientWaits, func(answer func(any, error)) {
		if err := s.voter.AddSalvaged(r.URL.Query().Get("name"), int(index), piece); err != nil {
			answer(nil, refusal{http.StatusGone, err.Error()})
			return
		}
		answer(nil, nil)
	})
}
