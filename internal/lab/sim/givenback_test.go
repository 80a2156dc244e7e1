package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
)

// In these scenarios a plan counts on a parcel, and so tells its target that the source has the parcel's epochs.

// giveParcelBack moves "ue" and the hash slot beside it from a group to group 2, and the second of them back.
// The source then goes back to when it held the first parcel, and group 2 is recovered on empty disks. It returns the two moves.
func giveParcelBack(f *Fleet, source *World) (there, back *keyspace.Move) {
	there = f.Record(2, ue, beside)
	f.catch = func(*courier.Batch) bool { return true }
	f.Require("the hash slots are frozen", instruct(f, there) == keyspace.Frozen)
	f.Run(second)
	holding := source.BackUp()
	f.catch = nil
	f.Finish(there)
	back = f.Record(source.group, beside)
	f.Finish(back)
	f.Destroy(source, holding)
	f.Disaster(f.Groups[2], noDisks)
	return there, back
}

// Seed 89209415 of TestRandomMoves met this.
func TestAParcelThatAPlanCountedOnIsKeptThoughItsTargetIsSilent(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		giveParcelBack(f, f.World)
		f.unheard = []int{2}
		f.Recover(f.Groups[0])
		f.unheard = nil
		f.Require("no plan lists a loss, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
		servedBy(f, 2)
		kept()
	})
}

// With the folder lost too, the source gives up the parcel. Each of the two groups then says that the other has its epoch.
// Group 0 has an older copy, and the owner could not take that at the same epoch. The same seed met this.
func TestAnOldCopyReachesAnOwnerThatHasGivenItsEpochToAnother(t *testing.T) {
	t.Parallel()
	for _, moves := range []int{1, 3} {
		t.Run(fmt.Sprint(moves, " moves before"), func(t *testing.T) {
			t.Parallel()
			play(t, scriptSeeds(), func(w *World) {
				f := NewFleet(w, 1, 3)
				f.FormAll()
				f.StartLoad(time.Hour)
				kept := save(f.World, "ue")
				f.Run(second)
				oldest := f.BackUp()
				for i := range moves {
					f.Finish(f.Record(1-i%2, ue, beside))
				}
				_, back := giveParcelBack(f, f.Groups[1])
				f.LoseFolder()
				f.unheard, f.tamper = []int{2}, func(e *keyspace.Evidence) { e.Routed = []*keyspace.Deed{back.Deed} }
				f.Recover(f.Groups[1])
				f.unheard = nil
				f.Disaster(f.Groups[0], oldest)
				f.Run(second)
				f.Await("the old copy is delivered", func() bool { return len(f.transits[f.World]) == 0 })
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, f.ledger.Finished.Owner(ue.First))
				kept()
				f.Settle()
			})
		})
	}
}

// The order was finished before the plan, which has told its source that it never had the hash slot. Seed 89211303 met this.
func TestALateOrderChangesNothingInAGroupThatAPlanHasBypassed(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		_, back := giveParcelBack(f, f.World)
		before := leaderOf(f, 2).voter.Sessions().Ownership()
		f.Require("the order is refused", instruct(f, back) == keyspace.Conflicting)
		f.Require("it changes nothing", leaderOf(f, 2).voter.Sessions().Ownership().Map.Same(before.Map))
		f.Recover(f.Groups[0])
		f.Require("no group is out of line", f.Mend() == nil)
		kept()
	})
}

// The plan sends group 0's old copy to the last owner, and so gives group 0 the epoch that an earlier order gave to group 2.
func TestALateOrderChangesNothingOnceAnOldCopyHasTakenItsEpoch(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		oldest := f.BackUp()
		moveTo(f, 1)
		late := f.Record(2, ue)
		f.Finish(late)
		moveTo(f, 1)
		f.Destroy(f.Groups[0], oldest)
		f.Destroy(f.Groups[2], noDisks)
		f.Disaster(f.Groups[1], noDisks)
		before := leaderOf(f, 1).voter.Sessions().Ownership()
		f.Require("the order is refused", instruct(f, late) == keyspace.Conflicting)
		f.Require("it changes nothing", leaderOf(f, 1).voter.Sessions().Ownership().Map.Same(before.Map))
		f.Recover(f.Groups[0])
		f.Recover(f.Groups[2])
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 1)
		kept()
	})
}

// The target is recovered beside a silent source, and goes on waiting for a parcel that has been dropped. The source's
// own recover then records the move as finished. Any later command finds the target out of line. Seed 89204207 met this.
func TestNoCommandMovesHashSlotsByARecordThatARecoverHasChanged(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		m := f.Record(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		f.Await("the source has dropped it", func() bool { return instruct(f, m) == keyspace.Dropped })
		f.unheard = []int{0}
		f.Disaster(f.Groups[1], noDisks)
		f.Rebuild()
		f.unheard = nil
		f.Disaster(f.Groups[0], f.BackUp())
		f.Require("the move is on record as finished", f.finished(m))
		ordered := len(f.ordered)
		f.operating = true
		for range 20 {
			f.operate(f.Folder, 100*ms)
		}
		f.Run(second)
		f.Require("nothing is ordered", len(f.ordered) == ordered)
		f.Require("the target is out of line", slices.Equal(f.Mend(), []int{1}))
	})
}
