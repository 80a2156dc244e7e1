package session

import "slices"

// An Atomic op may add to counters, which are plain keys or fields of hashes. A write to a session beside them fences them.
// Unlike other parts, several may share a key, so they are checked by trying them on copies.
//
// A remembered reply has room for the first sum. Each further two get a reply of their
// own, under an ID made from the op's, which is moved, backed up and forgotten with it.

// CountersLevel is the feature level of such an op.
const CountersLevel = SeventhLevel

// IsCounter reports whether op adds to a number.
func (op *Op) IsCounter() bool {
	return op.Kind == Increment || op.Kind == Edit && op.Verb() == IncrementField
}

// trials has, by key, what the counters that have been checked so far would leave.
type trials map[string]entry

// try checks a counter, given its key's entry in the store, and reports whether it would add a record.
func (t trials) try(s *Store, e entry, op *Op) (adds bool, _ Status) {
	if earlier, tried := t[string(op.Key)]; tried {
		e = earlier
	}
	typ := String
	if op.Kind == Edit {
		typ = Hash
	}
	switch {
	case len(e.owner) > 0:
		return false, Fenced
	case e.found && e.typ != typ:
		return false, WrongType
	case typ == String:
		if !e.found {
			e.value = zero
		}
		var ok bool
		e.value, _, ok = addTo(nil, e.value, op.Delta)
		if !ok {
			return false, NotInteger
		}
	default:
		c := &s.collection
		s.hiddenWork += int64(collectionWeight * max(0, len(e.value)-smallRecord))
		c.open(e.value, op.Value)
		if status := c.incrementField(op, new(Result)); status != OK {
			return false, status
		}
		e.value = AppendElements(nil, c.elements...)
		if len(e.value) > MaxValue {
			return false, TooBig
		}
	}
	adds, e.found, e.typ = !e.found, true, typ
	t[string(op.Key)] = e
	return adds, OK
}

func idOfSums(id replyID, pair int) replyID {
	scattered := uint64(pair+1) * 0x9e3779b97f4a7c15
	return replyID{Hi: id.Hi ^ scattered, Lo: id.Lo ^ scattered}
}

// rememberSums follows the reply of an Atomic op that has succeeded.
func (s *Store) rememberSums(first reply) {
	if len(s.sums) < 2 {
		return
	}
	pair := 0
	for sums := range slices.Chunk(s.sums[1:], 2) {
		r := first
		r.id, r.version, r.fence = idOfSums(first.id, pair), sums[0], sums[len(sums)-1]
		s.forgetReplies(s.now, 2)
		s.replies.add(r)
		pair++
	}
}

// recallSums sets s.sums for a repeat of an Atomic op that had succeeded.
func (s *Store) recallSums(next *decodedOp, res *Result) {
	s.sums = append(s.sums[:0], res.Fence)
	counters := 0
	for _, part := range next.op.Parts() {
		if part.IsCounter() {
			counters++
		}
	}
	for pair := 0; len(s.sums) < counters; pair++ {
		more := decodedOp{op: Op{ID: next.op.ID}, id: idOfSums(next.id, pair)}
		r := s.replies.recall(more.id, s.now)
		if r == nil {
			r = s.heldReply(&more)
		}
		if r == nil {
			res.Status = NotKept
			return
		}
		s.sums = append(s.sums, r.version, r.fence)
	}
}
