//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
)

// vouchingFor insists that each part of a plan asks about one copy alone, and returns the plan once the operator has named it.
func vouchingFor(f *Fleet, e rescue.Evidence, name string) *rescue.Plan {
	forks := rescue.NewPlan(f.operator(), e, false).Forks()
	f.Require("each part asks", len(forks) == len(e.Found))
	for _, fork := range forks {
		f.Require("it offers only that copy", len(fork.Copies) == 1 && fork.Copies[0].Name() == name && fork.Copies[0].Unproved)
	}
	e.Chosen = []string{name}
	return rescue.NewPlan(f.operator(), e, false)
}

// choosing insists that a plan has one fork, of "ue" between two copies, and returns the plan once the operator has named one.
func choosing(f *Fleet, e rescue.Evidence, name string) *rescue.Plan {
	forks := rescue.NewPlan(f.operator(), e, false).Forks()
	f.Require("the plan shows the fork", len(forks) == 1 && len(forks[0].Copies) == 2 && anyHas(forks[0].HashSlots, ue.First))
	f.Require("it offers that copy", slices.ContainsFunc(forks[0].Copies, func(c *rescue.Copy) bool { return c.Name() == name }))
	e.Chosen = []string{"no such copy", name}
	return rescue.NewPlan(f.operator(), e, false)
}

// forkTheSource rolls back a move of "ue", and saves the source's log, which has "{ue}later". The source then serves from disks without that.
func forkTheSource(f *Fleet) (older, better []rescue.Copy) {
	disks := f.BackUp()
	save(f.World, "{ue}later")
	f.Run(second)
	rollBackAcross(f, func() { moveTo(f, 1) })
	better = f.Salvage(examineAll(f).Found[0])
	latchOn(f, f.World, disks)
	older = f.Salvage(examineAll(f).Found[0])
	f.Recover(f.World)
	f.Await("the source serves", f.allReady)
	f.Run(second)
	return older, better
}

func latchOn(f *Fleet, w *World, disks [roster.DataSlots]*Directory) {
	f.Destroy(w, disks)
	staysLatched(w)
}

func TestOfTwoSavedLogsOnlyOneThatContainsTheOtherDisplacesIt(t *testing.T) {
	for _, rival := range []string{"an earlier log", "a trial"} {
		t.Run(rival, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				older, better := forkTheSource(f)
				latchOn(f, f.World, f.BackUp())
				trial := f.Salvage(examineAll(f).Found[0])
				f.Require("the trial has the higher term", trial[0].Last.Term > better[0].Last.Term)
				latchOn(f, f.World, noDisks)
				e := examineAll(f)
				e.Saved = slices.Concat(older, better)
				plan := vouchingFor(f, e, better[0].Name()) // the records have gone on to a later era
				if rival == "a trial" {
					e.Saved = slices.Concat(trial, older, better)
					forks := rescue.NewPlan(f.operator(), e, false).Forks()
					f.Require("each group's part shows the fork", len(forks) == 2 && len(forks[0].Copies) == 2 && len(forks[1].Copies) == 2)
					e.Chosen = []string{better[0].Name(), trial[0].Name()}
					plan = rescue.NewPlan(f.operator(), e, false)
				}
				carryOut(f, plan)
				stillHas(f, 1, "{ue}later")
			})
		})
	}
}

func TestTheOperatorChoosesBetweenASavedLogAndASourceThatWasRecoveredOnLessAndHasLatchedAgain(t *testing.T) {
	for _, choice := range []string{"the file", "the source"} {
		t.Run(choice, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				_, better := forkTheSource(f)
				disks := f.BackUp()
				pastTails(f.World)
				latchOn(f, f.World, disks)
				e := examineAll(f)
				e.Saved = better
				if choice == "the file" {
					carryOutWithoutTheRestOf(f, choosing(f, e, better[0].Name()), better[0])
					stillHas(f, 1, "{ue}later")
				} else {
					carryOutWithoutTheRestOf(f, choosing(f, e, "g0-voters"), better[0])
					servedBy(f, 1)
					kept()
				}
			})
		})
	}
}

func TestALaterEpochWinsUnaskedOnlyIfItDescendsFromTheSavedLog(t *testing.T) {
	for _, how := range []string{"it does", "it does not"} {
		t.Run(how, func(t *testing.T) {
			ownersScenario(t, 3, func(f *Fleet, _ func()) {
				older, better := forkTheSource(f)
				f.Recover(f.Groups[1])
				f.Recover(f.Groups[2])
				servedBy(f, 1)
				save(f.Groups[1], "{ue}moved")
				f.Run(second)
				rollBackAcross(f, func() { moveTo(f, 2) })
				e := examineAll(f)
				if how == "it does" {
					e.Saved = older
					carryOut(f, rescue.NewPlan(f.operator(), e, false))
					stillHas(f, 2, "{ue}moved")
				} else {
					e.Saved = better
					carryOut(f, choosing(f, e, better[0].Name()))
					stillHas(f, 2, "{ue}later")
				}
			})
		})
	}
}

func TestASavedLogThatLacksWritesDoesNotLetItsGroupDeleteThem(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		older := f.BackUp()
		save(f.World, "{ue}later")
		f.Run(second)
		better := f.BackUp()
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		latchOn(f, f.World, older)
		saved := f.Salvage(examineAll(f).Found[0])
		latchOn(f, f.World, better)
		e := awaitRecoveryPlan(f.World).Evidence
		e.Saved = saved
		f.Require("the plan names the owner", slices.Equal(rescue.NewPlan(f.operator(), e, false).Groups[0].NeededBy, []int{1}))
		recoverAllLosingNoHashSlot(f)
	})
}
