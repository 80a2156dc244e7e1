package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

func leaderOf(f *Fleet, group int) *Process {
	w := f.Groups[group]
	w.Await("there is a leader", func() bool { return w.Leader() != nil })
	return w.Leader()
}

// written saves a session in group 0, and returns what its client would remember.
func written(f *Fleet, key string) voter.Write {
	f.StartLoad(time.Hour)
	save(f.World, key)
	return voter.Write{HashSlot: keyspace.HashSlot([]byte(key)), Position: leaderOf(f, 0).voter.Position()}
}

// judged asks a group's leader about a write, until it gives a verdict.
func judged(f *Fleet, group int, write voter.Write) (verdict history.Verdict) {
	for verdict == "" {
		p := leaderOf(f, group)
		f.await("there is a verdict or a refusal", func(then func()) {
			p.input(func(now time.Duration) {
				p.voter.Judge(now, write, false, func(j voter.Judgement, _ *voter.Refusal) { verdict = j.Verdict; then() })
			})
		})
	}
	return verdict
}

func TestAWriteIsHeldWhereverItsHashSlotGoes(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		write := written(f, "ue")
		move(f, "ue")
		f.Require("the target holds it", judged(f, 1, write) == history.Held)
		f.Require("the source does not say", judged(f, 0, write) == voter.NotServed)
		f.Disaster(f.Groups[0], [roster.DataSlots]*Directory{})
		move(f, "ue")
		f.Require("it is held on its return to a group that has lost its log", judged(f, 0, write) == history.Held)
		before := leaderOf(f, 0).voter.Continuity()
		move(f, "ue")
		move(f, "ue")
		f.Require("honest moves end no continuity", judged(f, 0, write) == history.Held && leaderOf(f, 0).voter.Continuity() == before)
	})
}

func TestALineageTellsARollCallFromARecoverThatLeftNoNote(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		write := written(f, "ue")
		mayHideLoss := func() bool {
			tenure, _ := leaderOf(f, 1).voter.LeaderSessions().Tenure(write.HashSlot)
			return tenure.Before.MayHideLoss(keyspace.Span{Era: write.Era, Founding: write.Founding})
		}
		restart := func() (five []*Process) {
			old := f.Processes()
			for _, p := range old {
				p.Kill()
			}
			for _, p := range old {
				five = append(five, f.Start(p.Place))
			}
			return five
		}
		restart()
		f.AwaitWrite()
		move(f, "ue")
		f.Require("a roll call hides no loss", leaderOf(f, 0).voter.Position().Era > write.Era && !mayHideLoss())

		move(f, "ue")
		f.ManualRollCall = true
		five := restart()
		f.Run(5 * second)
		f.Survey(five[0], func(plan orders.Plan) { // as a build below feature level 4 ordered it
			bare, _ := plan.Order(orders.Recover, f.operatorsClock())
			f.give(five[0], bare)
		})
		f.AwaitWrite()
		move(f, "ue")
		f.Require("a recover whose order says nothing of loss may hide one", mayHideLoss())
	})
}

func TestAWriteThatTheTargetOfAMoveHasLostIsNotHeld(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		write, m := written(f, "ue"), order(f, "ue")
		before := leaderOf(f, 0).voter.Continuity()
		stepper(f, m)(slices.Index(steps, stepDropped))
		f.Disaster(f.Groups[1], [roster.DataSlots]*Directory{})
		f.Finish(m)
		f.Require("the target lacks it", judged(f, 1, write) == history.Unknown)
		move(f, "ue")
		f.Require("the source lacks it, though its log has it", judged(f, 0, write) == history.Unknown)
		f.Require("the source's continuity has ended", leaderOf(f, 0).voter.Continuity() != before)
	})
}

func TestAWriteThatAFoundingEmptiesIsNotHeld(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		write := written(f, "ue")
		f.Run(second)
		backups := f.BackUp()
		move(f, "ue")
		f.Disaster(f.Groups[0], backups)
		f.Run(second)
		backups = f.BackUp()
		move(f, "ue")
		f.Disaster(f.Groups[0], backups)
		f.Require("the group lacks it, though the backup's log has it", judged(f, 0, write) == history.Unknown)
	})
}

func TestAnOlderCopyHoldsOnlyTheWritesFromBeforeItLeft(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		before := written(f, "ue")
		f.Run(second)
		backups := f.BackUp()
		move(f, "ue")
		away := written(f, "{ue}away")
		away.Group, away.Position = 1, leaderOf(f, 1).voter.Position()
		move(f, "ue")
		back := written(f, "{ue}back")
		f.Disaster(f.Groups[0], backups)
		f.Require("it holds the first", judged(f, 0, before) == history.Held && f.Do(get("ue")).Version != 0)
		f.Require("and no other", judged(f, 0, away) == history.Unknown && judged(f, 0, back) == history.Lost)
	})
}

func TestThePresentPositionIsNotGivenWithoutAReceipt(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		write, p := written(f, "ue"), leaderOf(f, 0)
		present := func() (at history.Position) {
			f.await("there is a verdict or a refusal", func(then func()) {
				p.input(func(now time.Duration) {
					p.voter.Judge(now, write, true, func(j voter.Judgement, _ *voter.Refusal) { at = j.Present; then() })
				})
			})
			return at
		}
		f.Require("it is given with one", present().Entry.Compare(write.Entry) >= 0)
		cutFromWitnesses(f.World, f.Processes()...)
		f.Require("and not without", present() == history.Position{})
	})
}
