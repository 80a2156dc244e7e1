package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/lab/rig"
)

// started lists every voter's process, the witnesses' too, for a goroutine other than the script's.
type started struct {
	mu  sync.Mutex
	all []*rig.Process
}

func (s *started) add(p *rig.Process) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.all = append(s.all, p)
}

func (s *started) list() []*rig.Process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.all
}

// metered is a fleet whose meters are the kernel's. So a voter counts even if it is too busy to answer, or has exited.
type metered struct {
	*target.Fleet
	lab *lab
}

// Usage implements bench.Store. It meters the whole fleet, and ends the program if it cannot.
func (m metered) Usage(context.Context, []int) map[string]bench.Usage {
	usage := map[string]bench.Usage{}
	m.lab.checkpoints.read(slices.Concat(m.lab.voters...))
	if floor := m.lab.floor; floor != nil {
		run, err := usageOfPid(floor.Pid)
		m.lab.Must(err)
		usage["floor"] = run
	}
	for _, p := range m.lab.started.list() {
		run, err := usageOf(p)
		if err != nil {
			m.lab.Fatalf("%v could not be metered, so the run has no figures: %v", p, err)
		}
		voter := fmt.Sprint(p.Group, p.Slot)
		sum := usage[voter]
		usage[voter] = bench.Usage{
			CPU: sum.CPU + run.CPU, PrivateBytes: sum.PrivateBytes + run.PrivateBytes, Elections: sum.Elections + run.Elections,
		}
	}
	return usage
}

// reapTime is how long a process that has ended may take to be known as such.
const reapTime = 5 * time.Second

func usageOf(p *rig.Process) (bench.Usage, error) {
	usage, err := usageOfPid(p.Pid())
	if err != nil || !p.Running() {
		select {
		case <-p.Exited():
			usage, err = bench.Usage{CPU: p.FinalCPU()}, nil
		case <-time.After(reapTime):
		}
	}
	usage.Elections = int64(strings.Count(p.Log(), `"elected leader"`))
	return usage, err
}

func usageOfPid(pid int) (bench.Usage, error) {
	var cpu unix.Timespec
	if err := unix.ClockGettime(int32(^pid<<3|2), &cpu); err != nil { // the clock that clock_getcpuclockid names
		return bench.Usage{}, err
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if err != nil {
		return bench.Usage{}, err
	}
	var kib int64
	_, line, _ := strings.Cut(string(status), "RssAnon:")
	_, err = fmt.Sscan(line, &kib)
	return bench.Usage{CPU: time.Duration(cpu.Nano()), PrivateBytes: kib << 10}, err
}
