package bench

import (
	"os"
	"runtime"

	"example.com/muster/internal/store/memory"
)

// settleHeap gives this process the heap of one that has run for a while, on a system whose transparent huge pages are
// "always" on. That saves a sixth of the generator's CPU, and a short run does not time page faults. See journal/client-misses.md.
func settleHeap() {
	var m runtime.MemStats
	runtime.ReadMemStats(&m)
	if m.HeapAlloc < smallHeap {
		return
	}
	runtime.GC()
	runtime.ReadMemStats(&m)
	garbage := make([]byte, min(m.NextGC-min(m.HeapAlloc, m.NextGC), mostGarbage))
	for i := 0; i < len(garbage); i += os.Getpagesize() {
		garbage[i] = 1
	}
	memory.MergePages()
	runtime.KeepAlive(garbage)
	runtime.GC()
}

// A small heap is left alone. mostGarbage matters if the collector has been turned off.
const smallHeap, mostGarbage = 64 << 20, 2 << 30
