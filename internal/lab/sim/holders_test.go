package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// These scenarios are of the holders on which a group relies: those that must store a mark, and those that must be heard.

// awaitsHolders requires that no roll call begins, and that each process says why without calling for an operator.
func awaitsHolders(w *World, five []*Process) {
	noRollCall(w, 20*second)
	for _, p := range five {
		s := p.Status()
		w.Require("it says that it waits for the holders", s.State == voter.NoQuorum && s.Advice == "" &&
			slices.Contains(s.Doubts, evidence.HoldersSilent))
	}
}

// Each letter of a mix is a fixed holder: d is down, e has an empty disk, and b is on a backup
// as old as the group's. Only those that are down have the mark of the lost write.
func TestARolledBackGroupWaitsForTheFixedHoldersThatMayHaveItsMark(t *testing.T) {
	for _, mix := range []string{"ddddd", "eeedd", "bbbdd", "bbbed", "bbbbbddddd", "eeeeebbbdd"} {
		variant(t, mix, func(w *World) {
			holders := w.AddHolders(len(mix))
			a, b, c, d, e := serving(w)
			five := []*Process{a, b, c, d, e}
			saveAndMark(w, "old")
			backups, old := backUpAll(five), holders[0].Backup()
			saveAndMark(w, "lost")
			restartAllOn(five, backups)
			w.Run(20 * ms) // for the dead leader's marks that are on their way
			for i, h := range holders {
				h.Down = mix[i] == 'd'
				if disk, spoiled := map[byte][]byte{'e': nil, 'b': old}[mix[i]]; spoiled {
					h.Restore(disk)
				}
			}
			awaitsHolders(w, five)
			setDown(holders, false)
			allLatched(w, five)
			recoverExcused(w, five)
		})
	}
}

func TestARollCallWaitsForTheLastHolderThoughFourHaveAnswered(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		saveAndMark(w, "old")
		backups, old := backUpAll(five), holders[0].Backup()
		saveAndMark(w, "lost")
		restartAllOn(five, backups)
		w.Run(20 * ms) // for the dead leader's marks that are on their way
		for _, h := range holders[1:] {
			h.Restore(old)
		}
		holders[0].Down = true
		noRollCall(w, second)
		holders[0].Down = false
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

func TestAnHonestRestartGoesOnByItselfWhenTheFixedHoldersReturn(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		kept := saveAndMark(w, "kept")
		setDown(holders, true)
		kill(five[2:]...)
		w.Await("it latches for want of three slots", five[0].Is(voter.RecoveryRequired))
		restartAll(five[2:])
		awaitsHolders(w, five)
		setDown(holders[1:], false)
		w.Require("it restarts soon", w.Within(6*second, five[0].Is(voter.Serving)))
		seated(w, five...)
		kept()
	})
}

func TestRecoverGoesOnWithoutTheFixedHoldersAndItsPlanSaysSo(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		kept := saveAndMark(w, "kept")
		setDown(holders, true)
		restartAll(five)
		awaitsHolders(w, five)
		var plan *orders.Plan
		w.Survey(five[0], func(p orders.Plan) { plan = &p })
		w.Await("there is a plan", func() bool { return plan != nil })
		w.Require("it shows the doubt", len(plan.Doubts) == 1)
		w.Require("it is confirmed", w.Confirm(orders.Recover, five[0], *plan) == nil)
		seated(w, five...)
		kept()
	})
}

// The group's hosts have been restored with the key that they had then, and the holders have marks under a later one.
func TestAMarkUnderAnotherKeyIsNoAnswer(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		restartAll(five)
		forge(holders, operatorKey)
		awaitsHolders(w, five)
		for _, h := range holders {
			h.Restore(nil)
		}
		seated(w, five...)
	})
}

