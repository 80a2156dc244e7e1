package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/tuning/pace"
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

// Its own work delays its pings wherever it leads, so only the machines can tell whether to move.
func TestABusyLeaderMovesOnlyToAQuickerMachine(t *testing.T) {
	quiet := pace.Load{Machine: 0.3, Own: 1.7, Room: 7}
	stolen, full := pace.Load{Machine: 0.6, Own: 1.7, Room: 7, Stolen: 0.4}, pace.Load{Machine: 1, Own: 1.7, Room: 3.4}
	// on gives the preferred voter one machine, and the rest another. Whoever leads is slow to answer.
	on := func(w *World, length time.Duration, preferred, rest pace.Load) (a, d *Process) {
		a, b, c, d, e := busy(w, length)
		five := []*Process{a, b, c, d, e}
		each(five, func(p *Process) { p.Load = rest })
		a.Load = preferred
		for at := time.Duration(0); at < length; at += 100 * ms {
			w.After(at, func() {
				each(five, func(p *Process) { p.lag = ms / 10 })
				if leader := leaderAmong(five...); leader != nil {
					leader.lag = 10 * ms
				}
			})
		}
		return a, d
	}
	variant(t, "the others have a busy leader each", func(w *World) {
		a, _ := on(w, 10*second, stolen, pace.Load{Machine: 0.55, Own: 1.7, Room: 4.6})
		w.Throughout(10*second, "it stays", a.leads)
	})
	for name, slow := range map[string]pace.Load{"a busy host": stolen, "busy neighbours": full} {
		variant(t, name+" for all", func(w *World) {
			a, _ := on(w, 10*second, slow, slow)
			w.Throughout(10*second, "it stays", a.leads)
		})
		variant(t, name+" for all but one", func(w *World) {
			_, d := on(w, 10*second, slow, slow)
			d.Load = quiet
			w.Require("it leaves for that one", w.Within(8*second, d.leads))
		})
		variant(t, name+" once it has long been late", func(w *World) {
			a, _ := on(w, 50*second, quiet, quiet)
			w.Throughout(42*second, "it stays", a.leads)
			a.Load = slow
			w.Require("it leaves", w.Within(6*second, func() bool { return !a.leads() }))
		})
		variant(t, name+" for the preferred voter", func(w *World) {
			w.Timing.Avoid = 10 * second
			a, _ := on(w, 70*second, slow, quiet)
			w.Require("it leaves", w.Within(8*second, func() bool { return !a.leads() }))
			w.Run(second)
			before := elections(w)
			w.Throughout(30*second, "leadership stays there", func() bool { return elections(w) == before })
			a.Load = quiet
			w.Require("it returns once the machine is quick", w.Within(30*second, a.leads))
		})
	}
}

func TestABusyLeaderReturnsOnlyToItsFirstChoice(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		kill(a, b)
		w.Await("another leads", c.leads)
		each([]*Process{c, d, e}, func(p *Process) { p.Load.Own = 1 })
		restart(&b)
		seated(w, b)
		w.Throughout(2*w.Timing.Settle, "it stays", c.leads)
		restart(&a)
		w.Await("the first choice leads", a.leads)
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

// Each change of leader costs every client a handshake, which takes seconds on a full machine.
func TestALeaderOfManyTLSClientsOnFullMachinesIsSlowToLeave(t *testing.T) {
	swamped := pace.Load{Machine: 1, Own: 0.15, Room: 0.3, TLSClients: 2000}
	onFullMachines := func(w *World, length time.Duration) (five []*Process) {
		a, b, c, d, e := busy(w, length)
		five = []*Process{a, b, c, d, e}
		each(five, func(p *Process) { p.Load = swamped })
		w.Run(second)
		return five
	}
	variant(t, "it stalls", func(w *World) {
		a := onFullMachines(w, 5*second)[0]
		before := elections(w)
		a.Pause()
		w.Run(2 * w.Timing.Suspect)
		a.Resume()
		w.Throughout(second, "nobody is elected", func() bool { return elections(w) == before })
	})
	variant(t, "another is preferred", func(w *World) {
		five := onFullMachines(w, 45*second)
		restart(&five[0])
		seated(w, five[0])
		w.Throughout(2*w.Timing.Settle, "leadership does not return", func() bool { return !five[0].leads() })
		each(five, func(p *Process) { p.Load = pace.Load{} })
		w.Require("it does once there is room", w.Within(2*w.Timing.Settle, five[0].leads))
	})
	variant(t, "one machine has room", func(w *World) {
		five := onFullMachines(w, 10*second)
		five[0].lag, five[3].Load = 10*ms, pace.Load{Machine: 0.1, Room: 7}
		w.Require("it leaves for that machine", w.Within(8*second, five[3].leads))
	})
}
