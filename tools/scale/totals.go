package main

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/lab/rig"
)

// totals only grow. Times are in seconds, so that their rates are processors, or shares of the time.
type totals map[string]float64

func (t totals) rates(before totals, seconds float64) totals {
	rates := totals{}
	for name, total := range t {
		rates[name] = math.Round(1000*(total-before[name])/seconds) / 1000
	}
	return rates
}

// A reading has the totals of a machine, and of those of its voters that answer.
type reading struct {
	at      time.Time
	machine totals
	voters  map[string]totals
}

// voterMetrics are the metrics that a reading keeps. Those of requests are of writes.
var voterMetrics = map[string]string{
	"cpu": "process_cpu_seconds_total", "turns": "muster_turn_duration_seconds_sum", "elections": "muster_elections_total",
	"writes": "muster_request_duration_seconds_count", "in_writes": "muster_request_duration_seconds_sum",
	"syncs": "muster_sync_duration_seconds_count", "in_syncs": "muster_sync_duration_seconds_sum",
	"rounds": "muster_round_operations_count", "operations": "muster_round_operations_sum",
	"checkpoints": "muster_checkpoints_total", "snapshots_received": "muster_snapshots_received_total",
}

// read adds the voters that it has not seen before to watched, by process ID.
func (h *host) read(watched map[int]*rig.Process) reading {
	r := reading{time.Now(), machineTotals(), map[string]totals{}}
	for _, p := range h.saved().Voters { // other commands start and stop them
		if watched[p.PID] == nil {
			watched[p.PID] = h.Adopt(p.Place, p.PID)
		}
		voter := watched[p.PID]
		if !voter.Running() || voter.Frozen() {
			continue
		}
		if text, err := h.Get(voter.Addr(), "/metrics"); err == nil {
			metrics, _ := target.ParseMetrics(strings.NewReader(string(text))) // a string can be read
			t := totals{}
			for name, metric := range voterMetrics {
				t[name] = metrics[metric]
			}
			r.voters[fmt.Sprintf("g%d-s%d/%d", p.Group, p.Slot, p.PID)] = t
		}
	}
	return r
}

// machineTotals has zeros for whatever Linux does not tell.
func machineTotals() totals {
	proc, _ := procfs.NewDefaultFS()
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	t := totals{
		"user": cpu.User + cpu.Nice, "kernel": cpu.System, "interrupts": cpu.IRQ + cpu.SoftIRQ, "stolen": cpu.Steal, "idle": cpu.Idle + cpu.Iowait,
		"packets_sent": float64(bench.PacketsSent()),
	}
	for _, resource := range []string{"cpu", "io"} {
		if pressure, err := proc.PSIStatsForResource(resource); err == nil && pressure.Some != nil {
			t["some_wait_for_"+resource] = float64(pressure.Some.Total) / 1e6
		}
	}
	devices, _ := blockdevice.NewDefaultFS()
	disks, _ := devices.ProcDiskstats()
	for _, disk := range disks {
		t["disks_busy"] += float64(disk.IOsTotalTicks) / 1000
		t["mb_written"] += float64(disk.WriteSectors) * 512 / 1e6
	}
	return t
}
