package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
)

// recoverTargetThenSource finishes a move that the surviving records show as frozen. It then recovers the target on empty disks, and the source on its own.
func recoverTargetThenSource(w *World) *Fleet {
	f := NewFleet(w, 1, 2)
	f.FormAll()
	f.StartLoad(time.Hour)
	thaw := freeze(f, "ue")
	f.Run(second)
	f.Witnesses[1].Down = true
	f.Await("both drop a record", func() bool { return len(f.Groups[0].Roster().Records)+len(f.Groups[1].Roster().Records) == 2 })
	thaw()
	f.Run(second)
	f.Destroy(f.Groups[0], f.BackUp())
	f.Destroy(f.Groups[1], noDisks)
	f.Witnesses[1].mend()
	f.Witnesses[0].LoseRecords()
	f.settleWitnesses()
	for _, group := range []int{1, 0} {
		f.Await("it latches", f.Groups[group].processes[0].Is(voter.RecoveryRequired))
		f.Recover(f.Groups[group])
	}
	f.Run(10 * second)
	return f
}

func TestATargetThatIsRecoveredBeforeItsSourceGetsTheParcelThatItAwaits(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := recoverTargetThenSource(w)
		servedBy(f, 1)
		f.Move(0).Succeed()
		f.Settle()
	})
}
