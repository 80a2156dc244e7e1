package memory

import (
	"bytes"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	checkEvery = 50 * time.Millisecond
	// calmTurns must also pass between two checks while the process uses under calmPercent. That takes
	// a busy one no time, and spares an idle one a check at every heartbeat.
	calmTurns = 4
	// collectEvery is how often a process that is short of memory collects garbage,
	// to find out whether it still is.
	collectEvery = 500 * time.Millisecond

	// Percentages of Budget.Total. The rest is for the program's own text, the kernel's
	// buffers, and what can be allocated between two checks.
	calmPercent    = 20
	watchPercent   = 40 // below this, nothing needs doing
	shortPercent   = 70 // of memory that is in use, and so cannot be collected
	collectPercent = 75 // the garbage collector keeps the process below this
	refusePercent  = 80 // it no longer waits to see what a relief has freed
)

// A Governor holds a process to its budget by what the kernel says that it uses.
//
// The limits on the store, the log and the buffers normally leave it nothing to do. But the
// garbage collector cannot see the sessions, which are outside its heap, so the governor
// tells it how much is left for it. And if the memory in use still nears the total, for
// example on a leader that is sending several snapshots, it has the process give up what it can do without.
// When nothing is left of that, it reports that memory is short. It does the same if the processes of its cgroup together near their limit.
//
// It belongs to one goroutine.
type Governor struct {
	total    int64
	log      *slog.Logger
	resident func() int64
	cgroup   *cgroup
	// Relieve, if set, frees some memory that only saves time, and reports whether there was any.
	Relieve func() bool

	heapLimit                int64 // as last given to the runtime
	short, relieved, crowded bool
	nextCheck, collectAt     time.Duration
	turnsToSkip              int
	collecting               atomic.Bool
	merger                   merger
}

// NewGovernor returns a governor for this process.
func NewGovernor(b Budget, log *slog.Logger) *Governor {
	g := &Governor{total: b.Total, log: log, resident: Private, cgroup: ownCgroup(os.DirFS("/"))}
	g.limitHeap(g.share(collectPercent))
	return g
}

// Short reports whether writes that could add to the process's memory should be refused.
func (g *Governor) Short() bool { return g.short }

// Crowded reports whether memory is short because the processes of its cgroup together near their limit.
func (g *Governor) Crowded() bool { return g.short && g.crowded }

// Check may be called as often as the process wakes. The governor has no timer of its own,
// since that would wake an idle process.
func (g *Governor) Check(now time.Duration) {
	g.turnsToSkip--
	if now < g.nextCheck || g.turnsToSkip > 0 {
		return
	}
	g.nextCheck = now + checkEvery
	if !g.short {
		g.merger.check(now)
	}
	var offHeap, inUse int64
	if resident := g.resident(); resident < g.share(calmPercent) {
		g.turnsToSkip = calmTurns
	} else if resident >= g.share(watchPercent) {
		held, live := goMemory()
		offHeap = max(resident-held, 0)
		inUse = min(offHeap+live, resident)
	}
	g.limitHeap(max(g.share(collectPercent)-offHeap, g.share(collectPercent-shortPercent)))

	g.crowded = g.cgroup.isCrowded(now)
	pressed := inUse >= g.share(shortPercent) || g.crowded
	if !g.collecting.Load() { // only a collection shows what the last relief has freed
		g.relieved = pressed && g.Relieve != nil && g.Relieve()
	}
	if short := pressed && (!g.relieved || inUse >= g.share(refusePercent)); short != g.short {
		g.short = short
		if short {
			g.log.Warn("memory is short: answering OOM to writes that could add to it", "mib", inUse>>20, "limit_mib", g.total>>20,
				"cgroup_is_nearly_full", g.crowded)
		} else {
			g.log.Info("memory is no longer short")
		}
	}
	if (g.relieved || g.short && now >= g.collectAt) && g.collecting.CompareAndSwap(false, true) {
		g.collectAt = now + collectEvery
		go func() {
			defer g.collecting.Store(false)
			runtime.GC()
		}()
	}
}

func (g *Governor) share(percent int64) int64 { return g.total / 100 * percent }

// limitHeap sets Go's soft memory limit, unless the operator has. Each change stops
// the world, so small ones are not made.
func (g *Governor) limitHeap(limit int64) {
	if max(limit-g.heapLimit, g.heapLimit-limit) > g.share(2) && os.Getenv("GOMEMLIMIT") == "" {
		g.heapLimit = limit
		debug.SetMemoryLimit(limit)
	}
}

// goMemory returns what the Go runtime holds, and the part of that which was live at the last collection.
func goMemory() (held, live int64) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) int64 { return int64(samples[i].Value.Uint64()) }
	held = value(0) - value(1)
	return held, held - value(2) - value(3) + value(4)
}

// statm stays open, since a governor reads it many times a second. It is -1 if there is none.
var statm = sync.OnceValue(func() int {
	fd, _ := unix.Open("/proc/self/statm", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	return fd
})

// Private returns the process's resident memory, less the pages of files, which the kernel
// can take back and a machine's voters share. It returns zero if /proc cannot be read.
func Private() int64 {
	// The read cannot block, so the runtime is not told of it. That would wake its monitor thread in an idle voter.
	var buf [128]byte
	unix.RawSyscall6(unix.SYS_PREAD64, uintptr(statm()), uintptr(unsafe.Pointer(&buf)), uintptr(len(buf)), 0, 0, 0)
	var pages [3]int64 // in all, resident, and of files
	rest := buf[:]
	for i := range pages {
		var field []byte
		field, rest, _ = bytes.Cut(rest, []byte(" "))
		pages[i], _ = strconv.ParseInt(string(field), 10, 64)
	}
	return (pages[1] - pages[2]) * int64(os.Getpagesize())
}
