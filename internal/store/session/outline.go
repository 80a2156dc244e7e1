package session

import (
	"errors"
	"sync"

	"example.com/muster/internal/store/compress"
)

// This file has the part of expanding an entry that needs no store. The format is in expand.go.

// Outlined holds the outline of an entry's writes. Keeping it from the check until the entry is applied saves decoding that twice.
type Outlined struct{ outline []byte }

var (
	outlines     = sync.Pool{New: func() any { return new(Outlined) }}
	textDecoders = sync.Pool{New: func() any { return new(compress.Decoder) }}
)

// Size returns the memory that it holds. It may be nil.
func (o *Outlined) Size() int {
	if o == nil {
		return 0
	}
	return cap(o.outline)
}

// Free lets another entry have its memory, so it must not be used again. It may be nil, and need not be freed.
func (o *Outlined) Free() {
	if o != nil {
		outlines.Put(o)
	}
}

func isCompressed(writes []byte) bool { return len(writes) > 0 && writes[0] == compressedMark }

// expansionLimit returns the most that compressed writes may expand to.
func expansionLimit(writes []byte) int { return min(maxExpansion*len(writes), compress.MaxText) }

func decodeOutline(writes []byte) (*Outlined, error) {
	texts, d := textDecoders.Get().(*compress.Decoder), newDecoder(writes[1:])
	defer textDecoders.Put(texts)
	text, err := texts.Decode(d.Bytes(), expansionLimit(writes))
	if err != nil {
		return nil, err
	}
	o := outlines.Get().(*Outlined)
	o.outline = append(o.outline[:0], text...)
	return o, nil
}

func mustOutline(writes []byte) *Outlined {
	o, err := decodeOutline(writes)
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

// checkCompressed is DecodeEntry's part for compressed writes.
func checkCompressed(writes []byte) (*Outlined, error) {
	o, err := decodeOutline(writes)
	if err == nil {
		err = checkOutline(o.outline, expansionLimit(writes))
	}
	if err != nil {
		return nil, err
	}
	return o, nil
}

var errDiff = errors.New("a diff is malformed, or stands for too much")

func checkOutline(outline []byte, left int) error {
	var op Op
	for d := newDecoder(outline); d.More(); {
		isDiffed, before := d.cutDiffMark(), len(d.Rest())
		if err := d.check(&op); err != nil {
			return err
		}
		left -= before - len(d.Rest())
		if isDiffed {
			diff := newDecoder(op.Value)
			diff.Number()
			size, ok := compress.SizeAfter(diff.Rest())
			if !ok || diff.Failed() || size > MaxValue || !op.Kind.storesValue() {
				return errDiff
			}
			left -= size - len(op.Value) - 2 // their lengths take one to three bytes
		}
	}
	return need(left >= 0, compress.ErrMalformed)
}
