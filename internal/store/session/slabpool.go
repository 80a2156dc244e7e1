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
	// A pool with more than lazyRegions is large enough to have each new one faulted in ahead of its use.
	lazyRegions = 16
	// maxResidentSpares free slabs keep their pages. The pages of any more go back to the kernel.
	maxResidentSpares = 16
)

// A slabPool supplies slabs from outside Go's heap. The garbage collector lets a heap
// grow to twice its live size, so sessions in the heap would need twice their memory.
//
// The pool's regions are unmapped when its mapping becomes unreachable. So whoever
// reads a slab must keep a pointer to the mapping, as a table and its snapshots do.
type slabPool struct {
	resident, released [][]byte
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
		s.mapRegion()
	}
	slab, s.released = s.released[len(s.released)-1], s.released[:len(s.released)-1]
	return slab
}

func (s *slabPool) give(slab []byte) {
	if len(s.resident) < maxResidentSpares {
		s.resident = append(s.resident, slab)
		return
	}
	offheap.Release(slab)
	s.released = append(s.released, slab)
}

func (s *slabPool) mapRegion() {
	region, err := offheap.Map(regionBytes)
	if err != nil {
		panic(fmt.Sprintf("session: out of memory (%v): give the voter more, or lower max_store_mib", err))
	}
	if s.mapping == nil {
		s.mapping = new(mapping)
	}
	runtime.AddCleanup(s.mapping, offheap.Unmap, region)
	s.regions++
	if s.regions > lazyRegions {
		offheap.Populate(region, s.mapping)
	}
	s.released = slices.AppendSeq(s.released, slices.Chunk(region, slabBytes))
	slices.Reverse(s.released)
}