// Its host has been restored with a fleet.toml from when the fleet had one group.
func TestAProcessThatKnowsOfFewerFixedHoldersCallsNoRoll(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders, backups := markedPastBackups(w)
		setDown(holders, true)
		restartAllOn(five[1:], backups[1:])
		w.holders = nil
		restartAllOn(five[:1], backups)
		w.Run(ms) // in which it reads its settings
		w.holders = holders
		awaitsHolders(w, five)
		setDown(holders, false)
		allLatched(w, five[1:])
		recoverExcused(w, five)
	})
}

// A roll call may go on without any one fixed holder, so one fixed holder's receipt is not enough.
func TestAParcelIsKeptUntilTwoFixedHoldersHaveTheMark(t *testing.T) {
	markedFleetScenario(t, func(f *Fleet) {
		f.Groups[1].AllowUnmarked = true // or it would install nothing
		save(f.World, "ue")
		holder := f.Groups[1].holders[0]
		holder.Down = true
		m := record(f, "ue")
		stepper(f, m)(slices.Index(steps, stepInstalled))
		f.Run(5 * second)
		f.Require("the source has not dropped it", instruct(f, m) == keyspace.Frozen)
		holder.Down = false
		f.Finish(m)
	})
}

// savesWrites reports whether the leader saves a write now. It outlasts a change of leader.
func savesWrites(w *World) (saved bool) {
	w.Await("a leader saves a write, or says why not", func() bool {
		leader := w.Leader()
		if leader == nil {
			return false
		}
		refusal := ask(w, leader, expiring("probe", 0)).Refusal
		saved = refusal == nil
		return saved || strings.Contains(refusal.Reason, "marks")
	})
	return saved
}

func TestWritesAreRefusedWhileNoMarkIsStored(t *testing.T) {
	for _, load := range []string{"busy", "idle"} {
		variant(t, load, func(w *World) {
			five, holders := marked(w)
			kept := saveAndMark(w, "kept")
			if load == "idle" {
				w.Idle(time.Hour)
				w.Run(w.rng.upTo(20 * second))
			}
			setDown(holders[1:], true) // a roll call need not hear from the one that is left
			w.Run(8 * second)
			w.Require("none is saved even at first", load == "idle" || ask(w, w.Leader(), expiring("probe", 0)).Refusal != nil)
			w.Run(map[string]time.Duration{"busy": 4 * second, "idle": 7 * second}[load])
			w.Require("it knows by now, with no further write", w.Within(second, func() bool {
				return w.Leader() != nil && w.Leader().Status().RefusesWrites
			}))
			for range 20 { // leadership changes hands in that time
				w.Require("writes are refused", !savesWrites(w))
				w.Run(700 * ms)
			}
			kept()
			holders[1].Down = false
			w.Run(w.Timing.Mark + 100*ms)
			w.Require("writes go on", savesWrites(w))
			staysServing(w, five...)
		})
	}
}

// Leadership goes round while no mark is stored, and writes wait at each successor for the moment at which it takes over.
func TestANewLeaderSavesNoWriteWhileTheMarksAreOverdue(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := quietWithHolders(w, 5) // a leader that holds a write stays
		setDown(holders, true)
		w.Run(15 * second)
		saved, term := false, five[0].Status().Term
		var resigned *Process
		for step := range 8000 {
			if leader := w.Leader(); leader != nil {
				if step == 4000 && leader.Status().Term == term { // it holds an entry of log time, and so would stay
					resigned = leader
					leader.Resign()
				}
				w.Send(leader, new(expiring("probe", 0)), timeout, func(r Reply) { saved = saved || r.Refusal == nil || r.Refusal.Kind == voter.Unknown })
			}
			w.Run(ms)
		}
		w.Require("leadership has changed hands", slices.ContainsFunc(five, func(p *Process) bool { return p != resigned && p.Status().Term > term }))
		w.Require("no write is saved, or even logged", !saved)
		setDown(holders, false)
		if resigned != nil {
			resigned.Restart()
		}
	})
}

