package session

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/writeid"
)

// Batch is a sequence of ops, encoded as they are added. Its writes are kept
// apart from its reads, since only they go into the log. The zero value is
// empty and ready for use.
type Batch struct {
	writes, reads []byte
	order         []Kind
	level         int
	born          writeid.Birth
}

// Add appends a copy of op.
func (b *Batch) Add(op *Op) {
	b.order = append(b.order, op.Kind)
	if op.Kind.Writes() {
		b.writes, b.level = appendOp(b.writes, op), max(b.level, op.Level())
		if birth, dated := writeid.BirthOf(op.ID); dated {
			b.born = max(b.born, birth)
		}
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

// HasRecalls reports whether any op was added by AddRecall.
func (b *Batch) HasRecalls() bool { return slices.Contains(b.order, recall) }

// Reset empties the batch and keeps its memory.
func (b *Batch) Reset() { *b = Batch{writes: b.writes[:0], reads: b.reads[:0], order: b.order[:0]} }

// Len returns the number of ops.
func (b *Batch) Len() int { return len(b.order) }

// GreatestBirth returns that of its writes' dated IDs, or zero.
func (b *Batch) GreatestBirth() writeid.Birth { return b.born }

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
//	if-owner                                             only if the flags have hasIfOwner
//	after                                                two varints, only if they have hasAfter
func appendOp(buf []byte, op *Op) []byte {
	flags := uint64(op.Flags)
	if len(op.IfOwner) > 0 {
		flags |= hasIfOwner
	}
	if op.hasAfter() {
		flags |= hasAfter
	}
	buf = binfmt.AppendNumbers(buf, uint64(op.Kind), flags, op.Fence, op.IfVersion,
		uint64(op.TTL), uint64(op.Delta), op.Cursor, uint64(op.Limit))
	buf = binfmt.AppendBytes(buf, op.Key)
	buf = binfmt.AppendBytes(buf, op.Owner)
	buf = binfmt.AppendBytes(buf, op.ID)
	buf = binfmt.AppendBytes(buf, op.Labels)
	buf = binfmt.AppendBytes(buf, op.Value)
	buf = binary.AppendUvarint(buf, uint64(len(op.Keys)))
	for _, key := range op.Keys {
		buf = binfmt.AppendBytes(buf, key)
	}
	if len(op.IfOwner) > 0 {
		buf = binfmt.AppendBytes(buf, op.IfOwner)
	}
	if op.hasAfter() {
		buf = binfmt.AppendNumbers(buf, op.After.Hi, op.After.Lo)
	}
	return buf
}

// These are flags of the encoding alone. An op without them is encoded as every release has done, so its ID's arguments stay the same.
const hasIfOwner, hasAfter = 1 << 20, 1 << 19

// A decoder reads the store's encodings: ops, records, and the items of snapshots and parcels.
type decoder struct{ binfmt.Reader }

func newDecoder(input []byte) decoder { return decoder{binfmt.NewReader(input)} }

// op decodes the next op and returns its encoding. It has come from a Batch or
// has passed CheckEntry, so one that does not parse is a bug.
func (d *decoder) op(op *Op) (encoded []byte) {
	start := d.Rest()
	d.fields(op)
	if d.Failed() {
		panic(fmt.Sprintf("session: an op of kind %d is cut short at %d bytes", op.Kind, len(start)))
	}
	return start[:len(start)-len(d.Rest())]
}

// fields decodes the next op, or fails the decoder. It returns how much input was left after the op's Value.
func (d *decoder) fields(op *Op) (afterValue int) {
	var v [8]uint64
	d.Numbers(v[:])
	op.Kind, op.Flags, op.Fence, op.IfVersion = Kind(v[0]), Flags(v[1]&^(hasIfOwner|hasAfter)), v[2], v[3]
	op.TTL, op.Delta, op.Cursor, op.Limit = time.Duration(v[4]), int64(v[5]), v[6], int(v[7])
	var f [5][]byte
	d.Fields(f[:])
	op.Key, op.Owner, op.ID, op.Labels, op.Value = f[0], f[1], f[2], f[3], f[4]
	op.Keys, afterValue = op.Keys[:0], len(d.Rest())
	for n := d.Number(); n > 0 && !d.Failed(); n-- {
		op.Keys = append(op.Keys, d.Bytes())
	}
	op.IfOwner, op.After = nil, replyID{}
	if v[1]&hasIfOwner != 0 {
		op.IfOwner = d.Bytes()
	}
	if v[1]&hasAfter != 0 {
		op.After.Hi, op.After.Lo = d.Number(), d.Number()
	}
	return afterValue
}

// cutOp removes the first of some encoded ops if it is of a kind, and otherwise returns the zero Op.
func cutOp(data []byte, kind Kind) (op Op, rest []byte) {
	d := newDecoder(data)
	if d.More() && Kind(data[0]) == kind {
		d.op(&op)
	}
	return op, d.Rest()
}
