package sim

import (
	"testing"
	"time"
)

// On a full machine the leader gets little of a processor, and waits for it most. So would its successor.
func TestALeaderThatWaitsForAProcessorLeavesOnlyForAMachineWithRoom(t *testing.T) {
	onFullMachines := func(w *World) (a, d *Process) {
		a, b, c, d, e := busy(w, 10*second)
		a.lag, a.Load.Own = 10*ms, 0.2
		each([]*Process{a, b, c, d, e}, func(p *Process) { p.Load.Machine = 0.9 })
		return a, d
	}
	variant(t, "all are full", func(w *World) {
		a, _ := onFullMachines(w)
		w.Throughout(8*second, "it stays", a.leads)
	})
	variant(t, "one has room", func(w *World) {
		_, d := onFullMachines(w)
		d.Load.Machine = 0.1
		w.Require("it leaves for that machine", w.Within(8*second, d.leads))
	})
}

// Its syncs are the longest part of its rounds, but they are not what holds its pings up.
func TestABusyLeaderIsBlamedOnlyForItsDisk(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 25*second)
		for _, p := range []*Process{a, b, c, d, e} {
			p.lag, p.Load.Own = ms/100, 1
		}
		a.Dir.Slow(Slowness{Sync: ms})
		losePackets(w, 0.05, a)
		w.Throughout(8*second, "it stays", a.leads)
		a.Dir.Slow(Slowness{Sync: 30 * ms})
		w.Require("it leaves a slow disk", w.Within(15*second, func() bool { return leaderAmong(b, c, d, e) != nil }))
		a.Dir.Slow(Slowness{})
	})
}

func TestLeadershipStaysAwayFromAVoterThatKeepsStalling(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Idle(time.Hour)
		hits := 0
		for range 12 {
			if a.leads() {
				hits++
			}
			stall(w, 2*second, a)
			w.Run(13 * second)
		}
		w.Require("only the first two stalls hit a leader", hits == 2)
		w.Require("it leads again once they are over", w.Within(w.Timing.Avoid+2*w.Timing.Settle, a.leads))
	})
}
