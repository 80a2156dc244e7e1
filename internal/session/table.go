package session

import (
	"slices"
	"sync/atomic"
)

const pageSize = 256

// A table holds encoded records, by key and by place.
//
// A cut shares the table's pages and cells. Each is stamped with the epoch in
// which it was made, and a cut starts a new epoch. So while any cut is open,
// what is older than the current epoch is copied before it is changed; all
// else is overwritten where it is.
type table struct {
	index map[string]place
	pages []*page
	used  places
	bytes int64

	epoch uint64
	open  atomic.Int32 // cuts not yet released
}

type page struct {
	epoch uint64
	cells [pageSize]*cell
}

type cell struct {
	epoch   uint64
	encoded []byte
}

func (t *table) len() int { return len(t.index) }

func (t *table) find(key []byte) (place, bool) {
	p, ok := t.index[string(key)]
	return p, ok
}

// at returns the record at a place in use. It is valid until the table changes.
func (t *table) at(p place) []byte { return t.pages[p/pageSize].cells[p%pageSize].encoded }

// insert copies a record with a new key to a free place.
func (t *table) insert(p place, encoded []byte) {
	if t.index == nil {
		t.index = map[string]place{}
	}
	t.index[string(keyOf(encoded))] = p
	t.used.add(p)
	t.bytes += int64(len(encoded))
	*t.slot(p) = &cell{t.epoch, slices.Clone(encoded)}
}

// replace copies a record over the one with the same key.
func (t *table) replace(p place, encoded []byte) {
	c := t.pages[p/pageSize].cells[p%pageSize]
	t.bytes += int64(len(encoded) - len(c.encoded))
	if fits := len(encoded) <= cap(c.encoded) && len(encoded) > cap(c.encoded)/2; fits && !t.shared(c.epoch) {
		c.encoded = append(c.encoded[:0], encoded...)
		return
	}
	*t.slot(p) = &cell{t.epoch, slices.Clone(encoded)}
}

func (t *table) remove(p place) {
	encoded := t.at(p)
	delete(t.index, string(keyOf(encoded)))
	t.used.remove(p)
	t.bytes -= int64(len(encoded))
	*t.slot(p) = nil
}

func (t *table) shared(epoch uint64) bool { return epoch < t.epoch && t.open.Load() > 0 }

// slot returns where p's cell goes, in a page that no cut can see.
func (t *table) slot(p place) **cell {
	t.pages = reach(t.pages, int(p/pageSize))
	pg := &t.pages[p/pageSize]
	switch {
	case *pg == nil:
		*pg = &page{epoch: t.epoch}
	case t.shared((*pg).epoch):
		*pg = &page{t.epoch, (*pg).cells}
	}
	return &(*pg).cells[p%pageSize]
}

// A cut is a table's records at one instant.
type cut struct {
	pages []*page
	from  place
	open  *atomic.Int32
}

func (t *table) cut() cut {
	t.epoch++
	t.open.Add(1)
	return cut{pages: slices.Clone(t.pages), open: &t.open}
}

// next returns the records one by one in order of place, and then nil.
func (c *cut) next() (place, []byte) {
	for int(c.from/pageSize) < len(c.pages) {
		p := c.from
		c.from++
		if pg := c.pages[p/pageSize]; pg != nil && pg.cells[p%pageSize] != nil {
			return p, pg.cells[p%pageSize].encoded
		}
	}
	return 0, nil
}

func (c *cut) release() {
	c.pages = nil
	c.open.Add(-1)
}
