package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync"

	"example.com/muster/internal/store/compress"
)

// This file has the part of expanding an entry that needs no store. The format is in expand.go.

// Outlined holds the outline of an entry's writes. Keeping it from the check until the entry is applied saves decoding that twice.
type Outlined struct {
	outline []byte
	diffs   []diff
	// ids has the secureReplyID of each op that has an ID. It is hashed here, since that needs no store either.
	ids []replyID
}

// A diff is all that expanding needs to know of a marked op, so that it need not decode that.
type diff struct {
	key     []byte
	version uint64
	size    int32 // of the value that it makes
	// These are places in the outline. The op's Value begins with its length.
	mark, value, steps, end int32
}

const diffBytes, idBytes = 56, 16

var (
	outlines     = sync.Pool{New: func() any { return new(Outlined) }}
	textDecoders = sync.Pool{New: func() any { return new(compress.Decoder) }}
)

// Size returns the memory that it holds. It may be nil.
func (o *Outlined) Size() int {
	if o == nil {
		return 0
	}
	return cap(o.outline) + cap(o.diffs)*diffBytes + cap(o.ids)*idBytes
}

// Free lets another entry have its memory, so it must not be used again. It may be nil, and need not be freed.
func (o *Outlined) Free() {
	if o != nil {
		outlines.Put(o)
	}
}

func isCompressed(writes []byte) bool { return len(writes) > 0 && writes[0] == compressedMark }

// checkCompressed is DecodeEntry's part for compressed writes.
func checkCompressed(writes []byte) (*Outlined, error) {
	texts, d := textDecoders.Get().(*compress.Decoder), newDecoder(writes[1:])
	defer textDecoders.Put(texts)
	limit := min(maxExpansion*len(writes), compress.MaxText)
	text, err := texts.Decode(d.Bytes(), limit)
	if err != nil {
		return nil, err
	}
	o := outlines.Get().(*Outlined)
	o.outline, o.diffs, o.ids = append(o.outline[:0], text...), o.diffs[:0], o.ids[:0]
	if err := o.check(limit); err != nil {
		return nil, err
	}
	return o, nil
}

func mustOutline(writes []byte) *Outlined {
	o, err := checkCompressed(writes)
	if err != nil {
		panic("session: an entry that has passed its check cannot be expanded")
	}
	return o
}

// Outline returns an entry's checked writes in a form in which all but their values can be searched for.
func Outline(writes []byte) []byte {
	if isCompressed(writes) {
		return mustOutline(writes).outline
	}
	return writes
}

var errDiff = errors.New("a diff is malformed, or stands for too much")

// check verifies the ops, which may expand to so many bytes, and finds their diffs.
func (o *Outlined) check(left int) error {
	var op Op
	for d := newDecoder(o.outline); d.More(); {
		mark := len(o.outline) - len(d.Rest())
		isDiffed, before := d.cutDiffMark(), len(d.Rest())
		afterValue, err := d.check(&op)
		if err != nil {
			return err
		}
		left -= before - len(d.Rest())
		if len(op.ID) > 0 {
			o.ids = append(o.ids, secureReplyID(&op))
		}
		if isDiffed {
			size, ok := o.addDiff(&op, mark, len(o.outline)-afterValue)
			if !ok {
				return errDiff
			}
			left -= size - len(op.Value) - 2 // their lengths take one to three bytes
		}
	}
	return need(left >= 0, compress.ErrMalformed)
}

// addDiff is given the places of an op's mark and of the end of its Value. It returns the length of the value that the diff makes.
func (o *Outlined) addDiff(op *Op, mark, end int) (size int, ok bool) {
	var room [binary.MaxVarintLen64]byte
	head, hasShortestLength := bytes.CutSuffix(o.outline[:end-len(op.Value)], binary.AppendUvarint(room[:0], uint64(len(op.Value))))
	d := newDecoder(op.Value)
	version := d.Number() ^ op.Fence
	size, ok = compress.SizeAfter(d.Rest())
	o.diffs = append(o.diffs, diff{
		key: op.Key, version: version, size: int32(size),
		mark: int32(mark), value: int32(len(head)), steps: int32(end - len(d.Rest())), end: int32(end),
	})
	return size, ok && hasShortestLength && !d.Failed() && size <= MaxValue && op.Kind.storesValue()
}

func (d *decoder) cutDiffMark() bool {
	if d.Rest()[0] != diffMark {
		return false
	}
	d.Byte()
	return true
}
