//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
)

// saveAndLoseAll moves "ue" to group 1, where it gets "{ue}later", and saves both groups' logs. The fleet then loses its records, and starts on some disks.
func saveAndLoseAll(f *Fleet, disks [2][roster.DataSlots]*Directory) (saved []rescue.Copy) {
	for _, target := range []int{1, 0, 1} { // to a later epoch than a fleet without records can infer
		moveTo(f, target)
	}
	save(f.Groups[1], "{ue}later")
	f.Run(second)
	for group, w := range f.Groups {
		saved = append(saved, f.Salvage(rescue.Finding{Group: w.look()})...)
		f.Destroy(w, disks[group])
	}
	for _, x := range f.Witnesses {
		x.LoseRecords()
	}
	f.settleWitnesses()
	clear(f.served)   // nothing remembers the epochs, so they begin again
	f.Run(5 * second) // empty disks without records do not latch: they wait for an operator
	return saved
}

// namingEveryFile returns the plan once the operator has vouched for each saved copy.
func namingEveryFile(f *Fleet, e rescue.Evidence, saved []rescue.Copy) *rescue.Plan {
	e.Saved = saved
	for _, c := range saved {
		e.Chosen = append(e.Chosen, c.Name()+":forks")
	}
	return rescue.NewPlan(f.operator(), e, false)
}

func givesUp(g *rescue.GroupPlan, name string) bool {
	return slices.ContainsFunc(g.GivenUp, func(u rescue.Unkept) bool { return u.From.Name() == name && keyspace.Contains(u.HashSlots, ue.First) })
}

func TestAFileFillsAHashSlotWhoseMoveWasLostWithTheRecords(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		saved := saveAndLoseAll(f, [2][roster.DataSlots]*Directory{})
		carryOut(f, namingEveryFile(f, examineAll(f), saved))
		stillHas(f, f.awaitCensus().Map.Owner(ue.First), "{ue}later")
	})
}

func TestAPlanNamesALaterOwnersFileThatOlderDisksWouldDisplace(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		saved := saveAndLoseAll(f, [2][roster.DataSlots]*Directory{0: f.BackUp()})
		plan := namingEveryFile(f, examineAll(f), saved)
		f.Require("the plan names the file", plan.GivesUpCopies() && givesUp(plan.Groups[0], saved[1].Name()))
		f.Destroy(f.World, noDisks) // as it advises
		f.Run(5 * second)
		carryOut(f, namingEveryFile(f, examineAll(f), saved))
		stillHas(f, f.awaitCensus().Map.Owner(ue.First), "{ue}later")
	})
}

func TestAPlanNamesAGroupsOwnFileThatGoesFurtherThanItsDisks(t *testing.T) {
	ownersScenario(t, 1, func(f *Fleet, _ func()) {
		older := f.BackUp()
		save(f.World, "{ue}later")
		pastTails(f.World)
		further := f.Salvage(rescue.Finding{Group: f.look()})
		latchOn(f, f.World, older)
		e := examineAll(f)
		e.Saved = f.Salvage(e.Found...)
		f.Require("a file of these very disks needs no word", !rescue.NewPlan(f.operator(), e, false).GivesUpCopies())
		e.Saved = further
		plan := rescue.NewPlan(f.operator(), e, false)
		f.Require("the plan names the file", plan.GivesUpCopies() && givesUp(plan.Groups[0], further[0].Name()))
		f.Recover(f.World)
	})
}

func TestATrialsDisksInAGroupOfThePlanDisplaceNoCopyUnasked(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, kept func()) {
		disks := [3][roster.DataSlots]*Directory{0: f.BackUp(), 2: f.Groups[2].BackUp()}
		moveTo(f, 1)
		f.Run(second)
		disks[1] = f.Groups[1].BackUp()
		moveTo(f, 2)
		f.Run(5 * second)
		for group, w := range f.Groups {
			latchOn(f, w, disks[group])
		}
		e := examineAll(f)
		f.Require("the true logs need no name", len(rescue.NewPlan(f.operator(), e, false).Forks()) == 0)
		survey := e.Found[1].Survey
		survey.Lineage = triedOut(rescue.Copy{Descent: keyspace.Descent{Log: survey.Lineage}}).Descent.Log
		carryOut(f, choosing(f, e, "g0-voters"))
		servedBy(f, 2)
		stillHas(f, 2, "ue")
	})
}

func TestAFileWithAFrozenHashSlotIsContainedInItsTargetsLog(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		held := holdConfirmation(f)
		instruct(f, f.Sign(1, ue))
		f.Await("the target confirms", func() bool { return *held })
		pastTails(f.World)
		saved := f.Salvage(rescue.Finding{Group: f.look()})
		f.holdReceipt = nil
		f.Await("the parcel is dropped", func() bool { return len(f.awaitCensus().Frozen) == 0 })
		target := f.Groups[1]
		disks := target.BackUp()
		pastTails(target)
		latchOn(f, target, disks)
		e := awaitRecoveryPlan(target).Evidence
		e.Saved = saved
		carryOut(f, rescue.NewPlan(f.operator(), e, false))
		kept()
	})
}

// holdConfirmation keeps from a source the receipt that lets it drop a parcel.
func holdConfirmation(f *Fleet) (confirmed *bool) {
	confirmed = new(bool)
	f.holdReceipt = func(r courier.Receipt, _ func()) bool {
		*confirmed = *confirmed || r.Stage == keyspace.Installed && !r.Unsettled
		return *confirmed
	}
	return confirmed
}

// carryOutWithoutTheRestOf is carryOut for a plan that may give up one file's copies of the hash slots that its group keeps.
func carryOutWithoutTheRestOf(f *Fleet, plan *rescue.Plan, file rescue.Copy) {
	for _, g := range plan.Groups {
		g.GivenUp = slices.DeleteFunc(g.GivenUp, func(u rescue.Unkept) bool {
			return g.Group.Number == file.Group && u.From.Name() == file.Name() && !keyspace.Contains(u.HashSlots, ue.First)
		})
	}
	carryOut(f, plan)
}
