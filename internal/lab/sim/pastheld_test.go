package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

// These scenarios look for a stale read at a leader that answers reads past a write which waits for its mark.

// showsNoOlderState requires that a process does not deny a session which some client has seen.
func showsNoOlderState(w *World, p *Process, key string) {
	reply := ask(w, p, get(key))
	w.Require("no read misses a write that has been seen", reply.Refusal != nil || reply.Status != session.NotFound)
}

// The followers never hear that the write is committed, so the next leader holds it, and cannot have it marked.
func TestANewLeaderReadsPastNoWriteThatItsPredecessorAcknowledged(t *testing.T) {
	for name, holderCount := range map[string]int{"two neighbours": 10, "one neighbour": 5} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, holderCount)
			delayHolders(w, 50*ms)
			var reply *Reply
			w.Send(five[0], new(expiring("saved", 0)), time.Minute, func(r Reply) { reply = &r })
			w.Run(40 * ms)
			w.Isolate(five[0])
			w.Await("there is a reply", func() bool { return reply != nil })
			w.Require("the write is saved", reply.Refusal == nil)
			setDown(holders, true)
			five[0].Kill()
			w.Heal()
			for range 60 {
				w.Run(500 * ms)
				for _, p := range five[1:] {
					showsNoOlderState(w, p, "saved")
				}
			}
			for _, h := range holders {
				h.mend()
			}
			seated(w, five[0].Restart())
		})
	}
}

// Its successor has the write marked, and shows it.
func TestADeposedLeaderReadsPastNoHeldWrite(t *testing.T) {
	for name, depose := range map[string]func(w *World, leader *Process){
		"it is cut off": func(w *World, leader *Process) { w.Isolate(leader) },
		"it is paused":  func(_ *World, leader *Process) { leader.Suspend() },
	} {
		variant(t, name, func(w *World) {
			five, holders := quietWithHolders(w, 10)
			holdAWrite(w, holders)
			old := w.Leader()
			w.Require("it reads past the write", ask(w, old, get("held")).Refusal == nil)
			depose(w, old)
			for _, h := range holders {
				h.Down, h.DeafTo = false, old
			}
			shown := false
			w.Await("a successor shows the write", func() bool {
				if p := w.Leader(); p != nil && p != old {
					reply := ask(w, p, get("held"))
					shown = reply.Refusal == nil && reply.Status != session.NotFound
				}
				return shown
			})
			if old.Paused() {
				w.After(ms, old.Resume) // the read is waiting for it
			}
			for range 10 {
				showsNoOlderState(w, old, "held")
				w.Run(100 * ms)
			}
			w.Heal()
			for _, h := range holders {
				h.mend()
			}
			seated(w, five...)
		})
	}
}

func TestVotersAreReadyBehindAHeldWriteAndItsLeaderCanStillStop(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		holdAWrite(w, holders)
		for _, p := range five {
			w.Require("it is ready", p.Ready())
		}
		leader := w.Leader()
		leader.Resign()
		w.Require("it stops", w.Within(10*second, leader.Dead))
		setDown(holders, false)
		seated(w, leader.Restart())
	})
}

func TestLeadershipLeavesAHeldWriteForTheOnlyVoterThatReachesTheHolders(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		holdAWrite(w, holders)
		for _, h := range holders {
			h.Down, h.HearsOnly = false, five[4]
		}
		w.Await("it leads", func() bool { return w.Leader() == five[4] })
		w.AwaitWrite()
		for range 60 {
			w.Run(second)
			w.Require("writes are saved", savesWrites(w))
		}
		for _, h := range holders {
			h.mend()
		}
	})
}

// The faults of [Random] seldom keep all holders away for the ten seconds after which reads pass a held write.
func TestRandomFaultsWhileReadsPassAHeldWrite(t *testing.T) {
	t.Parallel()
	play(t, 4*scriptSeeds(), func(w *World) {
		m := newAdversary(w)
		m.reckless = false
		w.referee.promises = map[uint64]int{}
		holders := w.AddHolders(10)
		w.Form()
		w.StartLoad(pick(w.rng, 100*ms, 300*ms))
		w.Run(3 * second)
		w.adversary = m
		for range 2 {
			setDown(holders, true)
			w.Run(11*second + w.rng.upTo(3*second))
			for range 3 {
				if w.rng.chance(0.4) {
					for _, h := range holders {
						h.Down, h.DeafTo = false, w.Leader()
					}
				}
				m.strike(nil)
				w.Run(w.rng.upTo(3 * second))
			}
			for _, h := range holders {
				h.mend()
			}
			w.Run(4 * second)
		}
		w.Settle()
	})
}
