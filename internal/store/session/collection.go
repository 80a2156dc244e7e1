package session

import (
	"encoding/binary"
	"slices"
)

// A hash or a list is a collection of byte strings, its elements, kept as one record's value. A hash's
// elements are field, value, field, value, in the order in which the fields came. So expiry, snapshots,
// moves and backups treat it as they do a string. An op splits the whole value, applies a verb
// (verbs.go) to the elements, and joins them again if they have changed.
//
// An element is encoded as its length, in four bytes, little-endian, and then its bytes. A varint would be
// shorter, but this bounds the number of elements, and so the work of an op, by a quarter of the value's size.

// Type says how a record's value is to be read. The values are stored: never renumber them.
type Type uint8

// The types. Only a record without an owner is ever anything but a String.
const (
	String Type = iota
	Hash
	List
	Pool // see pool.go
)

// String returns the type's name in Redis.
func (t Type) String() string { return [...]string{"string", "hash", "list", "pool"}[t] }

const lengthBytes = 4

// AppendElements appends the encoding of some elements.
func AppendElements(buf []byte, elements ...[]byte) []byte {
	for _, element := range elements {
		buf = append(binary.LittleEndian.AppendUint32(buf, uint32(len(element))), element...)
	}
	return buf
}

// splitElements appends the elements of a well-formed value. They point into it, and none is nil.
func splitElements(elements [][]byte, value []byte) [][]byte {
	for len(value) > 0 {
		end := lengthBytes + int(binary.LittleEndian.Uint32(value))
		elements, value = append(elements, value[lengthBytes:end]), value[end:]
	}
	return elements
}

// wellFormed reports whether a value from outside is one that a record of this type could hold.
func (t Type) wellFormed(value []byte) bool {
	if t == String {
		return true
	} else if t == Pool {
		return isDefinition(value)
	}
	count := 0
	for ; len(value) >= lengthBytes; count++ {
		length := uint64(binary.LittleEndian.Uint32(value))
		isField := t == Hash && count%2 == 0
		if length > uint64(len(value)-lengthBytes) || isField && length > MaxKey {
			return false
		}
		value = value[lengthBytes+length:]
	}
	return len(value) == 0 && count > 0 && (t == List || t == Hash && count%2 == 0)
}

// A collection is a hash or a list while a verb works on it. It has no elements if its key is absent.
type collection struct {
	elements [][]byte
	args     [][]byte // the elements of the op's Value
	changed  bool

	// Memory that ops reuse. room has args, then elements, and then a place for each of args.
	room          [][]byte
	before, after []byte
}

// open starts on a value. The elements of an earlier op's result are no longer valid.
func (c *collection) open(value, args []byte) {
	clear(c.room) // or it would keep old records alive
	c.room = splitElements(c.room[:0], args)
	first := len(c.room)
	c.room = splitElements(c.room, value)
	end := len(c.room)
	c.room = slices.Grow(c.room, first)[:end+first]
	c.args, c.elements, c.changed = c.room[:first:first], c.room[first:end], false
}

// inspect performs a read of a hash or a list.
func (s *Store) inspect(op *Op, res *Result) Status {
	verb, e := &verbs[op.Verb()], lookUp(&s.sessions, op.Key)
	switch {
	case !e.found || s.hasEnded(&e.record):
		e.value = nil
	case e.typ != verb.on:
		return WrongType
	}
	s.collection.open(e.value, op.Value)
	return verb.run(&s.collection, op, res)
}

// edit performs a write to a hash or a list. As in Redis, it keeps the key's expiry, and an empty one is deleted.
func (s *Store) edit(op *Op, res *Result) Status {
	verb, e, c := &verbs[op.Verb()], s.lookUpForWrite(op.Key), &s.collection
	switch {
	case len(e.owner) > 0:
		return Fenced
	case e.found && e.typ != verb.on:
		return WrongType
	}
	s.hiddenWork += int64(collectionWeight * max(0, len(e.value)-smallRecord))
	c.before = append(c.before[:0], e.value...) // the result may point into it after the record has changed
	c.open(c.before, op.Value)
	if status := verb.run(c, op, res); status != OK || !c.changed {
		return status
	}
	c.after = AppendElements(c.after[:0], c.elements...)
	switch {
	case len(c.after) > MaxValue:
		res.N = 0
		return TooBig
	case len(c.after) == 0:
		s.delete(e.row)
		return OK
	}
	e.typ, e.value = verb.on, c.after
	return s.save(&e, res)
}
