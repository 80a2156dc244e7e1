//go:build full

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
func trialOf(f *Fleet, disks [roster.DataSlots]*Directory) []rescue.Copy {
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
		carryOutWithoutTheRestOf(f, choosing(f, e, "g0-voters"), saved[0])
		stillHas(f, 1, "{ue}restored")
	})
}

// Group 0 has served without the write before its better disks turn up.
func TestAmongLatchedLogsALaterEpochWinsOnlyWithProof(t *testing.T) {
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
		carryOut(f, choosing(f, examineAll(f), "g1-voters"))
		servedBy(f, 2)
		f.Require("the lost write stays lost", answerOf(f, 2, get("{ue}later")).Status == session.NotFound)
	})
}

// triedOut returns the file of a trial that began on a copy, and deleted everything.
// The simulator has no second set of witnesses, so it is made from the true one, with the era that a trial would add.
func triedOut(best rescue.Copy) rescue.Copy {
	trial := best
	trial.Saved, trial.Last = "trial", storage.EntryID{Term: best.Last.Term + 1000, Index: best.Last.Index + 10}
	trial.Descent.Log = append(slices.Clone(best.Descent.Log),
		keyspace.Span{Era: trial.Last.Term, Founding: [8]byte{1}, First: best.Last.Index + 1, Last: trial.Last.Index, LastTerm: trial.Last.Term})
	return trial
}

func TestATrialThatNoRecordKnowsNeverWinsUnasked(t *testing.T) {
	for _, records := range []string{"are whole", "lack one", "have a later era"} {
		t.Run("the records "+records, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				save(f.World, "{ue}later")
				f.Run(second)
				rollBackAcross(f, func() { moveTo(f, 1) })
				best := f.Salvage(examineAll(f).Found[0])[0]
				trial := triedOut(best)
				latchOn(f, f.World, noDisks)
				e := examineAll(f)
				asked := e
				switch records {
				case "lack one":
					asked = examineAll(f)
					set := asked.Census.Groups[0].Set
					set.Lost, set.Records = append(set.Lost, set.Records[0].Ref()), set.Records[1:]
					asked.Found, asked.Others = asked.Found[1:], asked.Found[:1]
				case "have a later era":
					f.Recover(f.World)
					f.Await("the source serves", f.allReady)
					e = awaitRecoveryPlan(f.Groups[1]).Evidence
					asked = e
				}
				for _, asked.Saved = range [][]rescue.Copy{{trial}, {best, trial}, {trial, best}} {
					forks := rescue.NewPlan(f.operator(), asked, false).Forks()
					f.Require("each group's part asks", len(forks) == len(asked.Found))
					for _, fork := range forks {
						f.Require("it offers every file", len(fork.Copies) == len(asked.Saved))
					}
				}
				e.Saved, e.Chosen = asked.Saved, []string{best.Name()}
				carryOut(f, rescue.NewPlan(f.operator(), e, false))
				stillHas(f, 1, "{ue}later")
			})
		})
	}
}

func TestATrialsFileStandsForNoDisk(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		holder, owner := awaitRecoveryPlan(f.Groups[0]).Evidence, awaitRecoveryPlan(f.Groups[1]).Evidence
		trial := triedOut(f.Salvage(holder.Found...)[0])
		holder.Saved = []rescue.Copy{trial}
		f.Require("the holder's plan names the owner", slices.Equal(rescue.NewPlan(f.operator(), holder, false).Groups[0].NeededBy, []int{1}))
		trial.HashSlots = nil // as if it had moved them all
		owner.Saved = []rescue.Copy{trial}
		f.Require("the owner's plan names the holder", slices.Equal(rescue.NewPlan(f.operator(), owner, false).Groups[0].Forgone, []int{0}))
		recoverAllLosingNoHashSlot(f)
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

func TestATrialsLogInAGroupOutsideThePlanNeverWinsUnasked(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		e := examineAll(f)
		e.Found, e.Others = e.Found[1:], e.Found[:1]
		f.Require("the true log needs no name", len(rescue.NewPlan(f.operator(), e, false).Forks()) == 0)
		survey := e.Others[0].Survey
		survey.Lineage = triedOut(rescue.Copy{Descent: keyspace.Descent{Log: survey.Lineage}}).Descent.Log
		carryOut(f, vouchingFor(f, e, "g0-voters"))
		stillHas(f, 1, "ue")
		f.Recover(f.World)
	})
}
