package session

import "math/bits"

// MaxSessions bounds the sessions of one group, and its reservations.
const MaxSessions = 1 << 24

// A place is a record's number in its table, from its creation to its removal.
// Scans go by place, so a cursor stays good whatever happens to other records.
type place uint32

// places is the set of places in use. A new record takes the lowest free one.
// That depends on the set alone and not on its history, which is why all
// voters agree on places, however they came by their state.
type places struct {
	words []uint64
	full  int // words before this one have no free place
}

func (ps *places) lowestFree() place {
	for ; ps.full < len(ps.words); ps.full++ {
		if free := ^ps.words[ps.full]; free != 0 {
			return place(ps.full*64 + bits.TrailingZeros64(free))
		}
	}
	return place(len(ps.words) * 64)
}

// next returns the first place in use at or after from.
func (ps *places) next(from place) (place, bool) {
	mask := ^uint64(0) << (from % 64)
	for i := int(from / 64); i < len(ps.words); i++ {
		if used := ps.words[i] & mask; used != 0 {
			return place(i*64 + bits.TrailingZeros64(used)), true
		}
		mask = ^uint64(0)
	}
	return 0, false
}

func (ps *places) add(p place) {
	ps.words = reach(ps.words, int(p/64))
	ps.words[p/64] |= 1 << (p % 64)
}

func (ps *places) remove(p place) {
	ps.words[p/64] &^= 1 << (p % 64)
	ps.full = min(ps.full, int(p/64))
}

// reach extends s with zeros until i is an index of it.
func reach[T any](s []T, i int) []T {
	if i < len(s) {
		return s
	}
	return append(s, make([]T, i+1-len(s))...)
}
