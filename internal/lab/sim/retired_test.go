//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/rescue"
)

// Its closed records have a pass that was lost with its old disks.
func TestAGroupThatGrewAgainOnEmptyDisksRejoinsAWitnessThatWasSilent(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		w := f.Groups[1]
		f.Resize(1).Succeed()
		f.Destroy(w, noDisks)
		f.Resize(2).Succeed()
		f.Witnesses[1].Down = true
		f.Await("it drops the record", func() bool { return len(w.Roster().Records) == 1 })
		f.Witnesses[1].mend()
		f.Await("it has two again", func() bool { return len(w.Roster().Records) == 2 })
		kept()
	})
}

func TestALogThatFitsAStaleRecordStillYieldsToAGroupThatWasRecoveredFirst(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		source, target := f.Groups[0], f.Groups[1]
		f.Witnesses[1].Down = true
		f.Await("both drop a record", func() bool { return len(source.Roster().Records)+len(target.Roster().Records) == 2 })
		f.Run(second)
		older := source.BackUp()
		moveTo(f, 1)
		f.Witnesses[0].LoseRecords()
		f.Destroy(target, target.BackUp())
		f.Destroy(source, older)
		f.Witnesses[1].mend()
		for _, w := range f.Groups {
			f.Recover(w)
			f.Await("it has two records again", func() bool { return len(w.Roster().Records) == 2 })
		}
		f.Require("the hash slot has one owner", f.awaitCensus().Check() == nil)
	})
}

func TestAGroupWithNoLogsIsFoundedOnItsRecordAtAFormerWitness(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"recover", "restore"} {
		t.Run(command, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				w, b := f.World, new(Backup)
				f.Await("it is backed up", func() bool { return w.Leader() != nil && b.Cut(w.Leader()) == nil })
				w.Configured = []int{1}
				w.Await("it has one record", usesWitnesses(w, 1))
				f.Run(second)
				f.Witnesses[0].LoseRecords()
				f.Groups[1].AwaitNext("records: one is put to use")
				era := w.Roster().Era
				f.Destroy(w, noDisks)
				w.Configured = []int{0}
				if f.Run(3 * second); command == "recover" {
					f.Recover(w)
				} else {
					plan, err := f.PlanRestore(b)
					f.Require("there is a plan", err == nil)
					finished, _ := f.Restore(b, plan, func(rescue.Stage) bool { return false })
					f.Require("it is restored", finished)
				}
				f.Require("the lost era is fenced", f.awaitCensus().Groups[0].Readings[1].Records[0].Owner.Era > era)
			})
		})
	}
}

func TestAGroupThatWasRetiredAmidARestoreServesOnceTheFleetGrowsAgain(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f, b := NewFleet(w, 1, 2), new(Backup)
		f.FormAll()
		f.Await("it is backed up", func() bool { return f.Leader() != nil && b.Cut(f.Leader()) == nil })
		shrink, lingers := f.Resize(1), false
		shrink.Hold = func(s moves.Step, _ func()) bool { lingers = lingers || s.Close != nil; return s.Close != nil }
		f.Await("the shrink has only to close the records", func() bool { return lingers })
		plan, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		_, _ = f.Restore(b, plan, func(stage rescue.Stage) bool { return stage == rescue.Load })
		shrink.Hold = nil
		f.Await("it has closed them", func() bool { return f.awaitCensus().Groups[1].Set.IsRetired() })
		step := rescue.RestoreStep{Stage: rescue.Load, Floor: uint64(w.operatorsClock().UnixMicro())}
		f.Require("the group that is left is loaded", f.fill(b, plan, step) == nil)
		step.Stage = rescue.Open
		f.Require("it is opened", f.fill(b, plan, step) == nil)
		shrink.Succeed()

		f.Resize(2).Succeed()
		f.Await("the other is ready", f.Groups[1].allReady)
	})
}
