//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/timers"
)

// steady is busy, once the followers have learned the leader's rhythm. The load goes on for so much longer.
func steady(w *World, load time.Duration) (a, b, c, d, e *Process) {
	a, b, c, d, e = busy(w, w.Timing.Settle+2*second+load)
	w.Run(w.Timing.Settle + second)
	return a, b, c, d, e
}

func TestASteadyLeaderIsReplacedWithin80ms(t *testing.T) {
	variant(t, "plain", func(w *World) {
		a, b, c, d, e := steady(w, second)
		w.Require("it is", failoverTime(w, a, b, c, d, e) < 80*ms)
	})
	variant(t, "after an earlier freeze", func(w *World) {
		a, b, c, d, e := steady(w, 16*second)
		stall(w, 2*second, a)
		w.Run(13 * second)
		w.Require("it is", failoverTime(w, a, b, c, d, e) < 80*ms)
	})
	variant(t, "with pauses in its load", func(w *World) {
		a, b, c, d, e := steady(w, 0)
		w.Run(200 * ms)
		writeSteadily(w, second, a, b, c, d, e)
		w.Run(500 * ms)
		w.Require("it is", failoverTime(w, a, b, c, d, e) < 80*ms)
	})
	variant(t, "with long rounds", func(w *World) {
		w.Timing.Pace, w.Timing.FixedPace = 16*ms, true
		a, b, c, d, e := steady(w, second)
		w.Require("it is", failoverTime(w, a, b, c, d, e) < 80*ms)
	})
	variant(t, "after a heavy request", func(w *World) {
		a, b, c, d, e := steady(w, second)
		heavy := &voter.Request{Client: noClient{}, Heavy: true}
		heavy.Add(new(get("large")))
		a.input(func(now time.Duration) { a.voter.Submit(now, heavy) })
		w.Run(60 * ms)
		w.Require("it is", failoverTime(w, a, b, c, d, e) < 80*ms)
	})
}

// The preferred followers are sent their rounds in batches, so their logs are too short to win.
func TestADeadLeaderIsFollowedAtOnceByOneWithALongLog(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := busy(w, 3*second)
		w.Require("the first leads", a.leads())
		stall(w, 30*ms, b, c)
		w.Run(120 * ms)
		began := w.now
		a.Kill()
		w.Await("another leads", func() bool { return leaderAmong(b, c, d, e) != nil })
		w.Require("no turn was lost", w.now-began < w.Timing.Stagger)
		a.Restart()
	})
}

func TestLongRoundsDoNotDefeatAShortSuspicion(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing = timers.Suspecting(50 * ms)
		w.Timing.Pace, w.Timing.FixedPace = 10*ms, true
		a, b, c, d, e := busy(w, 2*second)
		w.Require("the leader is soon replaced", failoverTime(w, a, b, c, d, e) < 90*ms)
	})
}

func TestQuickSuspicionHoldsNoNeedlessElection(t *testing.T) {
	for name, trouble := range map[string]func(w *World, five []*Process){
		"the load pauses": func(w *World, five []*Process) {
			w.Run(3 * second)
		},
		"a stall follows a shorter one": func(w *World, five []*Process) {
			stall(w, 35*ms, five[0])
			w.Run(500 * ms)
			stall(w, 70*ms, five[0])
		},
		"the whole machine stalls": func(w *World, five []*Process) {
			five[0].Pause()
			w.Run(5 * ms)
			stall(w, 80*ms, five[1:]...)
			w.Run(20 * ms)
			five[0].Resume()
		},
		"one follower stops hearing it": func(w *World, five []*Process) {
			for _, deaf := range five[1:] {
				cut := w.Catch(func(p Packet) bool { return p.From == five[0] && p.To == deaf })
				w.Run(200 * ms)
				cut.Lift()
				w.Run(200 * ms)
			}
		},
	} {
		variant(t, name, func(w *World) {
			a, b, c, d, e := steady(w, 2*second)
			before := elections(w)
			trouble(w, []*Process{a, b, c, d, e})
			w.Run(second)
			w.Require("there is no election", elections(w) == before)
		})
	}
}

func TestOneNeedlessElectionEndsQuickSuspicion(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := steady(w, 27*second)
		stall(w, 100*ms, a)
		w.Require("the first stall costs an election", leaderAmong(b, c, d, e) != nil)
		w.Run(25 * second)
		before := elections(w)
		stall(w, 100*ms, w.Leader())
		w.Run(second)
		w.Require("the next does not", elections(w) == before)
	})
}
