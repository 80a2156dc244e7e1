package session

// A slab's memory can be given back only when all of its blocks are free, so deleting
// most records of one size would leave many slabs nearly empty. Compaction moves the
// records of such a slab into the free blocks of others of the same size.
//
// It changes only where a record's bytes lie, which no answer or snapshot shows. So
// voters need not compact alike.
//
// Its work is proportional to the writes: for each slab's worth of bytes written or
// expired, one slab is emptied, if the arena is fragmented at all. Memory is thus given
// back at least as fast as new data can need it, and there is never a long pause.
const (
	// An arena is fragmented when more than a sixteenth of its slabs are surplus.
	surplusShare = 16
	// leastSurplus keeps a small arena from being compacted over a few slabs.
	leastSurplus = 8
	// searchSlabs is how many slabs are compared to choose one for emptying.
	searchSlabs = 256

	// writeOverhead is at least what a write can add beyond its own bytes: a
	// record's fixed fields, its index entries and a remembered reply.
	writeOverhead = 192
	// compactionPerAdvance lets a store that gets few writes give memory back too.
	compactionPerAdvance = slabBytes / 4
)

// compact does the compaction that is owed for so many bytes written or expired.
// Slices into the tables are invalid afterwards.
func (s *Store) compact(bytes int) {
	for s.compactionOwed += bytes; s.compactionOwed >= slabBytes; s.compactionOwed -= slabBytes {
		s.sessions.compact()
		s.reservations.compact()
	}
}

// compact empties one slab, if the arena is fragmented.
func (t *table) compact() {
	if a := &t.arena; a.surplus > max(leastSurplus, a.inUse/surplusShare) {
		if i, ok := t.emptiestSlab(); ok {
			t.evacuate(i)
		}
	}
}

// emptiestSlab returns the least used of the next few slabs that can be emptied. Such a
// slab holds nothing that an open view can see, and the others of its class have room
// for its records.
func (t *table) emptiestSlab() (emptiest uint32, ok bool) {
	a, least := &t.arena, uint32(slabBytes)
	for range min(searchSlabs, len(a.slabs)) {
		t.searched = (t.searched + 1) % len(a.slabs)
		s := &a.slabs[t.searched]
		if s.blockSize == 0 || s.used == s.capacity() || t.shared(s.epoch) || a.classOf(s).free < s.capacity() {
			continue
		}
		if used := s.used * s.blockSize; used < least {
			emptiest, least, ok = uint32(t.searched), used, true
		}
	}
	return emptiest, ok
}

// evacuate moves a slab's records elsewhere and gives it back.
//
// Blocks do not point to their cells. But every block that was ever used starts with a
// key, and it is live exactly if the table's record of that key is in this block.
func (t *table) evacuate(i uint32) {
	a := &t.arena
	s, memory := a.slabs[i], a.memory[i]
	a.unlist(a.classOf(&s), i)
	for offset, left := uint32(0), s.used; left > 0; offset += s.blockSize {
		p, found := t.find(keyOf(memory[offset : offset+s.blockSize]))
		if found && t.cell(p).slab == i && t.cell(p).offset == offset {
			*t.writableCell(p) = t.store(t.at(p))
			left--
		}
	}
	a.giveBack(i)
}
