package session

// A Holding compares one user's part of a store with everybody else's. Each field is an estimate of the first less the second.
type Holding struct {
	// Bytes leaves out the remembered replies, which have no key.
	Bytes                  int64
	Sessions, Reservations int64
}

// HoldingOf looks at about so many each of the sessions, the reservations and the expiry events, evenly spread. Each offset gives others.
// Selected events are their consumer's, and all else goes by its key or alias.
func (s *Store) HoldingOf(isOwn func(name []byte) bool, count, offset int) (h Holding) {
	sign := func(name []byte) int64 { return 2*int64(bit(isOwn(name))) - 1 }
	sessions, reservations, expiries := s.sessions.sample(sign, count, offset), s.reservations.sample(sign, count, offset), sample{}
	step := s.feed.events.len/count | 1
	for i := offset % step; i < s.feed.events.len; i += step {
		expiries.add(sign, *s.feed.events.at(i))
	}
	h.Bytes = sessions.leadIn(s.sessions.memory()) + reservations.leadIn(s.reservations.memory()) + expiries.leadIn(s.feed.bytes)
	var selected sample
	for _, f := range s.selective.feeds {
		selected.bytes, selected.leadInBytes = selected.bytes+f.bytes, selected.leadInBytes+sign(f.name())*f.bytes
	}
	h.Bytes += selected.leadIn(s.selectedMemory())
	h.Sessions, h.Reservations = sessions.lead, reservations.lead
	return h
}

type sample struct {
	lead, bytes, leadInBytes int64
}

func (sm *sample) add(sign func(name []byte) int64, encoded []byte) {
	side, size := sign(keyOf(encoded)), int64(len(encoded))
	*sm = sample{sm.lead + side, sm.bytes + size, sm.leadInBytes + side*size}
}

// leadIn scales the lead up to the memory of all that was sampled.
func (sm sample) leadIn(memory int64) int64 {
	return int64(float64(memory) * float64(sm.leadInBytes) / float64(max(sm.bytes, 1)))
}

func (t *table) sample(sign func(name []byte) int64, count, offset int) (sm sample) {
	step := t.len()/count | 1
	for p := row(offset % step); int(p/pageSize) < len(t.pages); p += row(step) {
		if t.pages[p/pageSize].cells != nil && t.cell(p).len > 0 {
			sm.add(sign, t.at(p))
		}
	}
	return sm
}

// Rows returns how many of the MaxSessions rows for sessions are in use, and how many of those for reservations.
func (s *Store) Rows() (sessions, reservations int) { return s.sessions.len(), s.reservations.len() }

// MayAdd reports whether a write, if it were applied now, might take a row of each kind.
func (s *Store) MayAdd(op *Op) (session, reservation bool) {
	switch op.Kind {
	case Reserve:
		return false, s.ReservedFor(op.Key) == nil
	case TakeFromPool:
		return false, true
	case SetMany:
		return true, false
	}
	if op.Kind.Adds() || op.Kind == Edit && !op.OnlyRemoves() {
		_, found := s.sessions.find(op.Key)
		session = !found
	}
	return session, op.Labels.anyReserves()
}
