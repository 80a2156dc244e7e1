// Package record has Nudsf's records as plain values: how they are stored, sent as multipart bodies, and patched.
// Bad input gets an *sbi.Problem.
package record

import (
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/binfmt"
)

const (
	// MaxBytes bounds a stored record. It leaves room in a session for a notice that carries the record.
	MaxBytes = 1_000_000
	// MaxBlocks bounds a record's blocks.
	MaxBlocks = 128
	// MaxJSON bounds a meta, and any other JSON document.
	MaxJSON = 128 << 10
	// MaxName bounds an ID, a tag's name and a content type.
	MaxName = 256
)

// A Stamp identifies a write.
type Stamp struct {
	Nonce    uint64
	Modified time.Time
}

// A Part is a meta or a block, with the stamp of the write that last set it.
type Part struct {
	Stamp
	ID, Type string
	Data     []byte
}

// A Record is a meta and its blocks. A timer, a subscription or a schema is stored as the meta of one.
type Record struct {
	Modified time.Time
	Meta     Part
	Blocks   []Part
}

// JSONPart returns a part with some JSON.
func JSONPart(id string, text []byte) Part { return Part{ID: id, Type: "application/json", Data: text} }

// New returns a record whose parts all have one stamp.
func New(stamp Stamp, meta []byte, blocks ...Part) *Record {
	r := &Record{stamp.Modified, JSONPart("meta", meta), blocks}
	r.Meta.Stamp = stamp
	for i := range blocks {
		blocks[i].Stamp = stamp
	}
	return r
}

// Parts returns the meta and then the blocks.
func (r *Record) Parts() []Part { return append([]Part{r.Meta}, r.Blocks...) }

// Block returns the block with an ID, or nil.
func (r *Record) Block(id string) *Part {
	if i := slices.IndexFunc(r.Blocks, func(b Part) bool { return b.ID == id }); i >= 0 {
		return &r.Blocks[i]
	}
	return nil
}

// WithMeta returns a copy that has another meta.
func (r Record) WithMeta(stamp Stamp, meta []byte) *Record {
	r.Modified, r.Meta.Stamp, r.Meta.Data = stamp.Modified, stamp, meta
	return &r
}

// WithBlock returns a copy in which a block is added or replaced.
func (r Record) WithBlock(block Part) *Record {
	r.Modified, r.Blocks = block.Modified, slices.Clone(r.Blocks)
	if old := r.Block(block.ID); old != nil {
		*old = block
	} else {
		r.Blocks = append(r.Blocks, block)
	}
	return &r
}

// WithoutBlock returns a copy that lacks a block.
func (r Record) WithoutBlock(stamp Stamp, id string) *Record {
	r.Modified, r.Blocks = stamp.Modified, slices.DeleteFunc(slices.Clone(r.Blocks), func(b Part) bool { return b.ID == id })
	return &r
}

// CheckName returns a problem unless a name can stand in a header and in JSON, and come back the same.
func CheckName(what, name string) error {
	if name == "" || len(name) > MaxName || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl) || strings.TrimSpace(name) != name {
		return sbi.Malformed("%s must be 1 to %d bytes of text, with no control character and no space at either end", what, MaxName)
	} else if name == "." || name == ".." { // in a URI, these lead to another resource
		return sbi.Malformed("%s cannot be %q", what, name)
	}
	return nil
}

const format = 1

// Encode returns the stored form, in the fields of package binfmt:
//
//	format | modified | part...                       the meta is the first part
//	part:    nonce | modified | ID | type | data      times are in Unix milliseconds
func (r *Record) Encode() ([]byte, error) {
	parts, size := r.Parts(), 0
	for _, p := range parts {
		size += len(p.ID) + len(p.Type) + len(p.Data) + 32
	}
	value := binfmt.AppendNumbers(make([]byte, 0, size), format, uint64(r.Modified.UnixMilli()))
	for _, p := range parts {
		value = binfmt.AppendNumbers(value, p.Nonce, uint64(p.Modified.UnixMilli()))
		value = binfmt.AppendBytes(binfmt.AppendBytes(binfmt.AppendBytes(value, []byte(p.ID)), []byte(p.Type)), p.Data)
	}
	if len(value) > MaxBytes || len(r.Blocks) > MaxBlocks {
		return nil, sbi.TooLarge("a record may have %d bytes in all, and %d blocks", MaxBytes, MaxBlocks)
	}
	return value, nil
}

// Decode undoes Encode. The result points into the value.
func Decode(value []byte) (*Record, error) {
	in := binfmt.NewReader(value)
	in.Require(in.Number() == format)
	instant := func() time.Time { return time.UnixMilli(int64(in.Number())) }
	part := func() Part {
		return Part{Stamp{in.Number(), instant()}, string(in.Bytes()), string(in.Bytes()), in.Bytes()}
	}
	r := &Record{Modified: instant(), Meta: part()}
	for in.More() {
		r.Blocks = append(r.Blocks, part())
	}
	if !in.Complete() {
		return nil, errors.New("the session under this key was not written by this release of muster udsf")
	}
	return r, nil
}
