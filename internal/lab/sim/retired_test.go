package sim

import "testing"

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
