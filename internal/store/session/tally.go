package session

import "example.com/muster/internal/store/keyspace"

// A tally counts, for each hash slot, the records of a table that point to it: a reservation points to its
// session, and a session to each of its aliases. It is a hint for the sweeper, and follows from the records.
type tally struct {
	ofReservations bool
	counts         []int32 // nil until the first
	// These are no mere hints, but are kept in the same pass. The counts leave out the pools' aliases, which have a sweeper of their own.
	heirs heirs
	pools poolIndex
}

func newReservations() table { return table{tally: tally{ofReservations: true}} }

func (t *tally) add(encoded []byte, delta int32) {
	var r record
	r.parse(encoded)
	if t.ofReservations {
		isPooled := t.pools.addReserved(&r, delta)
		if !isPooled {
			t.count(r.value, delta)
		}
	}
	for l := range r.labels.All() {
		if l.Kind == Alias {
			isPooled := t.pools.addCarried(l.Name, delta)
			if !isPooled {
				t.count(l.Name, delta)
			}
		}
		if l.Inherited {
			t.heirs.add(r.key, l.Name, delta)
		}
	}
}

func (t *tally) count(key []byte, delta int32) {
	if t.counts == nil {
		t.counts = make([]int32, keyspace.HashSlots)
	}
	t.counts[keyspace.HashSlot(key)] += delta
}

func (t *tally) within(r keyspace.Range) (n int) {
	if t.counts != nil {
		for _, count := range t.counts[r.First : r.Last+1] {
			n += int(count)
		}
	}
	return n
}

// ReservationsFor returns how many aliases are reserved here for sessions in a range of hash slots.
func (s *Store) ReservationsFor(r keyspace.Range) int { return s.reservations.tally.within(r) }

// CarriedAliases returns how many aliases in a range of hash slots the sessions here carry.
func (s *Store) CarriedAliases(r keyspace.Range) int { return s.sessions.tally.within(r) }
