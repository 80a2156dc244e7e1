package bench

import (
	"fmt"
	"os"
	"runtime"
	"strings"

	"golang.org/x/sys/unix"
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
	mergePages()
	runtime.KeepAlive(garbage)
	runtime.GC()
}

// A small heap is left alone. mostGarbage matters if the collector has been turned off.
const smallHeap, mostGarbage = 64 << 20, 2 << 30

// mergePages asks for huge pages under all the large anonymous mappings.
func mergePages() {
	const large = 4 << 20
	mappings, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(mappings)) {
		var from, to uintptr
		_, _ = fmt.Sscanf(line, "%x-%x", &from, &to)
		if strings.Contains(line, " rw-p 00000000 00:00 0 ") && to-from >= large {
			unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
