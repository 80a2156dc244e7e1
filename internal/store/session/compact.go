package session

import "example.com/muster/internal/store/cacheline"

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
		s.effort[Compacting] += int64(s.sessions.compact() + s.reservations.compact())
	}
}

// compact empties one slab, if the arena is fragmented. It returns the weight of that work.
func (t *table) compact() (work int) {
	if a := &t.arena; a.surplus > max(leastSurplus, a.inUse/surplusShare) {
		if i, ok := t.emptiestSlab(); ok {
			const moveWeight = 256
			work = int(a.slabs[i].used * (moveWeight + a.slabs[i].blockSize))
			t.evacuate(i)
		}
	}
	return work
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
// Blocks do not point to their cells, but each that is not free starts with its record's key.
func (t *table) evacuate(i uint32) {
	a := &t.arena
	s, memory := a.slabs[i], a.memory[i]
	a.unlist(a.classOf(&s), i)
	var isFree [slabBytes / leastBlock / 64]uint64
	for _, offset := range s.free {
		isFree[offset/leastBlock/64] |= 1 << (offset / leastBlock % 64)
	}
	var keys [lookahead][]byte
	var chains [lookahead]chain
	for offset := uint32(0); offset < s.fresh; {
		n := 0
		for ; offset < s.fresh && n < lookahead; offset += s.blockSize {
			if isFree[offset/leastBlock/64]&(1<<(offset/leastBlock%64)) == 0 {
				keys[n], n = memory[offset:offset+s.blockSize], n+1
				cacheline.PrefetchAll(keys[n-1][:1])
			}
		}
		for k := range n {
			keys[k] = keyOf(keys[k])
			chains[k] = t.chainOf(keys[k])
		}
		follow(chains[:n])
		for _, key := range keys[:n] {
			p, found := t.find(key)
			if !found || t.cell(p).slab != i {
				panic("session: a block that is in use belongs to no record")
			}
			*t.writableCell(p) = t.store(t.at(p))
		}
	}
	a.giveBack(i)
}