func TestWritesGoOnWhileSomeNeighbourStoresTheMarks(t *testing.T) {
	for name, trouble := range map[string]func(w *World, holders []*Holder){
		"one neighbour is down":          func(_ *World, holders []*Holder) { setDown(holders[:5], true) },
		"only two holders are up":        func(_ *World, holders []*Holder) { setDown(holders[:8], true) },
		"holders are slower than a mark": func(w *World, _ []*Holder) { delayHolders(w, 2*second) },
		"the leader cannot reach them": func(w *World, holders []*Holder) {
			for _, h := range holders {
				h.DeafTo = w.Leader()
			}
		},
	} {
		variant(t, name, func(w *World) {
			holders := w.AddHolders(10)
			serving(w)
			trouble(w, holders)
			for range 30 {
				w.Require("writes go on", savesWrites(w))
				w.Run(second)
			}
		})
	}
}

func TestDisksFromBeforeARecoverServeNothing(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		stale := backUpAll(five)
		restartAllOn(five[:2], []*Directory{w.NewDirectory(), w.NewDirectory()})
		restartAll(five[2:])
		w.Await("it latches", five[0].Is(voter.RecoveryRequired))
		w.Await("recover begins an era", func() bool {
			w.Order(orders.Recover, five[0])
			return w.Within(3*second, five[0].Is(voter.Serving))
		})
		seated(w, five...)
		kept := saveAndMark(w, "kept")
		newer := slices.Clone(five)
		setDown(holders, true)
		restartAllOn(five, stale)
		awaitsHolders(w, five)
		setDown(holders, false)
		allLatched(w, five)
		for slot, p := range five {
			five[slot] = p.RestartOn(newer[slot].Dir)
		}
		seated(w, five...)
		kept()
	})
}

// A thief of hints.key answers in the place of holders that are down.
func TestAnUnsignedAnswerOfNoMarkLetsNoRollCallGoOn(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		w.Run(100 * ms)
		backups := backUpAll(five)
		saveAndMark(w, "lost")
		restartAllOn(five, backups)
		w.Run(20 * ms) // for the dead leader's marks that are on their way
		disk := holders[0].Backup()
		for _, h := range holders {
			h.Restore(nil)
			h.Unsigned = true
		}
		awaitsHolders(w, five)
		for _, h := range holders {
			h.Restore(disk)
			h.Unsigned = false
		}
		allLatched(w, five)
		recoverExcused(w, five)
	})
}

// A freeze is held like any write, and then there is no parcel to send. But it is applied
// without its mark if the setting allows that, or if a new leader passes it.
func TestASourceThatGoesBackUnnoticedHasNotSentItsParcel(t *testing.T) {
	t.Parallel()
	awaitParcel := func(f *Fleet) {
		f.Await("the source's leader has the parcel", func() bool {
			leader := f.Leader()
			return leader != nil && len(leader.Status().Moves) > 0
		})
	}
	for name, afterOrder := range map[string]func(*Fleet){
		"the freeze is held": func(*Fleet) {},
		"unmarked writes are allowed": func(f *Fleet) {
			f.AllowUnmarked = true
			awaitParcel(f)
		},
		"a new leader passes the freeze": func(f *Fleet) {
			leader := f.Leader()
			f.Run(100 * ms)
			f.Isolate(leader)
			f.Await("another voter leads", func() bool { return f.Leader() != nil && f.Leader() != leader })
			f.Heal()
			awaitParcel(f)
		},
	} {
		t.Run(name, func(t *testing.T) {
			markedFleetScenario(t, func(f *Fleet) {
				kept := saveAndMark(f.World, "ue")
				five := f.Processes()
				backups, m := backUpAll(five), record(f, "ue")
				setDown(f.holders, true)
				f.Send(f.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
				afterOrder(f)
				f.Run(3 * second)
				f.World.Excuse()
				restartAllOn(five, backups)
				setDown(f.holders, false)
				f.Await("the source serves again", five[0].Is(voter.Serving))
				target := f.Groups[1].Leader().Status()
				f.Require("the target has heard nothing of the move", len(target.HashSlots)+len(target.Moves) == 0)
				f.Finish(m)
				kept()
			})
		})
	}
}
