//go:build full

package sim

import (
	"errors"
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// loseRecordsAcrossAMove leaves group 0 on disks from before it gave "ue" to group 1, and both with no record that shows that.
// The simulator's operator reads no log but that of the group which it recovers.
func loseRecordsAcrossAMove(f *Fleet, lost []*Witness) {
	f.Witnesses[1].Down = true
	f.Await("both drop a record", func() bool { return len(f.Groups[0].Roster().Records)+len(f.Groups[1].Roster().Records) == 2 })
	f.Run(second)
	older := f.Groups[0].BackUp()
	moveTo(f, 1)
	f.Run(second)
	for group, disks := range [][roster.DataSlots]*Directory{older, f.Groups[1].BackUp()} {
		f.Destroy(f.Groups[group], disks)
	}
	f.Witnesses[1].mend()
	for _, x := range lost {
		x.LoseRecords()
	}
	f.settleWitnesses()
	for _, w := range f.Groups {
		for _, p := range w.processes {
			f.Await("it latches", p.Is(voter.RecoveryRequired))
		}
	}
}

func awaitRecoveryPlan(w *World) (plan *rescue.Plan) {
	w.awaitCall("there is a plan", func(done func()) {
		w.Survey(w.processes[0], func(survey orders.Plan) {
			w.planRecovery(w.finding(w.processes[0], survey), func(p *rescue.Plan) { plan = p; done() })
		})
	})
	w.Require("it is feasible", len(plan.Feasible()) == 1)
	return plan
}

func awaitRecovery(w *World, plan *rescue.Plan) {
	era := w.Roster().Era
	w.fleet.accepts(plan.Groups[0])
	w.recovering = plan.Begin(plan.Groups[0])
	w.prepare(w.recovering, plan.Groups[0], func() { w.recover(w.recovering, w.processes[0], plan.Groups[0].Finding, w.now+askPatience) })
	w.Await("it is founded", func() bool { return w.Roster().Era != era })
}

func requireOneOwner(f *Fleet, group int) {
	f.Await("the records are whole", func() bool {
		c := f.awaitCensus()
		return len(c.Groups[0].Set.Records)+len(c.Groups[1].Set.Records) == 4
	})
	if err := f.awaitCensus().Check(); err != nil {
		f.Fail("one-owner", "%v", err)
	}
	servedBy(f, group)
}

func withLostRecords(t *testing.T, script func(*Fleet)) {
	t.Parallel()
	for name, lost := range map[string]int{"a stale record": 1, "no record": 2} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				loseRecordsAcrossAMove(f, f.Witnesses[:lost])
				script(f)
			})
		})
	}
}

func TestTwoRecoveriesThatHearNothingOfEachOtherShareNoHashSlot(t *testing.T) {
	withLostRecords(t, func(f *Fleet) {
		plans, ends := []*rescue.Plan{awaitRecoveryPlan(f.Groups[0]), awaitRecoveryPlan(f.Groups[1])}, map[int]error{}
		for group, plan := range plans {
			f.Require("each plan claims the hash slot", plan.Groups[0].Ownership.Serves(ue.First))
			f.After(f.latency(), func() { f.pledge(plan.Pledger(), f.now+askPatience, func(err error) { ends[group] = err }) })
		}
		f.Await("both have pledged or given up", func() bool { return len(ends) == 2 })
		f.Require("one goes on", ends[0] == nil || ends[1] == nil)
		owner := 0
		for group, w := range f.Groups {
			if ends[group] == nil {
				owner = group
				awaitRecovery(w, plans[group])
			} else {
				f.Require("the other is told to plan again", errors.Is(ends[group], rescue.ErrEvidenceChanged))
				f.Recover(w)
			}
		}
		requireOneOwner(f, owner)
	})
}

func TestARecoveryWhoseOrderArrivesAfterAnotherHasEndedSharesNoHashSlot(t *testing.T) {
	withLostRecords(t, func(f *Fleet) {
		slow := awaitRecoveryPlan(f.Groups[0])
		f.awaitCall("it has pledged", func(done func()) {
			f.pledge(slow.Pledger(), f.now+askPatience, func(err error) { f.Require("it may go on", err == nil); done() })
		})
		f.Recover(f.Groups[1])
		awaitRecovery(f.Groups[0], slow)
		requireOneOwner(f, 0)
	})
}

