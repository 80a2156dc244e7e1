package bench

import (
	"context"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/lab/bench/report"
)

const (
	// Reading the meters disturbs the store, so it is done only outside the measurement: at most
	// meterLead before it begins, and meterLag after it ends.
	meterLead, meterLag = 2 * time.Second, 30 * time.Millisecond
)

// meter adds up what the store's processes use, across their restarts.
type meter struct {
	store  Store
	groups []int

	last    map[string]Usage
	cpu     time.Duration // used since each process's first reading
	results report.Voters
}

// used is what a measurement has cost.
type used struct {
	voters      report.Voters
	ownCores    float64
	stolenCores float64
	packets     int64 // sent by this machine
}

// watch finds what is used from start until end. The voters' figures include the end of the warm-up.
func watch(ctx context.Context, store Store, groups []int, start, end time.Duration) (u used) {
	m := meter{store: store, groups: groups, last: map[string]Usage{}}
	// A first reading makes the connections, so that the second is quick.
	store.Usage(ctx, groups)
	sleepUntil(ctx, start-min(meterLead, (start-clock())/2))
	before := clock()
	m.read(ctx)
	metered := end - (before+clock())/2

	sleepUntil(ctx, start)
	began, ownCPU, packets, stolen := clock(), CPUTime(), PacketsSent(), WatchStealing()
	sleepUntil(ctx, end)
	u.ownCores, u.packets = float64(CPUTime()-ownCPU)/float64(max(clock()-began, 1)), PacketsSent()-packets
	u.stolenCores = stolen()

	sleepUntil(ctx, end+meterLag)
	m.read(ctx)
	m.results.Count, m.results.Cores = len(m.last), float64(m.cpu)/float64(max(metered, end-start))
	for _, last := range m.last {
		m.results.TotalBytes += last.PrivateBytes
		if last.Unread {
			m.results.Count--
			m.results.Unmetered++
		}
	}
	u.voters = m.results
	return u
}

func (m *meter) read(ctx context.Context) {
	for name, usage := range m.store.Usage(ctx, m.groups) {
		m.note(name, usage)
	}
}

func (m *meter) note(name string, now Usage) {
	before, seen := m.last[name]
	switch {
	case now.Unread || before.Unread:
		m.last[name] = Usage{Unread: true}
		return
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

// PacketsSent returns the TCP segments that this network namespace has ever sent, or 0 without /proc.
func PacketsSent() int64 {
	text, _ := os.ReadFile("/proc/net/snmp")
	rows := strings.Split(string(text), "\nTcp:") // a row of names, then one of values
	if len(rows) < 3 {
		return 0
	}
	count, _ := strconv.ParseInt(strings.Fields(rows[2])[slices.Index(strings.Fields(rows[1]), "OutSegs")], 10, 64)
	return count
}

// WatchStealing returns a function that gives the cores which a virtual machine's host has kept from it since, on average.
func WatchStealing() func() float64 {
	read := func() time.Duration {
		text, _ := os.ReadFile("/proc/stat")
		return stolenTime(string(text))
	}
	began, before := clock(), read()
	return func() float64 { return float64(read()-before) / float64(max(clock()-began, 1)) }
}

// stolenTime reads the first line of /proc/stat, whose eighth number is that, in hundredths of a second.
func stolenTime(stat string) time.Duration {
	line, _, _ := strings.Cut(stat, "\n")
	var ticks int64
	if fields := strings.Fields(line); len(fields) > 8 {
		ticks, _ = strconv.ParseInt(fields[8], 10, 64)
	}
	return time.Duration(ticks) * 10 * time.Millisecond
}

// CPUTime returns what this process has used.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only on a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
