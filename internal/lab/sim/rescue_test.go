package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/voter"
)

func TestThreeSlotsAreRecoveredAndTheOtherTwoRejoin(t *testing.T) {
	for name, disk := range map[string]func(w *World, old *Directory) *Directory{
		"old disks":   func(_ *World, old *Directory) *Directory { return old },
		"empty disks": func(w *World, _ *Directory) *Directory { return w.NewDirectory() },
	} {
		variant(t, name, func(w *World) {
			five := atRestWithWitnesses(w, 2)
			slices.Reverse(five) // so that slot 0 is one of the two
			old := backUpAll(five)
			save(w, "lost")
			w.Run(3 * second)
			kill(five...)
			for slot := range 3 {
				five[slot] = five[slot].RestartOn(disk(w, old[slot]))
			}
			w.Await("the group latches", five[0].Is(voter.RecoveryRequired))
			recoverGroup(w, five[0])
			kept := save(w, "afterwards")
			restartAll(five[3:])
			w.Await("the two are seated, or say that they need replace", func() bool {
				for _, p := range five[3:] {
					if p.Is(voter.Refused)() {
						w.Replace(p)
					}
				}
				return w.Within(second, allServe(five))
			})
			kept()
			w.Require("their longer logs bring nothing back", !hasKey(w, five, "lost"))
		})
	}
}

func TestAWitnessThatIsWronglyNamedAsDeadLetsTwoErasAnswer(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		w.AddWitnesses(2)
		a, b, c, d, e := w.Form()
		five := []*Process{a, b, c, d, e}
		w.Run(3 * second)
		w.Witnesses[0].DeafTo = func(p *Process) bool { return slices.Contains(five, p) }
		w.Witnesses[1].DeafTo = func(p *Process) bool { return !slices.Contains(five, p) }
		copies := copiesApart(w, five...)
		w.Witnesses[1].Down = true // for the operator too
		recoverGroup(w, copies[0])
		saveAmong(w, copies, "new era")
		w.Excuse()
		w.Witnesses[1].Down = false
		w.Run(5 * second)
		saveAmong(w, five, "old era")
	})
	require.NoError(t, err)
}

// Two operators confirm one plan. The second command begins late, or after a power cut.
func TestASlowCommandWithTheSamePlanEmptiesNothing(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		slow, err := w.PlanRestore(r.Backup)
		w.Require("there is a plan", err == nil)
		r.finish()
		kept := save(w, "later")
		never := func(rescue.Stage) bool { return false }
		finished, _ := w.Restore(r.Backup, slow, never)
		w.Require("it finds the restore made", finished)
		kept()
		w.ManualRollCall = true
		restartAll(five)
		latched(w, five[0], "manual")
		promises := w.Count("roll call: promise made")
		_, err = w.Restore(r.Backup, slow, never)
		w.Require("it gives no order to a group that cannot tell", err != nil && w.Count("roll call: promise made") == promises)
		recoverGroup(w, five[0])
		kept()
	})
}

func TestAnInterruptedRestoreIsNotResumedOverAGroupThatHasLostItsDisks(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, r := backedUp(w)
		r.load()
		again, err := w.PlanRestore(r.Backup)
		w.Require("the confirmation still holds", err == nil && again.Resumes && again.ID == r.plan.ID)
		loseAllDisks(w, five)
		allLatched(w, five)
		again, err = w.PlanRestore(r.Backup)
		w.Require("it has lapsed", err == nil && !again.Resumes && again.ID != r.plan.ID)
		r.finish()
	})
}

func TestABackupWithoutRepliesKeepsTheGroupClosed(t *testing.T) {
	restoreScenario(t, func(w *World) {
		_, r := backedUp(w)
		r.ClosedFor = 20 * second
		began := w.now
		r.load()
		w.Require("it has waited before it opens", w.now-began >= r.ClosedFor)
		r.finish()
	})
}
