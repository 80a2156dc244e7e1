//go:build full

package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// These scenarios are of writes that are committed, and get no receipt.

// quietWithWitnesses returns a data group that no client uses but the script. The first process leads.
func quietWithWitnesses(w *World) (five []*Process) {
	five = servingWithWitnesses(w)
	w.Idle(time.Hour)
	w.Await("the first slot leads", func() bool { return w.Leader() == five[0] })
	w.AwaitWrite()
	w.Run(2 * second)
	return five
}

// awaitSeats is seated for a group that may get no receipts.
func awaitSeats(w *World, ps []*Process) {
	w.Await("all are seated", func() bool { return !slices.ContainsFunc(ps, func(p *Process) bool { return !p.Seated() }) })
}

func setStuck(witnesses []*Witness, stuck bool) {
	for _, x := range witnesses {
		x.Stuck = stuck
	}
}

// The disks go back in the instant in which the client has its answer.
func TestARollbackOverTheVeryLastWriteLosesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		goBack  int
		trouble func(*World)
	}{
		"five disks":          {5, func(*World) {}},
		"three disks":         {3, func(*World) {}},
		"one witness is down": {5, func(w *World) { w.Witnesses[0].Down = true }},
		"both are slow":       {5, func(w *World) { delayWitnesses(w, 700*ms) }},
		"both have come back": {5, func(w *World) {
			holdAWrite(w)
			setDown(w.Witnesses, false)
			w.Run(3 * second)
			w.Await("the first slot leads", func() bool { return w.Leader() != nil && w.Leader().Slot == 0 })
			w.Run(second)
		}},
	} {
		variant(t, name, func(w *World) {
			five := quietWithWitnesses(w)
			c.trouble(w)
			kill(five[c.goBack:]...)
			backups := backUpAll(five)
			w.Require("the write is saved", ask(w, five[0], expiring("last", 0)).Refusal == nil)
			restartAllOn(five, backups)
			setDown(w.Witnesses, false)
			delayWitnesses(w, 0)
			if w.Within(10*second, allServe(five)) {
				w.Require("a tail has put the write back", hasKey(w, five, "last"))
			} else {
				allLatched(w, five)
			}
		})
	}
}

// The witnesses answer surveys, and store nothing. Whoever comes to lead must keep the write from readers too.
func TestNobodyIsToldOfAWriteUntilItHasAReceipt(t *testing.T) {
	for name, fault := range map[string]func(w *World, five []*Process){
		"leadership goes round": func(*World, []*Process) {},
		"the leader restarts":   func(_ *World, five []*Process) { restart(&five[0]) },
		"the power fails":       func(_ *World, five []*Process) { restartAll(five) },
	} {
		variant(t, name, func(w *World) {
			five := quietWithWitnesses(w)
			setStuck(w.Witnesses, true)
			w.Require("it is not acknowledged", ask(w, five[0], expiring("held", 0)).Refusal != nil)
			fault(w, five)
			var last *voter.Refusal
			for range 40 {
				w.Run(700 * ms)
				if leader := w.Leader(); leader != nil {
					reply := ask(w, leader, get("held"))
					w.Require("no reader sees it", reply.Refusal != nil || reply.Status == session.NotFound)
					if reply.Refusal != nil && reply.Refusal.Kind != voter.Unknown {
						last = reply.Refusal
					}
				}
			}
			w.Require("readers are told why", last != nil && strings.Contains(last.Reason, "witness"))
			setStuck(w.Witnesses[1:], false)
			seated(w, five...)
			w.Require("it appears once it has a receipt", w.Do(get("held")).Status != session.NotFound)
		})
	}
}

func TestNoReaderSeesASessionExpireUntilThatHasAReceipt(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		w.Do(expiring("brief", 500*ms))
		setStuck(w.Witnesses, true)
		w.Run(second)
		reply := ask(w, five[0], get("brief"))
		w.Require("it is not seen to be gone", reply.Refusal != nil || reply.Status != session.NotFound)
		setStuck(w.Witnesses, false)
		w.Require("then it is", w.Do(get("brief")).Status == session.NotFound)
	})
}

