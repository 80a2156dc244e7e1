package sim

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
)

// In these scenarios a plan makes a move again from an old copy, and so from another source than it first had.

// stagePiecesAndLoseTheirSource moves "ue" to group 1, and has group 2 take the first pieces of its move onward.
// Group 1 then loses its disks, and group 0 goes back to when it had the session.
func stagePiecesAndLoseTheirSource(f *Fleet) {
	f.Run(second)
	oldest := f.BackUp()
	moveTo(f, 1)
	f.catch = func(b *courier.Batch) bool { return b.First > 0 }
	instruct(f, f.Record(2, ue))
	f.Await("the target has some pieces", func() bool { return len(f.transits[f.Groups[2]]) == 1 })
	f.Destroy(f.Groups[0], oldest)
	f.Destroy(f.Groups[1], noDisks)
	f.catch = nil
}

func TestPiecesFromALostSourceGiveWayToAnOldCopy(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		stagePiecesAndLoseTheirSource(f)
		f.Recover(f.Groups[0])
		f.Recover(f.Groups[1])
		f.Await("the target serves", func() bool { return askGroup(f, 2, get("ue")).Refusal == nil })
		kept()
	})
}

func TestPiecesFromASilentSourceDoNotDisplaceTheMoveOfAnOldCopy(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		stagePiecesAndLoseTheirSource(f)
		f.Recover(f.Groups[1])
		f.unheard = []int{1}
		f.Recover(f.Groups[0])
		f.unheard = nil
		f.Require("no plan lists a loss, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
		servedBy(f, 2)
		kept()
	})
}

// The owner's plan goes on from group 0's copy, since group 1 is silent. That has a later one, and only the folder remembers the last epoch.
func TestAMoveOfAnOldCopyPassesToAGroupThatTurnsOutToHaveALaterOne(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, _ func()) {
		backups := [][roster.Slots]*Directory{f.BackUp(), noDisks, noDisks}
		moveTo(f, 1)
		kept := save(f.World, "{ue}later")
		f.Run(second)
		backups[1] = f.Groups[1].BackUp()
		moveTo(f, 2)
		for i, w := range f.Groups {
			f.Destroy(w, backups[i])
		}
		f.unheard, f.tamper = []int{1}, forgetRoutes
		f.Recover(f.Groups[2])
		f.unheard = nil
		f.Recover(f.Groups[0])
		f.Require("the epoch has not fallen", f.ledger.Ordered().Epoch(ue.First) == 2)
		f.Recover(f.Groups[1])
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 2)
		kept()
	})
}
