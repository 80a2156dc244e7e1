package sbi

import (
	"context"
	"fmt"
	"net/http"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

// A Gate bounds the requests in progress and their bytes, and tells callers how loaded this process is.
type Gate struct {
	Instance              string
	MaxRequests, MaxBytes int64

	requests, bytes atomic.Int64
	offered, shed   atomic.Int64 // since the last report
	report          atomic.Pointer[report]
}

type report struct {
	load     int64
	lci, oci []string
}

// overloadValidity is how long a caller is to heed an overload header. For that long after an overload, the header says 0%.
const overloadValidity = 5 * time.Second

// Enter admits a request, which must then Leave. Priority 0 may fill the gate, and the lowest priority half of it.
func (g *Gate) Enter(priority int) bool {
	g.offered.Add(1)
	return take(&g.requests, 1, g.MaxRequests, priority)
}

// Hold makes room for some bytes of a request or its reply, if there is any.
func (g *Gate) Hold(priority int, bytes int64) bool {
	return take(&g.bytes, bytes, g.MaxBytes, priority)
}

// Release gives back some bytes that a request holds.
func (g *Gate) Release(bytes int64) { g.bytes.Add(-bytes) }

// Leave ends a request that holds so many bytes.
func (g *Gate) Leave(bytes int64) {
	g.requests.Add(-1)
	g.Release(bytes)
}

// Shed counts a request that was refused for lack of room, here or further on.
func (g *Gate) Shed() { g.shed.Add(1) }

// Requests returns how many are in progress.
func (g *Gate) Requests() int64 { return g.requests.Load() }

func take(used *atomic.Int64, n, limit int64, priority int) bool {
	fits := used.Add(n) <= limit-limit*int64(priority)/(2*LowestPriority)
	if !fits {
		used.Add(-n)
	}
	return fits
}

// Load returns the percentage in use of the processors or of the gate, whichever is more.
func (g *Gate) Load() int64 {
	if r := g.report.Load(); r != nil {
		return r.load
	}
	return 0
}

// Describe adds the headers of load and overload to a reply.
func (g *Gate) Describe(h http.Header) {
	if r := g.report.Load(); r != nil {
		h["3gpp-Sbi-Lci"] = r.lci
		if r.oci != nil {
			h["3gpp-Sbi-Oci"] = r.oci
		}
	}
}

// Start renews those headers now, and every second until the context ends.
func (g *Gate) Start(ctx context.Context) {
	m := meter{gate: g, at: time.Now(), cpu: cpuTime()}
	m.measure(m.at, m.cpu)
	go func() {
		for Sleep(ctx, time.Second) {
			m.measure(time.Now(), cpuTime())
		}
	}()
}

// A meter is what one report needs to know of the last.
type meter struct {
	gate           *Gate
	at, overloaded time.Time
	cpu            time.Duration
	reduction      int64
}

// The reduction falls by easing each second in which nothing is shed. It stays below 100%, so that callers hear of that.
const easing, maxReduction = 10, 95

func (m *meter) measure(now time.Time, cpu time.Duration) {
	g := m.gate
	busy := int64(100*(cpu-m.cpu)/max(now.Sub(m.at), 1)) / int64(runtime.GOMAXPROCS(0))
	m.at, m.cpu = now, cpu
	r := &report{load: min(max(busy, 100*g.Requests()/g.MaxRequests), 100)}
	stamp := now.UTC().Format(http.TimeFormat)
	r.lci = []string{fmt.Sprintf("Timestamp: %q; Load-Metric: %d%%; NF-Instance: %s", stamp, r.load, g.Instance)}

	offered, shed := g.offered.Swap(0), g.shed.Swap(0)
	if shed > 0 { // of the traffic that the present reduction leaves
		m.reduction = min(m.reduction+max((100-m.reduction)*shed/max(offered, shed), 1), maxReduction)
	} else {
		m.reduction = max(m.reduction-easing, 0)
	}
	if m.reduction > 0 {
		m.overloaded = now
	}
	if now.Sub(m.overloaded) <= overloadValidity {
		r.oci = []string{fmt.Sprintf("Timestamp: %q; Period-of-Validity: %v; Overload-Reduction-Metric: %d%%; NF-Instance: %s",
			stamp, overloadValidity, m.reduction, g.Instance)}
	}
	g.report.Store(r)
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // it fails only on bad arguments
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// Sleep waits, and reports whether the context has lasted.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