// The leader is cut off, steps down and campaigns in vain.
func TestADeposedLeaderThatCampaignsAnswersNoHeldWrite(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		setStuck(w.Witnesses, true)
		var reply *Reply
		w.Send(five[0], new(expiring("held", 0)), time.Minute, func(r Reply) { reply = &r })
		w.Run(100 * ms)
		w.Isolate(five[0])
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("its outcome is unknown", reply.Refusal != nil && reply.Refusal.Kind == voter.Unknown)
		w.Heal()
		setStuck(w.Witnesses, false)
		seated(w, five...)
	})
}

func TestHandoffsFinishAmongHeldWrites(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		delayWitnesses(w, 5*ms)
		for slot := 1; slot < len(five); slot++ {
			restart(&five[slot])
			for deadline := w.now + 10*second; !five[slot].Seated(); w.Run(ms) {
				w.Require("it is seated soon", w.now < deadline)
				w.Send(five[0], new(expiring("probe", 0)), timeout, func(Reply) {})
			}
		}
		seated(w, five...)
	})
}

// holdAWrite has the leader commit a write while both witnesses are down, and waits until its receipts are overdue.
func holdAWrite(w *World) {
	setDown(w.Witnesses, true)
	w.Require("it is not acknowledged", ask(w, w.Leader(), expiring("held", 0)).Refusal != nil)
	for range 60 { // more than a leader lets go unapplied
		w.Send(w.Leader(), new(expiring("probe", 0)), timeout, func(Reply) {})
		w.Run(250 * ms)
	}
}

// The leader's machine cannot reach them. Each time that it led again, the group would stop for seconds.
func TestAVoterThatCannotReachTheWitnessesIsNotGivenLeadershipBack(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		for _, x := range w.Witnesses {
			x.DeafTo = func(p *Process) bool { return p == five[0] }
		}
		w.AwaitWrite()
		for range 150 {
			w.Run(second)
			w.Require("writes are prompt", ask(w, w.Leader(), expiring("probe", 0)).Refusal == nil && w.Leader() != five[0])
		}
		for _, x := range w.Witnesses {
			x.mend()
		}
		w.Require("it leads again once it can", w.Within(2*time.Minute, func() bool { return w.Leader() == five[0] }))
	})
}

// A rollback to before the outage would leave no trace, so nothing that it takes back may have been acknowledged.
func TestAGroupSavesNoWriteWhileItsWitnessesAreSilent(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		setDown(w.Witnesses, true)
		for i := range 60 {
			if i == 20 {
				restart(&five[0])
			}
			if leader := w.Leader(); leader != nil {
				w.Send(leader, new(expiring("lost", 0)), time.Minute, func(r Reply) { w.Require("it is not saved", r.Refusal != nil) })
			}
			w.Run(250 * ms)
		}
		w.Run(5 * second)
		setDown(w.Witnesses, false)
	})
}

// The voter's disk has the write applied, and it leads before anyone has told it which sessions that touches.
func TestAVoterThatRestartsOnAWriteWithNoReceiptShowsItToNobody(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		holdAWrite(w)
		restart(&five[4])
		awaitSeats(w, five)
		for _, x := range w.Witnesses {
			x.Down, x.Stuck = false, true
		}
		restartAll(five)
		awaitSeats(w, five)
		for range 20 {
			w.Run(500 * ms)
			if leader := w.Leader(); leader != nil {
				w.Require("no reader sees it", ask(w, leader, get("held")).Refusal != nil)
			}
		}
		setStuck(w.Witnesses, false)
	})
}

