package session

import (
	"fmt"
	"runtime"
	"slices"

	"example.com/muster/internal/store/offheap"
)

const (
	// The first heapSlabs slabs come from Go's heap. That is cheaper for the thousands of
	// tiny stores in a simulation, and the race detector can see accesses to them.
	heapSlabs = 8
	// regionBytes is how much is mapped at a time. A page costs nothing until it is used.
	regionBytes = 8 << 20
	// A pool with more than lazyRegions is large enough to have one more ready ahead of its use, in huge pages.
	lazyRegions = 8
	// So many free slabs keep their pages, or in a large pool one for each spareShare in use. The pages of any more go back to the kernel.
	// Each snapshot borrows slabs for a while, and those that had gone back would return in small pages, at a fault each.
	leastSpares, spareShare = 16, 16
)

// A slabPool supplies slabs from outside Go's heap. The garbage collector lets a heap
// grow to twice its live size, so sessions in the heap would need twice their memory.
//
// The pool's regions are unmapped when its mapping becomes unreachable. So whoever
// reads a slab must keep a pointer to the mapping, as a table and its snapshots do.
type slabPool struct {
	resident, released [][]byte
	ready              []byte // the next region
	fromHeap, regions  int
	mapping            *mapping
}

// A mapping keeps a pool's regions mapped. It contains a pointer because Go may pack
// small objects without one together, and would then free them only together.
type mapping struct{ _ *byte }

func (s *slabPool) take() (slab []byte) {
	switch {
	case len(s.resident) > 0:
		slab, s.resident = s.resident[len(s.resident)-1], s.resident[:len(s.resident)-1]
		return slab
	case s.fromHeap < heapSlabs:
		s.fromHeap++
		return make([]byte, slabBytes)
	case len(s.released) == 0:
		s.addRegion()
	}
	slab, s.released = s.released[len(s.released)-1], s.released[:len(s.released)-1]
	return slab
}

// give takes a slab back from an arena that goes on using so many. It may release two, so that the spares shrink with the arena.
func (s *slabPool) give(slab []byte, inUse int) {
	spares := leastSpares
	if inUse > lazyRegions*regionBytes/slabBytes {
		spares = inUse / spareShare
	}
	s.resident = append(s.resident, slab)
	for range min(len(s.resident)-spares, 2) {
		slab, s.resident = s.resident[len(s.resident)-1], s.resident[:len(s.resident)-1]
		offheap.Release(slab)
		s.released = append(s.released, slab)
	}
}

func (s *slabPool) addRegion() {
	region := s.ready
	if region == nil {
		region = s.mapRegion()
	}
	if s.regions >= lazyRegions {
		s.ready = s.mapRegion()
		offheap.Populate(s.ready, s.mapping)
	}
	s.released = slices.AppendSeq(s.released, slices.Chunk(region, slabBytes))
	slices.Reverse(s.released)
}

func (s *slabPool) mapRegion() []byte {
	region, err := offheap.Map(regionBytes)
	if err != nil {
		panic(fmt.Sprintf("session: out of memory (%v): give the voter more, or lower max_store_mib", err))
	}
	if s.mapping == nil {
		s.mapping = new(mapping)
	}
	runtime.AddCleanup(s.mapping, offheap.Unmap, region)
	s.regions++
	return region
}
