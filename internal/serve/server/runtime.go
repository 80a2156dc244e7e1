package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"
)

// A voter has one busy goroutine. The other threads are for an append, a
// snapshot and the collector. Go's default of one for each core has every
// collection wake them all, in each of the voters that share the machine.
const threads = 4

// Threads returns the GOMAXPROCS for a voter on this machine. With few cores it
// is one more than those, since a busy loop holds its own.
func Threads() int { return min(threads, runtime.GOMAXPROCS(0)+1) }

// limitThreads applies Threads, unless the operator has set GOMAXPROCS. A second call would take away the helpers' threads.
var limitThreads = sync.OnceFunc(func() {
	if os.Getenv("GOMAXPROCS") == "" {
		runtime.GOMAXPROCS(Threads())
	}
})

// Two helpers can send the entries, and four porters serve the clients, of all the commands that one loop can apply.
const maxHelpers, maxPorters = 2, 4

// startedWith is the GOMAXPROCS with which this process began.
var startedWith = runtime.GOMAXPROCS(0)

// addHelperThreads returns how many helpers a busy loop may have.
func addHelperThreads() int { return addThreads(0, maxHelpers) }

// addPorterThreads returns how many porters a busy leader may have.
func addPorterThreads() int {
	if isRestless() {
		return addThreads(2, 2)
	}
	return addThreads(0, maxPorters)
}

// addThreads gives Go one more thread for every two cores, within bounds, and returns how many those are.
// Only a voter that has needed them pays for them.
func addThreads(least, most int) int {
	before, cores := runtime.GOMAXPROCS(0), startedWith
	if cores == threads { // as `muster up` sets it, however large the machine
		runtime.SetDefaultGOMAXPROCS()
		cores = runtime.GOMAXPROCS(0)
	}
	n := max(min(cores/2, most), least)
	runtime.GOMAXPROCS(before + n)
	return n
}

const (
	// collectEvery is the time between collections that headroom aims for.
	collectEvery = time.Second
	// adjustEvery is a period. It outlasts the loading of a usual group's sessions.
	adjustEvery = 500 * time.Millisecond
	// Headroom is at least this share of the live heap, and at most the greater
	// of the live heap and mostHeadroom.
	leastPercent = 25
	mostHeadroom = 128 << 20
	// A collection wakes every thread and delays a round, however small the heap. So it waits
	// for up to cheapSeconds if that takes no more than cheapHeadroom.
	cheapSeconds, cheapHeadroom = 8, 6 << 20
	// Go scales this least heap size by GOGC too.
	runtimeLeastHeap = 4 << 20
)

// headroom sets how much garbage may pile up between collections from how fast
// it is made. No fixed GOGC suits both a voter at its usual load, one of
// dozens on a machine, and a voter at its peak, which makes a hundred times
// the garbage around the same sessions. It goes by the quieter of the last two
// periods, since room given to a burst would come too late and only cost memory.
type headroom struct {
	budget    uint64 // lowers mostHeadroom for a voter with little memory
	checked   time.Duration
	allocated uint64
	garbage   uint64 // made per collectEvery, in the last period
	percent   int
}

// adjust does nothing more than once a period, or if the operator has set GOGC.
// It has no timer of its own, since that would wake an idle process.
func (h *headroom) adjust(now time.Duration) {
	elapsed := now - h.checked
	if elapsed < adjustEvery && h.percent > 0 {
		return
	}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	allocated, live := samples[0].Value.Uint64(), samples[1].Value.Uint64()
	garbage := uint64(float64(allocated-h.allocated) * float64(collectEvery) / float64(max(elapsed, adjustEvery)))
	percent := gcPercent(live, min(garbage, h.garbage, max(live, h.budget)))
	h.checked, h.allocated, h.garbage = now, allocated, garbage
	// Each change stops the world, so small ones are not made.
	if 4*percent > 5*h.percent || 5*percent < 4*h.percent {
		h.percent = percent
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(percent)
		}
	}
}

// gcPercent returns the GOGC for a live heap that makes so much garbage per collectEvery.
func gcPercent(live, garbage uint64) int {
	live = max(live, runtimeLeastHeap)
	room := max(min(garbage, max(live, mostHeadroom)), min(cheapSeconds*garbage, cheapHeadroom))
	return max(leastPercent, int(100*room/live))
}
