package server

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/tuning/pace"
)

// A processorMeter measures how much is in use of the processor time that this process may have.
type processorMeter struct{ last processorTimes }

// processorTimes are the kernel's totals at one moment.
type processorTimes struct {
	at time.Time
	// idle is the time for which the processors that this process may run on have been idle.
	idle       time.Duration
	processors int
	// stolen is the time for which a virtual machine's host has kept them waiting.
	stolen time.Duration
	// quota is how many processors its cgroup may use, or 0 for any, and used is the time that it has used.
	quota float64
	used  time.Duration
	// own is the time that this process has used.
	own time.Duration
}

// measure returns the load since the last call, and how long ago that was, or zero if Linux does not tell.
func (m *processorMeter) measure() (load pace.Load, over time.Duration) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil {
		return load, 0
	}
	before := m.last
	m.last = readProcessorTimes(os.DirFS("/"), &allowed, time.Now())
	m.last.own = ownTime()
	if before.at.IsZero() {
		return load, 0
	}
	over = m.last.at.Sub(before.at)
	return m.last.loadSince(before), over
}

// ownTime returns the processor time that this process has used.
func ownTime() time.Duration {
	var own unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &own) // Linux always has this clock
	return time.Duration(own.Nano())
}

// loadSince has only the process's own use, unless both readings are of the same processors.
func (t processorTimes) loadSince(before processorTimes) (load pace.Load) {
	cores := func(now, then time.Duration) float64 { return (now - then).Seconds() / t.at.Sub(before.at).Seconds() }
	load.Own = cores(t.own, before.own)
	if t.processors == 0 || t.processors != before.processors || t.quota != before.quota {
		return load
	}
	most, free := float64(t.processors), cores(t.idle, before.idle)
	load.Machine = 1 - free/most
	if stolen := cores(t.stolen, before.stolen); stolen > 0 {
		load.Stolen = stolen / max(most-free, stolen)
	}
	if t.quota > 0 {
		used := cores(t.used, before.used)
		load.Machine, most, free = max(load.Machine, used/t.quota), min(most, t.quota), min(free, t.quota-used)
	}
	// The kernel, or a proxy beside the voter, may do as much again for the voter's packets. That is no neighbour's work.
	load.Room = min(most, max(free, 0)+2*load.Own)
	return load
}

func readProcessorTimes(root fs.FS, allowed *unix.CPUSet, now time.Time) processorTimes {
	const tick = 10 * time.Millisecond
	read := func(name ...string) string {
		text, _ := fs.ReadFile(root, path.Join(name...))
		return string(text)
	}
	t := processorTimes{at: now}
	for line := range strings.Lines(read("proc/stat")) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if number, err := strconv.Atoi(fields[0][len("cpu"):]); err == nil && allowed.IsSet(number) && len(fields) > 8 {
			idle, _ := strconv.Atoi(fields[4])
			waitingForDisk, _ := strconv.Atoi(fields[5])
			stolen, _ := strconv.Atoi(fields[8])
			t.idle += time.Duration(idle+waitingForDisk) * tick
			t.stolen += time.Duration(stolen) * tick
			t.processors++
		}
	}
	_, cgroup, _ := strings.Cut(strings.TrimSpace(read("proc/self/cgroup")), "0::")
	var quota, period, used int64
	if _, err := fmt.Sscan(read("sys/fs/cgroup", cgroup, "cpu.max"), &quota, &period); err == nil && period > 0 {
		_, _ = fmt.Sscanf(read("sys/fs/cgroup", cgroup, "cpu.stat"), "usage_usec %d", &used)
		t.quota, t.used = float64(quota)/float64(period), time.Duration(used)*time.Microsecond
	}
	return t
}
