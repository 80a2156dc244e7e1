package sim

import (
	"bytes"
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Each of a few sessions has one writer, which puts, patches and removes it. Searches run meanwhile. Each must find
// every session that matched throughout, and nothing but a state that matched and may have held during the search.

// A searchedSession lists the states that it has been given. All from sure on may be the present one.
type searchedSession struct {
	key     []byte
	states  []searchedState
	sure    int
	version uint64
}

// A searchedState has no cells if the session is absent. The first cell is a lookup.
type searchedState struct {
	value string
	cells []string
}

var cellTag = []byte("cell")

// WithSearches adds those clients to a script. Their keys and values are in the hash slots that operators move.
func WithSearches(script func(*World)) func(*World) {
	return func(w *World) {
		for i := range 5 {
			key := fmt.Appendf(nil, "{%s}ue%d", keyName(i%2), i)
			w.clients.searched = append(w.clients.searched, &searchedSession{key: key, states: []searchedState{{}}})
		}
		script(w)
	}
}

func (w *World) startSearches() {
	for _, s := range w.clients.searched {
		w.rewrite(s)
	}
	for range min(len(w.clients.searched), 3) {
		w.search()
	}
}

func (w *World) someCell() string { return string(keyName(w.rng.IntN(keys))) }

func (w *World) rewrite(s *searchedSession) {
	w.think(4, func() {
		old, op := s.states[s.sure], session.Op{Key: s.key, ID: w.newID(), IfVersion: s.version}
		var next searchedState
		switch {
		case old.cells != nil && w.rng.chance(0.2):
			op.Kind = session.Erase
		case old.cells != nil && w.rng.chance(0.5):
			next = searchedState{old.value[1:] + string(op.ID), append(slices.Clip(old.cells), w.someCell())}
			op.Kind, op.Labels = session.Patch, cellLabels(next.cells[len(old.cells):])
			op.Value = session.AppendSplice(session.AppendSplice(nil, 0, 1, nil), session.AtEnd, 0, op.ID)
		default:
			next = searchedState{string(op.ID), []string{w.someCell(), w.someCell()}[:1+w.rng.IntN(2)]}
			op.Kind, op.Value = session.Put, op.ID
		}
		s.states = append(s.states, next)
		w.sendRewrite(s, op, 0)
	})
}

func cellLabels(cells []string) (labels session.Labels) {
	for _, cell := range cells {
		labels = labels.Append(session.Label{Kind: session.AddTag, Name: cellTag, Value: []byte(cell)})
	}
	return labels
}

// sendRewrite repeats a Put under its ID with a new token for as long as it needs one.
func (w *World) sendRewrite(s *searchedSession, op session.Op, token uint64) {
	var lookup []byte
	if cells := s.states[s.sure+1].cells; op.Kind == session.Put {
		lookup = session.LookupAlias(cellTag, []byte(cells[0]), s.key)
		op.Labels = cellLabels(cells).Append(lookupLabel(lookup, token))
	}
	w.sendUntilAnswered(&op, false, func(reply Reply) {
		switch reply.Status {
		case session.Needs:
			w.then(session.Op{Kind: session.Reserve, Key: lookup, Value: s.key}, func(r Reply) { w.sendRewrite(s, op, r.Version) })
		case session.OK:
			created := op.Kind == session.Put && s.version == 0
			w.clientsRequire(created == (reply.N == 1), "search", "a write to %s at version %d says that it created %d", s.key, s.version, reply.N)
			s.sure, s.version = s.sure+1, reply.Version
			if op.Kind == session.Erase {
				s.version = 0
			}
			w.tally["client: puts, patches and removes"]++
			w.rewrite(s)
		default: // the writer stops, and either state remains possible
			w.clientsRequire(reply.Status == session.TooLate, "search", "the only writer of %s gets status %d", s.key, reply.Status)
		}
	})
}

func lookupLabel(alias []byte, token uint64) session.Label {
	return session.Label{Kind: session.Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: token}
}

// search makes one search after another, in each of the three ways.
func (w *World) search() {
	cell, since, found := w.someCell(), map[*searchedSession]int{}, map[string]string{}
	for _, s := range w.clients.searched {
		since[s] = s.sure
	}
	op := session.Op{Kind: session.Find, Flags: session.WithValues, Limit: 1}
	filter, matches := "EQ cell "+cell, func(cells []string) bool { return slices.Contains(cells, cell) }
	if w.rng.chance(0.5) {
		filter = "AND 2 GE cell k1 NOT EQ cell " + cell
		matches = func(cells []string) bool { return slices.Max(cells) >= "k1" && !slices.Contains(cells, cell) }
	}
	op.Value = session.AppendFilter(nil, bytes.Fields([]byte(filter)))
	check := func(whole bool) {
		for _, s := range w.clients.searched {
			passes := func(state searchedState) bool {
				return state.cells != nil && bytes.HasPrefix(s.key, op.Key) && matches(state.cells)
			}
			states := s.states[since[s]:]
			if value, is := found[string(s.key)]; is {
				held := slices.ContainsFunc(states, func(state searchedState) bool { return passes(state) && state.value == value })
				w.clientsRequire(held, "search", "a search for %s finds %s with %q, and its states were %q", cell, s.key, value, states)
				w.tally["client: sessions found"]++
			} else if whole {
				excused := slices.ContainsFunc(states, func(state searchedState) bool { return !passes(state) })
				w.clientsRequire(excused, "search", "a search for %s misses %s, whose states were %q", cell, s.key, states)
			}
		}
		w.think(2, w.search)
	}
	toKey := func(op session.Op, then func(Reply)) { w.then(op, then) }
	switch way := w.rng.IntN(3); {
	case way == 0:
		matches = func(cells []string) bool { return cells[0] == cell }
		w.searchByLookup(cell, found, check)
	case way == 1:
		op.Kind, op.Key = session.FindInHashSlot, fmt.Appendf(nil, "{%s}", keyName(w.rng.IntN(2)))
		followPages(op, toKey, found, check)
	case w.fleet == nil:
		followPages(op, toKey, found, check)
	default:
		w.fleet.forEachAnchor(func(a anchor, then func(bool)) {
			followPages(op, func(op session.Op, then func(Reply)) { w.fleet.sendTo(a, op, then) }, found, then)
		}, func() { check(true) })
	}
}

func followPages(op session.Op, send func(session.Op, func(Reply)), found map[string]string, then func(whole bool)) {
	send(op, func(page Reply) {
		for _, s := range page.Page {
			found[string(s.Key)] = string(s.Value)
		}
		op.Cursor = page.Cursor
		if page.Status != session.OK || page.Cursor == 0 {
			then(page.Status == session.OK)
		} else {
			followPages(op, send, found, then)
		}
	})
}

// searchByLookup also tries to sweep away each reservation that it meets, with no grace.
func (w *World) searchByLookup(cell string, found map[string]string, then func(whole bool)) {
	w.sendUntilAnswered(&session.Op{Kind: session.Lookup, Key: keyspace.AppendLookup(nil, cellTag, []byte(cell))}, false, func(held Reply) {
		var visit func([]session.Session)
		visit = func(left []session.Session) {
			if len(left) == 0 {
				then(held.Status == session.OK)
				return
			}
			r := left[0]
			w.sweepLookup(r)
			w.sendUntilAnswered(&session.Op{Kind: session.Get, Key: r.Value}, false, func(got Reply) {
				for l := range got.Labels.Without(func(l session.Label) bool { return l.Kind != session.Tag }).All() {
					if string(l.Value) == cell {
						found[string(got.Key)] = string(got.Value)
					}
					break
				}
				visit(left[1:])
			})
		}
		visit(held.Page)
	})
}

func (w *World) sweepLookup(r session.Session) {
	w.then(session.Op{Kind: session.Revoke, Key: r.Value, Labels: session.Labels(nil).Append(lookupLabel(r.Key, r.Version))}, func(revoked Reply) {
		if revoked.Status == session.OK {
			w.then(session.Op{Kind: session.Release, Key: r.Key, IfVersion: r.Version}, func(Reply) { w.tally["client: lookups swept"]++ })
		}
	})
}