func TestNoBackupIsTakenOfAWriteThatWaitsForItsReceipt(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		holdAWrite(w)
		restart(&five[4])
		awaitSeats(w, five)
		for _, p := range five {
			answered := false
			p.input(func(now time.Duration) {
				p.voter.Export(now, func(_ *session.Export, _ voter.Status, err error) {
					answered = true
					w.Require(fmt.Sprint(p, " exports nothing"), err != nil)
				})
			})
			w.Await("it answers", func() bool { return answered })
		}
		setDown(w.Witnesses, false)
	})
}

func TestNoVoterIsReadyInAnEraThatHasAppliedNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		setStuck(w.Witnesses, true)
		ask(w, five[0], expiring("held", 0))
		w.Run(2 * second)
		restartAll(five[:3])
		for range 100 {
			w.Run(50 * ms)
			five[4].askReady(func(bool) {}) // which the referee judges
		}
		setStuck(w.Witnesses, false)
	})
}

// showsNoOlderState requires that a process does not deny a session which some client has seen.
func showsNoOlderState(w *World, p *Process, key string) {
	reply := ask(w, p, get(key))
	w.Require("no read misses a write that has been seen", reply.Refusal != nil || reply.Status != session.NotFound)
}

// The followers never hear that the write is committed, and the next leader gets no receipt.
func TestANewLeaderReadsPastNoWriteThatItsPredecessorAcknowledged(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		delayWitnesses(w, 50*ms)
		var reply *Reply
		w.Send(five[0], new(expiring("saved", 0)), time.Minute, func(r Reply) { reply = &r })
		w.Run(40 * ms)
		w.Isolate(five[0])
		w.Await("there is a reply", func() bool { return reply != nil })
		w.Require("the write is saved", reply.Refusal == nil)
		setDown(w.Witnesses, true)
		five[0].Kill()
		w.Heal()
		for range 60 {
			w.Run(500 * ms)
			for _, p := range five[1:] {
				showsNoOlderState(w, p, "saved")
			}
		}
		for _, x := range w.Witnesses {
			x.mend()
		}
		seated(w, five[0].Restart())
	})
}

// Its successor gets a receipt for the write, and shows it.
func TestADeposedLeaderReadsPastNoHeldWrite(t *testing.T) {
	for name, depose := range map[string]func(w *World, leader *Process){
		"it is cut off": func(w *World, leader *Process) { w.Isolate(leader) },
		"it is paused":  func(_ *World, leader *Process) { leader.Suspend() },
	} {
		variant(t, name, func(w *World) {
			five := quietWithWitnesses(w)
			holdAWrite(w)
			old := w.Leader()
			depose(w, old)
			for _, x := range w.Witnesses {
				x.Down, x.DeafTo = false, func(p *Process) bool { return p == old }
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
			for _, x := range w.Witnesses {
				x.mend()
			}
			seated(w, five...)
		})
	}
}

func TestNoVoterIsReadyBehindAHeldWriteAndItsLeaderCanStillStop(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		holdAWrite(w)
		for _, p := range five {
			w.Require("it is not ready", !p.Ready())
		}
		leader := w.Leader()
		leader.Resign()
		w.Require("it stops", w.Within(10*second, leader.Dead))
		setDown(w.Witnesses, false)
		seated(w, leader.Restart())
	})
}

func TestLeadershipLeavesAHeldWriteForTheOnlyVoterThatReachesTheWitnesses(t *testing.T) {
	scenario(t, func(w *World) {
		five := quietWithWitnesses(w)
		holdAWrite(w)
		for _, x := range w.Witnesses {
			x.Down, x.DeafTo = false, func(p *Process) bool { return p != five[4] }
		}
		w.Await("it leads", func() bool { return w.Leader() == five[4] })
		w.AwaitWrite()
		for range 60 {
			w.Run(second)
			w.Require("writes are saved", ask(w, w.Leader(), expiring("probe", 0)).Refusal == nil)
		}
		for _, x := range w.Witnesses {
			x.mend()
		}
	})
}
