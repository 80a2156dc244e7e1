package session

import (
	"bytes"
	"hash/maphash"
)

const pageSize = 256

// A table holds encoded records, by key and by place. It has one pointer for
// each page or slab, and none for a record.
type table struct {
	// first has, by 32 bits of a key's hash, the place that starts a chain
	// through cell.next. Nearly every chain has one link.
	first map[uint32]place
	pages []*page
	used  places
	arena arena
	count int
	bytes int64
	// heldLarge is set for good by the first record that is not small.
	heldLarge bool

	// Pages and blocks are stamped with the epoch in which they were made, and
	// each cut starts a new one. See cut.go.
	epoch uint32
	cuts  []*cut
}

type page struct {
	cells [pageSize]cell
	epoch uint32
}

type cell struct {
	stamped
	next place
}

type stamped struct {
	block
	epoch uint32
}

const nowhere = ^place(0)

// keySeed differs between processes, which no answer or snapshot shows.
var keySeed = maphash.MakeSeed()

// bucketOf is a variable so that a test can make keys collide.
var bucketOf = func(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

func (t *table) len() int { return t.count }

func (t *table) cell(p place) *cell { return &t.pages[p/pageSize].cells[p%pageSize] }

// at returns the record at a place in use. It is valid until the table changes.
func (t *table) at(p place) []byte { return t.cell(p).in(t.arena.memory) }

func (t *table) chain(bucket uint32) place {
	if p, ok := t.first[bucket]; ok {
		return p
	}
	return nowhere
}

func (t *table) find(key []byte) (place, bool) {
	for p := t.chain(bucketOf(key)); p != nowhere; p = t.cell(p).next {
		if bytes.Equal(keyOf(t.at(p)), key) {
			return p, true
		}
	}
	return 0, false
}

// insert copies a record with a new key to a free place.
func (t *table) insert(p place, encoded []byte) {
	if t.first == nil {
		t.first = map[uint32]place{}
	}
	bucket := bucketOf(keyOf(encoded))
	*t.change(p) = cell{t.store(encoded), t.chain(bucket)}
	t.first[bucket] = p
	t.used.add(p)
	t.count++
	t.bytes += int64(len(encoded))
}

// replace copies a record over the one with the same key.
func (t *table) replace(p place, encoded []byte) {
	c := t.change(p)
	t.bytes += int64(len(encoded)) - int64(c.len)
	if c.fits(len(encoded)) && !t.shared(c.epoch) {
		c.len = uint32(len(encoded))
		copy(c.in(t.arena.memory), encoded)
		return
	}
	t.discard(c.stamped, len(t.cuts))
	c.stamped = t.store(encoded)
}

func (t *table) remove(p place) {
	bucket, c := bucketOf(keyOf(t.at(p))), t.change(p)
	switch before := t.first[bucket]; {
	case before == p && c.next == nowhere:
		delete(t.first, bucket)
	case before == p:
		t.first[bucket] = c.next
	default:
		for t.cell(before).next != p {
			before = t.cell(before).next
		}
		t.change(before).next = c.next
	}
	t.used.remove(p)
	t.count--
	t.bytes -= int64(c.len)
	t.discard(c.stamped, len(t.cuts))
	*c = cell{}
}

func (t *table) store(encoded []byte) stamped {
	t.heldLarge = t.heldLarge || len(encoded) > smallRecord
	b := t.arena.allocate(len(encoded))
	copy(b.in(t.arena.memory), encoded)
	return stamped{b, t.epoch}
}

// change returns p's cell, in a page that no cut can see.
func (t *table) change(p place) *cell {
	t.pages = reach(t.pages, int(p/pageSize))
	switch pg := &t.pages[p/pageSize]; {
	case *pg == nil:
		*pg = &page{epoch: t.epoch}
	case t.shared((*pg).epoch):
		*pg = &page{(*pg).cells, t.epoch}
	}
	return t.cell(p)
}
