package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// trialOf recovers group 0 on some disks, and saves that log.
func trialOf(f *Fleet, disks [roster.Slots]*Directory) []rescue.Copy {
	latchOn(f, f.World, disks)
	f.Recover(f.World)
	f.Await("the source serves", f.allReady)
	f.Run(second)
	latchOn(f, f.World, f.BackUp())
	return f.Salvage(examineAll(f).Found[0])
}

func TestTheFirstNamedOfThreeForksWins(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		first, again := f.BackUp(), f.BackUp()
		_, better := forkTheSource(f)
		one, other := trialOf(f, first), trialOf(f, again)
		latchOn(f, f.World, noDisks)
		e := examineAll(f)
		e.Saved = slices.Concat(one, better, other)
		forks := rescue.NewPlan(f.operator(), e, false).Forks()
		f.Require("the plan shows all three", len(forks) == 2 && len(forks[0].Copies) == 3 && len(forks[1].Copies) == 3)
		e.Chosen = []string{better[0].Name(), other[0].Name(), one[0].Name()}
		carryOut(f, rescue.NewPlan(f.operator(), e, false))
		stillHas(f, 1, "{ue}later")
	})
}

func TestALogThatWasRestoredAndOneFromBeforeThatHaveForked(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		b := new(Backup)
		for _, g := range f.Groups {
			f.Await("a group is backed up", func() bool { return g.Leader() != nil && b.Cut(g.Leader()) == nil })
		}
		before := f.BackUp()
		restore, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		finished, _ := f.Restore(b, restore, func(rescue.Stage) bool { return false })
		f.Require("the restore ends", finished)
		f.Run(rescue.HorizonLead)
		save(f.World, "{ue}restored")
		f.Run(second)
		after := f.BackUp()
		rollBackAcross(f, func() { moveTo(f, 1) })
		latchOn(f, f.World, before)
		saved := f.Salvage(examineAll(f).Found[0])
		latchOn(f, f.World, after)
		e := examineAll(f)
		e.Saved = saved
		carryOut(f, choosing(f, e, "g0-voters"))
		stillHas(f, 1, "{ue}restored")
	})
}

// Group 0 has served without the write, so its better disks turn up too late. See docs/limits.md.
func TestAmongLatchedLogsALaterEpochWinsWithoutProof(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		older := f.BackUp()
		save(f.World, "{ue}later")
		f.Run(second)
		better := f.BackUp()
		pastTails(f.World)
		latchOn(f, f.World, older)
		f.Recover(f.World)
		f.Require("the write is lost", answerOf(f, 0, get("{ue}later")).Status == session.NotFound)
		moveTo(f, 1)
		f.Run(second)
		rollBackAcross(f, func() { moveTo(f, 2) })
		latchOn(f, f.World, better)
		recoverAllLosingNoHashSlot(f)
		servedBy(f, 2)
		f.Require("the lost write stays lost", answerOf(f, 2, get("{ue}later")).Status == session.NotFound)
	})
}

// The simulator has no second set of witnesses, so the trial's file is made from the true one, with the era that a trial would add.
func TestATrialThatNoRecordKnowsNeverWinsUnasked(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		save(f.World, "{ue}later")
		f.Run(second)
		rollBackAcross(f, func() { moveTo(f, 1) })
		best := f.Salvage(examineAll(f).Found[0])[0]
		trial := best
		trial.Saved, trial.Last = "trial", storage.EntryID{Term: best.Last.Term + 1000, Index: best.Last.Index + 10}
		trial.Descent.Log = append(slices.Clone(best.Descent.Log),
			keyspace.Span{Era: trial.Last.Term, Founding: [8]byte{1}, First: best.Last.Index + 1, Last: trial.Last.Index, LastTerm: trial.Last.Term})
		latchOn(f, f.World, noDisks)
		e := examineAll(f)
		for _, e.Saved = range [][]rescue.Copy{{trial}, {best, trial}, {trial, best}} {
			forks := rescue.NewPlan(f.operator(), e, false).Forks()
			f.Require("each group's part offers every file", len(forks) == 2 && len(forks[0].Copies) == len(e.Saved) && len(forks[1].Copies) == len(e.Saved))
		}
		e.Chosen = []string{best.Name()}
		carryOut(f, rescue.NewPlan(f.operator(), e, false)) // the trial's file is empty
		stillHas(f, 1, "{ue}later")
	})
}

func TestANamedCopyWinsOverOneThatContainsIt(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		save(f.World, "{ue}earlier")
		f.Run(second)
		older := f.BackUp()
		save(f.World, "{ue}later")
		f.Run(second)
		better := f.BackUp()
		rollBackAcross(f, func() { moveTo(f, 1) })
		latchOn(f, f.World, older)
		saved := f.Salvage(examineAll(f).Found[0])
		latchOn(f, f.World, better)
		e := examineAll(f)
		e.Saved = saved
		naming := func(names ...string) *rescue.Plan {
			e.Chosen = names
			return rescue.NewPlan(f.operator(), e, false)
		}
		f.Require("a name of nothing is refused", naming(saved[0].Name(), "g0-typo").CheckChosen() != nil)
		limited := naming(saved[0].Name() + ":forks")
		f.Require("a name for forks changes nothing else", limited.CheckChosen() == nil && limited.ID == naming().ID)
		carryOut(f, naming(saved[0].Name()))
		stillHas(f, 1, "{ue}earlier")
		f.Require("the other copy's write is gone", answerOf(f, 1, get("{ue}later")).Status == session.NotFound)
	})
}
