package main

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/protocol/voter"
)

// A sample has the counters of the machine and of every process, at one moment.
type sample struct {
	at     time.Time
	cpu    procfs.CPUStat
	disk   blockdevice.IOStats
	own    cost
	voters []voterSample // the witnesses' too, always in the same order
}

type voterSample struct {
	*rig.Process
	cost
	status        adminapi.Status // the last that it gave
	checkpointing bool
	written       uint64 // bytes for the disk
}

func (v *voterSample) role() string {
	switch {
	case v.status.Witness != nil:
		return "witnesses"
	case v.status.Role == voter.Leader:
		return "leaders"
	}
	return "followers"
}

// A sampler takes a sample every second, and whenever it is asked to.
type sampler struct {
	lab     *lab
	mu      sync.Mutex
	samples []sample
}

func (s *sampler) run(stop <-chan struct{}) {
	for second := time.Tick(time.Second); ; {
		select {
		case <-second:
			s.take()
		case <-stop:
			return
		}
	}
}

// take returns all the samples so far, with a new one last.
func (s *sampler) take() []sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	proc, err := procfs.NewDefaultFS()
	s.lab.Must(err)
	stat, err := proc.Stat()
	s.lab.Must(err)
	next := sample{at: time.Now(), cpu: stat.CPUTotal, disk: s.disk(), own: scheduled(os.Getpid())}
	if n := len(s.samples); n > 0 {
		next.voters = slices.Clone(s.samples[n-1].voters)
	} else {
		for _, p := range s.lab.started.list() {
			next.voters = append(next.voters, voterSample{Process: p})
		}
	}
	var reading sync.WaitGroup
	for i := range next.voters {
		reading.Go(next.voters[i].read)
	}
	reading.Wait()
	s.samples = append(s.samples, next)
	return s.samples
}

func (v *voterSample) read() {
	drafts, _ := filepath.Glob(filepath.Join(v.Data, "*", "*.snapshot.new"))
	v.cost, v.checkpointing = scheduled(v.Pid()), len(drafts) > 0
	if proc, err := procfs.NewProc(v.Pid()); err == nil {
		io, _ := proc.IO()
		v.written = max(v.written, io.WriteBytes)
	}
	var status adminapi.Status
	if body, err := v.Fleet().Get(v.Addr(), adminapi.StatusPath); err == nil && json.Unmarshal(body, &status) == nil && !status.Stalled {
		v.status = status
	}
}

// disk returns the counters of the device that has the fleet's data, or zeros if it is on none.
func (s *sampler) disk() blockdevice.IOStats {
	var root unix.Stat_t
	s.lab.Must(unix.Stat(s.lab.Root, &root))
	sys, err := blockdevice.NewDefaultFS()
	s.lab.Must(err)
	disks, err := sys.ProcDiskstats()
	s.lab.Must(err)
	for _, d := range disks {
		if unix.Mkdev(d.MajorNumber, d.MinorNumber) == root.Dev {
			return d.IOStats
		}
	}
	return blockdevice.IOStats{}
}
