package session

import (
	"encoding/binary"
	"fmt"
	"time"
)

// Batch is a sequence of ops, encoded as they are added. Its writes are kept
// apart from its reads, since only they go into the log. The zero value is
// empty and ready for use.
type Batch struct {
	writes, reads []byte
	order         []Kind
	level         int
}

// Add appends a copy of op.
func (b *Batch) Add(op *Op) {
	b.order = append(b.order, op.Kind)
	if op.Kind.Writes() {
		b.writes, b.level = appendOp(b.writes, op), max(b.level, op.Level())
	} else {
		b.reads = appendOp(b.reads, op)
	}
}

// AddRecall appends a write that is not to be performed, as a read. Its result is
// the remembered reply if the write's ID has one, and otherwise NotPerformed.
func (b *Batch) AddRecall(write *Op) {
	b.order = append(b.order, recall)
	b.reads = appendOp(b.reads, write)
}

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { *b = Batch{writes: b.writes[:0], reads: b.reads[:0], order: b.order[:0]} }

// Len returns the number of ops.
func (b *Batch) Len() int { return len(b.order) }

// Size returns the number of bytes that the ops take, reads included.
func (b *Batch) Size() int { return len(b.writes) + len(b.reads) }

// Writes returns what Store.Apply needs to have this batch's effect: nothing,
// if it only reads. The writes of several batches may be concatenated.
func (b *Batch) Writes() []byte { return b.writes }

// appendOp encodes op. Every kind has the same layout, at the price of a byte
// for each field that it does not use:
//
//	kind flags fence if-version ttl delta cursor limit   varints
//	key owner id labels value                            each a length and bytes
//	count key...
func appendOp(buf []byte, op *Op) []byte {
	buf = appendUints(buf, uint64(op.Kind), uint64(op.Flags), op.Fence, op.IfVersion,
		uint64(op.TTL), uint64(op.Delta), op.Cursor, uint64(op.Limit))
	for _, field := range [...][]byte{op.Key, op.Owner, op.ID, op.Labels, op.Value} {
		buf = appendBytes(buf, field)
	}
	buf = binary.AppendUvarint(buf, uint64(len(op.Keys)))
	for _, key := range op.Keys {
		buf = appendBytes(buf, key)
	}
	return buf
}

// op decodes the next op and returns its encoding. Ops are encoded by a Batch and protected
// by checksums everywhere after that, so one that does not parse is a bug.
func (d *decoder) op(op *Op) (encoded []byte) {
	start := d.rest
	op.Kind, op.Flags, op.Fence, op.IfVersion = Kind(d.uint()), Flags(d.uint()), d.uint(), d.uint()
	op.TTL, op.Delta, op.Cursor, op.Limit = time.Duration(d.uint()), int64(d.uint()), d.uint(), int(d.uint())
	op.Key, op.Owner, op.ID, op.Labels, op.Value = d.bytes(), d.bytes(), d.bytes(), d.bytes(), d.bytes()
	op.Keys = op.Keys[:0]
	for n := d.uint(); n > 0 && !d.bad; n-- {
		op.Keys = append(op.Keys, d.bytes())
	}
	if d.bad {
		panic(fmt.Sprintf("session: an op of kind %d is cut short at %d bytes", op.Kind, len(start)))
	}
	return start[:len(start)-len(d.rest)]
}
