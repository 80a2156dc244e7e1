package bench

import (
	"context"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/bench/report"
)

const (
	// Reading the meters disturbs the store, so a larger one is read less often.
	meterPeriod, meterPeriodPerGroup = 2 * time.Second, 500 * time.Millisecond
	// meterReaders bounds the groups being read at once.
	meterReaders = 8
)

// meter adds up what the store's processes use, across their restarts.
type meter struct {
	store  Store
	groups []int

	mu      sync.Mutex
	last    map[string]Usage
	cpu     time.Duration // used since each process's first reading
	results report.Voters
}

// watch reads the meters from start until end.
func watch(ctx context.Context, store Store, groups []int, start, end time.Duration) (_ report.Voters, ownCores float64) {
	m := meter{store: store, groups: groups, last: map[string]Usage{}}
	// A first reading makes the connections, so that their handshakes fall in the warm-up.
	(&meter{store: store, groups: groups, last: map[string]Usage{}}).read(ctx)
	sleepUntil(ctx, start)
	ownCPU := ownCPUTime()
	period := max(meterPeriod, meterPeriodPerGroup*time.Duration(len(groups)))
	for clock() < end && ctx.Err() == nil {
		next := clock() + period
		m.read(ctx)
		sleepUntil(ctx, min(next, end))
	}
	length := float64(clock() - start)
	ownCores = float64(ownCPUTime()-ownCPU) / length
	m.read(ctx)
	m.results.Count, m.results.Cores = len(m.last), float64(m.cpu)/length
	for _, last := range m.last {
		m.results.TotalBytes += last.PrivateBytes
	}
	return m.results, ownCores
}

func (m *meter) read(ctx context.Context) {
	var wg sync.WaitGroup
	for reader := range meterReaders {
		wg.Go(func() {
			for i := reader; i < len(m.groups); i += meterReaders {
				for name, usage := range m.store.Usage(ctx, m.groups[i]) {
					m.note(name, usage)
				}
			}
		})
	}
	wg.Wait()
}

func (m *meter) note(name string, now Usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before, seen := m.last[name]
	switch {
	case !seen:
		before = now
	case now.CPU < before.CPU:
		before = Usage{} // it has restarted
	}
	now.Elections = max(now.Elections, before.Elections) // a stalled voter gives old figures
	m.last[name] = now
	m.cpu += now.CPU - before.CPU
	m.results.Elections += now.Elections - before.Elections
	m.results.MaxBytes = max(m.results.MaxBytes, now.PrivateBytes)
}

func ownCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