// Group 0 has been recovered without group 1's log, and loses a record again just before group 1 is recovered.
func TestARecoveryTakesNoHashSlotFromAGroupThatCanStillServeOnOneRecord(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		loseRecordsAcrossAMove(f, f.Witnesses)
		first := f.Groups[0]
		f.Recover(first)
		f.Run(second)
		for _, p := range first.processes {
			p.Pause()
		}
		f.Witnesses[1].LoseRecords()
		f.Recover(f.Groups[1])
		for _, p := range first.processes {
			p.Resume()
		}
		f.Run(10 * second)
		f.Require("group 0 has stopped", first.Leader() == nil)
		f.Destroy(first, first.BackUp())
		f.Recover(first)
		requireOneOwner(f, 1)
	})
}

func TestAKilledRecoversPledgeCostsBetterDisksNoSession(t *testing.T) {
	t.Parallel()
	for name, pledged := range map[string][2]int{"the source's": {0, 1}, "the target's": {1, 2}, "both": {0, 2}} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				var better [][roster.DataSlots]*Directory
				rollBackAcross(f, func() {
					moveTo(f, 1)
					f.Run(second)
					better = append(better, f.Groups[0].BackUp(), f.Groups[1].BackUp())
				})
				for _, x := range f.Witnesses {
					x.LoseRecords()
				}
				f.settleWitnesses()
				e := examineAll(f)
				e.Found = e.Found[pledged[0]:pledged[1]]
				f.awaitCall("a command has pledged", func(done func()) {
					f.pledge(rescue.NewPlan(f.operator(), e, false).Pledger(), f.now+askPatience, func(err error) { f.Require("it may go on", err == nil); done() })
				})
				for group, w := range f.Groups {
					f.Destroy(w, better[group])
					staysLatched(w)
				}
				plan := rescue.NewPlan(f.operator(), examineAll(f), false)
				f.Require("the target waits for the source", len(plan.Feasible()) == 1 && plan.Groups[1].Obstacle != nil)
				for _, w := range f.Groups {
					f.Recover(w)
				}
				requireOneOwner(f, 1)
				kept()
			})
		})
	}
}

// Seed 960007620 of TestRandomMoves met the first case. The source's disks and the surviving records are from before a move in both.
func TestARecoverUndoesAMoveOnlyIfNoRecordOrLogShowsIt(t *testing.T) {
	t.Parallel()
	for owner, name := range []string{"the target's disks are old too", "the target has its own disks"} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				source, target := f.Groups[0], f.Groups[1]
				f.Witnesses[1].Down = true
				f.Await("both drop a record", func() bool { return len(source.Roster().Records)+len(target.Roster().Records) == 2 })
				f.Run(second)
				sourceDisks, targetDisks := source.BackUp(), target.BackUp()
				moveTo(f, 1)
				save(target, "{ue}later")
				f.Run(second)
				if owner == 1 {
					targetDisks = target.BackUp()
				}
				f.Destroy(source, sourceDisks)
				f.Destroy(target, targetDisks)
				f.Witnesses[1].mend()
				f.Witnesses[0].LoseRecords()
				f.settleWitnesses()
				staysLatched(source)
				staysLatched(target)

				plan := rescue.NewPlan(f.operator(), examineAll(f), false)
				f.Require("both can be recovered", len(plan.Feasible()) == 2)
				f.Require("the owner's plan says that writes may be lost", plan.Groups[owner].Lossy)
				f.awaitCall("the command has pledged", func(done func()) {
					f.pledge(plan.Pledger(), f.now+askPatience, func(err error) { f.Require("it may go on", err == nil); done() })
				})
				for _, part := range slices.Concat(plan.Stages...) {
					awaitPart(f, plan, part)
				}
				if owner == 0 {
					clear(f.served) // nothing remembers the later epoch
				}
				requireOneOwner(f, owner)
				kept()
				isLost := answerOf(f, owner, get("{ue}later")).Status == session.NotFound
				f.Require("the later write is lost only with the disks that had it", isLost == (owner == 0))
			})
		})
	}
}
