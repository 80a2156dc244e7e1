package sim

import (
	"errors"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
)

// In these scenarios nothing that a recover asks remembers a move.

// recoverSourceOfTracelessMove moves "ue" to group 1, which serves it. The folder and the routes are then lost, group 1 is
// started on empty disks, and group 0 is recovered on disks from before the move. It returns where group 1 ran before.
func recoverSourceOfTracelessMove(f *Fleet) (own [roster.Slots]Place) {
	source, target := f.BackUp(), f.Groups[1]
	moveTo(f, 1)
	servedBy(f, 1)
	for slot := range own {
		own[slot] = target.inSlot(slot)[0].Place
	}
	f.LoseFolder()
	f.tamper = forgetRoutes
	f.Destroy(target, noDisks)
	f.Disaster(f.World, source)
	f.Await("the source serves the session again", func() bool { return askGroup(f, 0, get("ue")).Refusal == nil })
	return own
}

func TestAMoveThatHasLeftNoTraceEndsWithOneOwner(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		recoverSourceOfTracelessMove(f)
		f.Recover(f.Groups[1])
		servedBy(f, 0)
		f.hints = f.ledger.Finished // every voter has restarted
		kept()
	})
}

func TestOpenBugAGroupThatWasHeardOnTheWrongDisksComesBackAsASecondOwner(t *testing.T) {
	t.Parallel()
	_, err := Play(Options{Seed: 1}, func(w *World) {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		f.StartLoad(time.Hour)
		save(w, "ue")
		own := recoverSourceOfTracelessMove(f)
		target := f.Groups[1]
		target.ManualRollCall = false
		for slot, place := range own {
			target.inSlot(slot)[0].Kill()
			target.Start(place)
		}
		if f.Within(10*second, func() bool { return target.Leader() != nil && askGroup(f, 1, get("ue")).Refusal == nil }) {
			askGroup(f, 0, get("ue"))
		}
	})
	var v *Violation
	both := errors.As(err, &v) && v.Check == "two-owners"
	if !both {
		require.NoError(t, err)
	}
	openbug.Shows(t, both, "a group restarts by itself on its own disks, and two groups answer for one session")
}
