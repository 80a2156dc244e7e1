package session

import (
	"fmt"
	"runtime"
	"slices"

	"example.com/muster/internal/offheap"
)

const (
	// heapSlabs come from Go's heap, which is cheaper for the thousands of tiny
	// stores of a simulation, and lets the race detector see into them.
	heapSlabs = 8
	// regionBytes are mapped at a time. Pages cost nothing until they are used.
	regionBytes = 8 << 20
	// warmSlabs is how many spare slabs keep their pages. The rest are cold.
	warmSlabs = 16
)

// A source supplies slabs from outside Go's heap. The collector lets a heap
// grow to twice what is live, so there every session would cost its size again.
//
// The regions are unmapped once the collector finds their lease unreachable. So
// whoever reads a slab must hold the lease, as a table and its cuts do.
type source struct {
	warm, cold [][]byte
	fromHeap   int
	lease      *lease
}

// A lease holds a pointer only so that it is never allocated together with others.
type lease struct{ _ *byte }

func (s *source) take() (slab []byte) {
	switch {
	case len(s.warm) > 0:
		slab, s.warm = s.warm[len(s.warm)-1], s.warm[:len(s.warm)-1]
		return slab
	case s.fromHeap < heapSlabs:
		s.fromHeap++
		return make([]byte, slabBytes)
	case len(s.cold) == 0:
		s.mapRegion()
	}
	slab, s.cold = s.cold[len(s.cold)-1], s.cold[:len(s.cold)-1]
	return slab
}

func (s *source) give(slab []byte) {
	if len(s.warm) < warmSlabs {
		s.warm = append(s.warm, slab)
		return
	}
	offheap.Release(slab)
	s.cold = append(s.cold, slab)
}

func (s *source) mapRegion() {
	region, err := offheap.Map(regionBytes)
	if err != nil {
		panic(fmt.Sprintf("session: out of memory (%v): give the voter more, or lower max_store_mib", err))
	}
	if s.lease == nil {
		s.lease = new(lease)
	}
	runtime.AddCleanup(s.lease, offheap.Unmap, region)
	s.cold = slices.AppendSeq(s.cold, slices.Chunk(region, slabBytes))
	slices.Reverse(s.cold)
}
