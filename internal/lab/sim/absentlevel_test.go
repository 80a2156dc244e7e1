package sim

import (
	"testing"

	"example.com/muster/internal/store/session"
)

func TestARecoverWithoutTwoSlotsStillRefusesALostID(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		write := create(f.World, "{ue}once")
		f.Require("the write is saved", f.Do(write).Status == session.OK)
		f.Destroy(f.World, noDisks)
		absent := f.Processes()[3:]
		kill(absent...)
		for _, x := range f.Witnesses {
			x.LoseRecords()
			f.Groups[1].AwaitNext("records: one is put to use")
		}
		f.Recover(f.World)
		f.Require("its repeat is too late", answerOf(f, 0, write).Status == session.TooLate)
		f.Require("it has its fleet's level", f.Roster().Level == session.NewestLevel)
		restartAll(absent)
	})
}
