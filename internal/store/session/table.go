package session

import (
	"bytes"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

const pageSize = 256

// A table holds encoded records, which can be found by key and by row. It has one
// pointer for each page or slab, and none for a record.
type table struct {
	index keyIndex
	// pages hold a cell for each row.
	pages     []page
	sparePage []cell // an empty one, so that a record that comes and goes allocates nothing
	used      rowSet
	arena     arena

	count, pagesInUse int
	// bytes is the length of all records, and padding what Go's allocator adds to the large ones.
	bytes, padding int64
	// searched is the slab at which compaction last stopped searching.
	searched int
	// heldLarge is set for good by the first record that is not small.
	heldLarge bool
	// largest is the size of the largest record that it has ever held.
	largest int

	// Pages and blocks record the epoch in which they were made, and each
	// snapshot starts a new one. See tablesnapshot.go.
	epoch     uint32
	snapshots []*tableSnapshot

	// The rest are summaries, which follow from the records. During a load another goroutine has them, and a third the index.
	shares shares
	// hashSlots has that of each row in use, so that a move need not read every record.
	hashSlots list[uint16]
	tally     tally
	tags      tagIndex
	// heldManyTags is set for good by the first record that has many tags.
	heldManyTags bool
}

type page struct {
	cells []cell // pageSize of them, or nil if it has no record
	count int32
	epoch uint32
}

// A cell says where the record at one row is.
type cell struct {
	block
	epoch uint32
}

const noRow = ^row(0)

func (t *table) len() int { return t.count }

func (t *table) cell(p row) *cell { return &t.pages[p/pageSize].cells[p%pageSize] }

func (t *table) hashSlot(p row) int { return int(*t.hashSlots.at(int(p))) }

// at returns the record at a row in use. It is valid until the table changes.
func (t *table) at(p row) []byte { return t.cell(p).in(t.arena.memory) }

func (t *table) find(key []byte) (row, bool) {
	s, hash := t.index.locate(key)
	for i := s.home(hash); s.used > 0 && s.slots[i].hash != 0; i = s.after(i) {
		if p := row(s.slots[i].number); s.slots[i].hash == hash && bytes.Equal(keyOf(t.at(p)), key) {
			return p, true
		}
	}
	return 0, false
}

// insert copies a record with a new key to a free row.
func (t *table) insert(p row, encoded []byte) {
	t.place(p, encoded)
	t.index.add(keyOf(encoded), p)
	t.summarize(p, encoded)
}

func (t *table) place(p row, encoded []byte) {
	t.pages = growTo(t.pages, int(p/pageSize))
	if t.pages[p/pageSize].cells == nil {
		t.pages[p/pageSize] = t.newPage()
	}
	*t.writableCell(p) = t.store(encoded)
	t.used.add(p)
	t.pages[p/pageSize].count++
	t.count++
	t.account(uint32(len(encoded)), +1)
}

// summarize adds a new record to the summaries, and touches nothing else of the table.
func (t *table) summarize(p row, encoded []byte) {
	t.hashSlots.growTo(int(p))
	*t.hashSlots.at(int(p)) = uint16(keyspace.HashSlot(keyOf(encoded)))
	t.tally.add(encoded, +1)
	t.shares.add(t.hashSlot(p), share{1, t.reindex(p, nil, encoded), int64(len(encoded))})
}

// replace copies a record over the one with the same key.
func (t *table) replace(p row, encoded []byte) {
	old := t.at(p)
	growth := share{bytes: int64(len(encoded) - len(old))}
	if t.tally.ofReservations || !bytes.Equal(labelsOf(old), labelsOf(encoded)) {
		t.tally.add(old, -1)
		t.tally.add(encoded, +1)
		growth.postings = t.reindex(p, old, encoded)
	}
	if growth != (share{}) {
		t.shares.add(keyspace.HashSlot(keyOf(encoded)), growth) // which is quicker than to miss the cache in hashSlots
	}
	c := t.writableCell(p)
	t.account(c.len, -1)
	t.account(uint32(len(encoded)), +1)
	if c.fits(len(encoded)) && lastReader(t.snapshots, p, c.epoch) == nil {
		c.len = uint32(len(encoded))
		copy(c.in(t.arena.memory), encoded)
		return
	}
	t.discard(retiredBlock{*c, p}, t.snapshots)
	*c = t.store(encoded)
}

func (t *table) remove(p row) {
	c := t.writableCell(p)
	t.index.remove(keyOf(t.at(p)), p)
	t.used.remove(p)
	t.count--
	t.tally.add(c.in(t.arena.memory), -1)
	t.shares.add(keyspace.HashSlot(keyOf(t.at(p))), share{-1, t.reindex(p, t.at(p), nil), -int64(c.len)})
	t.account(c.len, -1)
	t.discard(retiredBlock{*c, p}, t.snapshots)
	*c = cell{}

	pg := &t.pages[p/pageSize]
	pg.count--
	if pg.count == 0 {
		*pg, t.sparePage = page{}, pg.cells
		t.pagesInUse--
	}
}

func (t *table) store(encoded []byte) cell {
	t.heldLarge = t.heldLarge || len(encoded) > smallRecord
	t.largest = max(t.largest, len(encoded))
	b := t.arena.allocate(len(encoded), t.epoch)
	copy(b.in(t.arena.memory), encoded)
	return cell{b, t.epoch}
}

func (t *table) newPage() page {
	pg := page{cells: t.sparePage, epoch: t.epoch}
	if pg.cells == nil {
		pg.cells = make([]cell, pageSize)
	}
	t.sparePage = nil
	t.pagesInUse++
	return pg
}

// writableCell returns p's cell. If a snapshot may yet read its page, it first copies the page.
func (t *table) writableCell(p row) *cell {
	if pg := &t.pages[p/pageSize]; lastReader(t.snapshots, p, pg.epoch) != nil {
		pg.cells, pg.epoch = slices.Clone(pg.cells), t.epoch
	}
	return t.cell(p)
}
