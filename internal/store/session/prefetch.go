package session

// lookahead is how many ops are decoded before the first of them is performed.
const lookahead = 16

// A decodedOp is an op that has been decoded and not yet performed.
type decodedOp struct {
	op      Op
	encoded []byte
	id      replyID // if it has an ID
	recall  bool
	// together is set if it follows a Guard that lists IDs. See guardids.go.
	together bool
}

// reset keeps the room for keys, and drops every slice, since each would keep a whole entry alive.
func (d *decodedOp) reset() {
	keys := d.op.Keys
	clear(keys)
	*d = decodedOp{}
	d.op.Keys = keys[:0]
}

// appendDecoded decodes the next op onto the end of ops, which must have spare capacity.
func (d *decoder) appendDecoded(ops []decodedOp) []decodedOp {
	ops = ops[:len(ops)+1]
	next := &ops[len(ops)-1]
	next.encoded, next.recall = d.op(&next.op), false
	return ops
}

// prefetch loads into the processor's cache the memory that the ops will need, and has
// no other effect. Most of an op's time goes in three dependent cache misses: the index,
// the cell and the record. Doing each stage for all the ops together lets the misses overlap.
func (s *Store) prefetch(ops []decodedOp) {
	t := &s.sessions
	var buckets [lookahead]uint32
	var rows [lookahead]row
	var slots [lookahead]*slot
	var blocks [lookahead]block
	for i := range ops {
		buckets[i] = bucketOf(ops[i].op.Key)
	}
	for i := range ops {
		rows[i] = t.index.chain(buckets[i])
	}
	for i := range ops {
		if len(ops[i].op.ID) > 0 {
			slots[i] = s.replies.firstSlot(ops[i].id)
		}
	}
	for _, sl := range slots[:len(ops)] {
		if sl != nil {
			s.prefetched += sl.hash
		}
	}
	for i := range ops {
		if rows[i] != noRow {
			blocks[i] = t.cell(rows[i]).block
		}
	}
	for _, b := range blocks[:len(ops)] {
		if b.len > 0 {
			s.prefetched += uint32(b.in(t.arena.memory)[0])
		}
	}
}
