package session

import "math/bits"

// MaxSessions bounds the sessions of one group, and its reservations.
const MaxSessions = 1 << 24

// maxRows leaves room for parcels, which a full group cannot refuse.
const maxRows = 4 * MaxSessions

// A row is a record's number in its table. It stays the same until the record is removed.
// Scans go in order of row, so a cursor stays valid whatever happens to other records.
type row uint32

// A rowSet is the rows that are in use. A new record takes the lowest free one. That
// choice depends only on the set, so a voter that loaded a snapshot makes the same choice
// as one that applied the whole log.
type rowSet struct {
	words []uint64
	// full is the set of the words that have no free row, so a search takes one step for each factor of 64. It is nil until the first.
	full *rowSet
}

func (set *rowSet) lowestFree() row {
	if set == nil {
		return 0
	}
	word := set.full.lowestFree()
	if int(word) == len(set.words) {
		return word * 64
	}
	return word*64 + row(bits.TrailingZeros64(^set.words[word]))
}

// next returns the first row in use at or after from.
func (set *rowSet) next(from row) (row, bool) {
	mask := ^uint64(0) << (from % 64)
	for i := int(from / 64); i < len(set.words); i++ {
		if used := set.words[i] & mask; used != 0 {
			return row(i*64 + bits.TrailingZeros64(used)), true
		}
		mask = ^uint64(0)
	}
	return 0, false
}

func (set *rowSet) add(p row) {
	set.words = growTo(set.words, int(p/64))
	set.words[p/64] |= 1 << (p % 64)
	if ^set.words[p/64] == 0 {
		if set.full == nil {
			set.full = new(rowSet)
		}
		set.full.add(p / 64)
	}
}

func (set *rowSet) remove(p row) {
	if ^set.words[p/64] == 0 {
		set.full.remove(p / 64)
	}
	set.words[p/64] &^= 1 << (p % 64)
}

// growTo extends s with zeros until i is a valid index.
func growTo[T any](s []T, i int) []T {
	if i < len(s) {
		return s
	}
	return append(s, make([]T, i+1-len(s))...)
}
