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
	last    map[string]reading
	cpu     map[string]time.Duration // used since the first reading
	first   map[string]time.Duration // when that was taken
	results report.Voters
}

type reading struct {
	Usage
	at time.Duration
}

// watch reads the meters from start until end.
func watch(ctx context.Context, store Store, groups []int, start, end time.Duration) (_ report.Voters, ownCores float64) {
	m := meter{
		store: store, groups: groups,
		last: map[string]reading{}, cpu: map[string]time.Duration{}, first: map[string]time.Duration{},
	}
	sleepUntil(ctx, start)
	ownCPU := ownCPUTime()
	period := max(meterPeriod, meterPeriodPerGroup*time.Duration(len(groups)))
	for at := start; at < end && sleepUntil(ctx, at) == nil; at += period {
		m.read(ctx)
	}
	sleepUntil(ctx, end)
	ownCores = float64(ownCPUTime()-ownCPU) / float64(end-start)
	m.read(ctx)
	for name, last := range m.last {
		m.results.Count++
		m.results.TotalBytes += last.PrivateBytes
		if span := last.at - m.first[name]; span > 0 {
			m.results.Cores += float64(m.cpu[name]) / float64(span)
		}
	}
	return m.results, ownCores
}

func (m *meter) read(ctx context.Context) {
	var wg sync.WaitGroup
	for reader := range meterReaders {
		wg.Go(func() {
			for i := reader; i < len(m.groups); i += meterReaders {
				for name, usage := range m.store.Usage(ctx, m.groups[i]) {
					m.note(name, reading{usage, clock()})
				}
			}
		})
	}
	wg.Wait()
}

func (m *meter) note(name string, now reading) {
	m.mu.Lock()
	defer m.mu.Unlock()
	before, seen := m.last[name]
	switch {
	case !seen:
		before, m.first[name] = now, now.at
	case now.CPU < before.CPU || now.Elections < before.Elections:
		before = reading{} // it has restarted
	}
	m.last[name] = now
	m.cpu[name] += now.CPU - before.CPU
	m.results.Elections += now.Elections - before.Elections
	m.results.MaxBytes = max(m.results.MaxBytes, now.PrivateBytes)
}

func ownCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
