package witness

import (
	"cmp"
	"slices"
)

// after returns the index of the entry that a note's entries follow.
func (q *Request) after() uint64 { return max(q.After, q.Base.Index) }

// End returns the index up to which a receipt for the note covers the log.
func (q *Request) End() uint64 { return q.after() + uint64(len(q.Entries)) }

// judge returns OK if the record may accept a note.
func (r *kept) judge(q *Request) Status {
	known := q.Base.Index
	if q.Base.SameTerm(r.Base) {
		known = max(known, r.End().Index)
	}
	switch {
	case q.Base.Founding != r.Owner:
		return NotOwner
	case q.Base.Founding == r.Base.Founding && q.Base.Term < r.Base.Term:
		return Outranked
	case q.after() > known, r.movesBase(q) && q.Holdings == nil && q.Digest != r.digest:
		return Gap
	}
	return OK
}

// movesBase reports whether an acceptable note has a later base than the record. Notes may arrive in any order.
func (r *kept) movesBase(q *Request) bool {
	return !q.Base.SameTerm(r.Base) || q.Base.Index > r.Base.Index
}

// covers reports whether an acceptable note would change nothing.
func (r *kept) covers(q *Request) bool {
	return r.Noted && !r.movesBase(q) && q.End() <= r.End().Index && r.Ceilings.Max(q.Ceilings) == r.Ceilings
}

func (r *kept) note(q *Request, longestTail int) Status {
	if status := r.judge(q); status != OK || r.covers(q) {
		return status
	}
	// A later term replaces the tail. Within a term, both of its ends only advance.
	passed, fresh := len(r.Tail), q.Entries
	if q.Base.SameTerm(r.Base) {
		passed = countUpTo(q.Base.Index, r.Base.Index, r.Tail)
		fresh = fresh[countUpTo(r.End().Index, q.after(), fresh):]
	}
	if TailBytes(r.Tail[passed:]...)+TailBytes(fresh...) > longestTail {
		return Full
	}
	r.Tail = slices.Delete(r.Tail, 0, passed)
	for _, entry := range fresh {
		r.Tail = append(r.Tail, slices.Clone(entry))
	}
	if r.movesBase(q) {
		r.setBase(q)
	}
	r.Noted, r.Granted, r.Ceilings = true, nil, r.Ceilings.Max(q.Ceilings)
	r.pass = cmp.Or(r.pass, q.Pass)
	r.Version++
	return OK
}

// countUpTo returns how many of some entries, which follow the index after, are at or below an index.
func countUpTo(index, after uint64, entries [][]byte) int {
	return int(min(max(index, after)-after, uint64(len(entries))))
}

// setBase sets the base, and all that is as of it.
func (r *kept) setBase(q *Request) {
	r.Base = q.Base
	if !slices.Equal(r.List, q.List) {
		r.List = slices.Clone(q.List)
	}
	if q.Holdings != nil {
		r.Holdings, r.digest = *q.Holdings, q.Holdings.Digest()
	}
}
