package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// losePackets has the links of some processes lose a share of their packets. TCP sends one again
// after a timeout, or once the next packet has shown the loss. Later packets wait for it.
func losePackets(w *World, share float64, lossy ...*Process) {
	waiting := map[[2]*Process][]Packet{}
	w.Catch(func(p Packet) bool {
		link, oneWay := [2]*Process{p.From, p.To}, p.From.lag+p.To.lag
		delay := 3 * oneWay
		if len(waiting[link]) == 0 {
			if !slices.Contains(lossy, p.From) && !slices.Contains(lossy, p.To) || !w.rng.chance(share) {
				return false
			}
			delay = 50*ms + oneWay
		}
		waiting[link] = append(waiting[link], p)
		w.After(delay, func() {
			late := waiting[link]
			delete(waiting, link)
			for _, p := range late {
				p.deliver()
			}
		})
		return true
	})
}

// throttle lets a process run for 20 ms in each 100.
func throttle(w *World, p *Process, d time.Duration) {
	for at := w.rng.upTo(100 * ms); at < d; at += 100 * ms {
		w.After(at, p.Pause)
		w.After(at+80*ms, p.Resume)
	}
}

func TestALeaderWithAGreyFailureYieldsOnce(t *testing.T) {
	const length = 20 * second
	for name, fault := range map[string]func(*World, *Process){
		"lost packets":       func(w *World, p *Process) { losePackets(w, 0.05, p) },
		"a fifth of its CPU": func(w *World, p *Process) { throttle(w, p, length) },
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := busy(w, length)
			fault(w, a)
			w.Require("another leads", w.Within(5*second, func() bool { return leaderAmong(b, c, d, e) != nil }))
			before := elections(w)
			w.Throughout(length-5*second, "leadership stays there", func() bool { return elections(w) == before })
		})
	}
}

func TestALossyLeaderYieldsThoughAnotherVoterIsLossyToo(t *testing.T) {
	const length = 30 * second
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, length)
		losePackets(w, 0.05, a, b)
		w.Require("another leads", w.Within(length, func() bool { return leaderAmong(b, c, d, e) != nil }))
	})
}

func TestOpenBugABusyLeaderStaysOnALossyLink(t *testing.T) {
	showsOpenBug(t, "it still leads", func(w *World) bool {
		a, _, _, _, _ := busy(w, 10*second)
		a.Load.Own = 0.5
		losePackets(w, 0.05, a)
		return !w.Within(10*second, func() bool { return !a.leads() })
	})
}

func TestLeadershipStaysWhenEveryVoterHasTheSameGreyFailure(t *testing.T) {
	const length = 15 * second
	faults := map[string]func(*World, ...*Process){
		"a fifth of their CPU": func(w *World, five ...*Process) {
			for _, p := range five {
				// At fixed times, some would run together, and really be quicker.
				for at := time.Duration(0); at < length; at += w.rng.upTo(10 * ms) {
					w.After(at, p.Pause)
					at += w.rng.upTo(40 * ms)
					w.After(at, p.Resume)
				}
			}
		},
	}
	for _, percent := range []float64{1, 2, 5} {
		faults[fmt.Sprint(percent, " in 100 lost")] = func(w *World, five ...*Process) { losePackets(w, percent/100, five...) }
	}
	for name, fault := range faults {
		variant(t, name, func(w *World) {
			a, b, c, d, e := busy(w, length)
			fault(w, a, b, c, d, e)
			before := elections(w)
			w.Throughout(length, "the leader stays", func() bool { return elections(w) == before })
		})
	}
}

func TestABusyLeaderThatCannotReachItsWitnessesYieldsWithinASecond(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		writeSteadily(w, 2*second, five[:]...)
		w.Run(second)
		cutFromWitnesses(w, five[0])
		w.Require("another leads", w.Within(second, func() bool { return leaderAmong(five[1:]...) != nil }))
	})
}

func TestLeadershipStaysWhenTheWitnessesStallForEveryVoter(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 1)
		writeSteadily(w, 4*second, five[:]...)
		for range 4 {
			w.Witnesses[0].Down = true
			w.Run(100*ms + w.rng.upTo(400*ms))
			w.Witnesses[0].Down = false
			w.Throughout(second, "the leader stays", five[0].leads)
		}
	})
}
