package session

import "github.com/zeebo/xxh3"

// lookahead is how many ops are decoded before the first of them is performed.
const lookahead = 16

// A step is a decoded op that awaits its turn.
type step struct {
	op      Op
	encoded []byte
	id      xxh3.Uint128 // of the key and the ID, if it has one
	recall  bool
}

// step decodes the next op onto the end of steps, which must have room.
func (d *decoder) step(steps []step) []step {
	steps = steps[:len(steps)+1]
	st := &steps[len(steps)-1]
	st.encoded, st.recall = d.op(&st.op), false
	if len(st.op.ID) > 0 {
		var buf [MaxID + 128]byte // enough for most keys
		st.id = xxh3.Hash128(append(appendBytes(buf[:0], st.op.Key), st.op.ID...))
	}
	return steps
}

// warm reads the memory that the steps are about to need, and has no other
// effect. An op is mostly a chain of cache misses: index, cell, record. Taken
// one link at a time for many ops, the misses overlap.
func (s *Store) warm(steps []step) {
	t := &s.sessions
	var buckets [lookahead]uint32
	var places [lookahead]place
	var slots [lookahead]*slot
	var blocks [lookahead]block
	for i := range steps {
		buckets[i] = bucketOf(steps[i].op.Key)
	}
	for i := range steps {
		places[i] = t.index.chain(buckets[i])
	}
	for i := range steps {
		if len(steps[i].op.ID) > 0 {
			slots[i] = s.replies.firstSlot(steps[i].id)
		}
	}
	for _, sl := range slots[:len(steps)] {
		if sl != nil {
			s.warmth += sl.hash
		}
	}
	for i := range steps {
		if places[i] != nowhere {
			blocks[i] = t.cell(places[i]).block
		}
	}
	for _, b := range blocks[:len(steps)] {
		if b.len > 0 {
			s.warmth += uint32(b.in(t.arena.memory)[0])
		}
	}
}
