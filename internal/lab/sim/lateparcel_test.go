package sim

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// In these scenarios a recover meets a parcel or a receipt that is on its way, or the only copy of a hash slot.

// holdLastBatch freezes "ue" for group 1, and returns the batch that would install it. No such batch arrives.
func holdLastBatch(f *Fleet) (m *keyspace.Move, last *courier.Batch) {
	f.catch = func(b *courier.Batch) bool {
		isLast := b.First+len(b.Pieces) == b.Of
		if isLast && last == nil {
			last = b
		}
		return isLast
	}
	m = f.Record(1, ue)
	f.Require("the hash slot is frozen", instruct(f, m) == keyspace.Frozen)
	f.Await("the last batch is sent", func() bool { return last != nil })
	return m, last
}

func wholeBatchScenario(t *testing.T, groups int, script func(f *Fleet, kept func())) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 1, groups)
		f.BatchBytes = 1 << 20
		f.FormAll()
		script(f, save(f.World, "ue"))
		f.Settle()
	})
}

// The target's leader is cut off as it appends the install, and no operator can reach the source. The plan for an unrelated
// group then reads the target's logs. Seed 71067127 of TestRandomMoves met this.
func TestAnUncommittedInstallDoesNotFinishAMove(t *testing.T) {
	t.Parallel()
	for _, folder := range []string{"has the order", "is lost"} {
		t.Run("the folder "+folder, func(t *testing.T) {
			wholeBatchScenario(t, 3, func(f *Fleet, kept func()) {
				target := f.Groups[1]
				f.Destroy(f.Groups[2], noDisks)
				m, last := holdLastBatch(f)
				f.unheard = []int{0}
				if folder == "is lost" {
					f.LoseFolder()
				}
				old := leaderOf(f, 1)
				partition := target.Catch(func(Packet) bool { return true })
				op, _ := last.Op()
				target.Send(old, op, timeout, func(Reply) {})
				f.Await("the target has no leader", func() bool { return target.Leader() == nil })
				f.Run(2 * second)
				f.Recover(f.Groups[2])
				f.Require("the move is on record as unfinished", f.ledger.IsUnfinished(m))

				target.Isolate(old)
				partition.Lift()
				f.Await("the target has another leader", func() bool { return target.Leader() != nil && target.Leader() != old })
				target.Heal()
				f.Disaster(target, noDisks)
				f.unheard, f.catch = nil, nil
				f.Mend()
				servedBy(f, 1)
				kept()
			})
		})
	}
}

// The source has been rolled back to before the freeze, and so has the only copy if the install is never committed.
func TestAnUncommittedInstallDoesNotDeleteARolledBackSourcesCopy(t *testing.T) {
	wholeBatchScenario(t, 2, func(f *Fleet, kept func()) {
		target, before := f.Groups[1], f.BackUp()
		_, last := holdLastBatch(f)
		old := leaderOf(f, 1)
		partition := target.Catch(func(Packet) bool { return true })
		op, _ := last.Op()
		target.Send(old, op, timeout, func(Reply) {})
		f.Await("the target has no leader", func() bool { return target.Leader() == nil })
		f.Run(2 * second)
		f.Disaster(f.Groups[0], before)

		target.Isolate(old)
		partition.Lift()
		f.Await("the target has another leader", func() bool { return target.Leader() != nil && target.Leader() != old })
		target.Heal()
		f.catch = nil
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 1)
		kept()
	})
}

// The source has lost more than the freeze: its disks are empty, or from before the hash slot went away and came back.
func TestAnUncommittedInstallDoesNotFinishAMoveWhoseSourceHasLostEarlierOnesToo(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"old disks", "old disks and no folder", "empty disks"} {
		t.Run(name, func(t *testing.T) {
			wholeBatchScenario(t, 2, func(f *Fleet, kept func()) {
				target, disks := f.Groups[1], f.BackUp()
				moveTo(f, 1)
				moveTo(f, 0)
				m, last := holdLastBatch(f)
				old := leaderOf(f, 1)
				partition := target.Catch(func(Packet) bool { return true })
				op, _ := last.Op()
				target.Send(old, op, timeout, func(Reply) {})
				f.Await("the target has no leader", func() bool { return target.Leader() == nil })
				f.Run(2 * second)
				switch name {
				case "old disks and no folder":
					f.LoseFolder()
				case "empty disks":
					disks, kept = noDisks, func() { f.Require("the plan has listed the loss", f.listed[ue.First]) }
				}
				target.disasters++ // so that the operator names it as dead, as a plan that keeps an old copy requires
				f.Disaster(f.Groups[0], disks)
				f.Require("the move is on record as unfinished", f.ledger.IsUnfinished(m))

				target.Isolate(old)
				partition.Lift()
				f.Await("the target has another leader", func() bool { return target.Leader() != nil && target.Leader() != old })
				target.Heal()
				f.catch = nil
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, 1)
				kept()
			})
		})
	}
}

// The record cannot tell where one move ends, so the source makes one parcel for two. The target has
// installed the first, and taken a write. Of the second it has only some pieces.
func TestATargetTakesTheRestOfAParcelOfWhichItHasAPart(t *testing.T) {
	wholeBatchScenario(t, 2, func(f *Fleet, kept func()) {
		f.Do(session.Op{Kind: session.Set, Key: []byte("first"), Value: []byte("old")})
		target, before := f.Groups[1], f.BackUp()
		first := move(f, "first")
		f.Do(session.Op{Kind: session.Set, Key: []byte("first"), Value: []byte("new")})
		_, last := holdLastBatch(f)
		old := leaderOf(f, 1)
		tenure, _ := old.voter.Sessions().Tenure(first.HashSlots[0].First)
		partition := target.Catch(func(Packet) bool { return true })
		op, _ := last.Op()
		target.Send(old, op, timeout, func(Reply) {})
		f.Await("the target has no leader", func() bool { return target.Leader() == nil })
		f.Run(2 * second)
		f.LoseFolder()
		f.Disaster(f.Groups[0], before)
		f.Require("the two moves are joined", len(f.ledger.Unfinished) == 1 && keyspace.Count(f.ledger.Unfinished[0].HashSlots) == 2)

		target.Isolate(old)
		partition.Lift()
		f.Await("the target has another leader", func() bool { return target.Leader() != nil && target.Leader() != old })
		target.Heal()
		f.catch = nil
		f.Await("the target serves the second", func() bool { return askGroup(f, 1, get("ue")).Refusal == nil })
		kept()
		f.Require("the later write stands", string(f.Do(get("first")).Value) == "new")
		now, _ := leaderOf(f, 1).voter.Sessions().Tenure(first.HashSlots[0].First)
		f.Require("so does its lineage", now.Since == tenure.Since)
	})
}

func TestALostSourcesLastBatchMakesNoSecondOwner(t *testing.T) {
	wholeBatchScenario(t, 2, func(f *Fleet, _ func()) {
		before := f.BackUp()
		_, last := holdLastBatch(f)
		f.LoseFolder()
		f.tamper = forgetRoutes
		f.Disaster(f.Groups[0], before)
		f.await("the batch arrives", func(then func()) {
			op, _ := last.Op()
			f.Groups[1].Send(leaderOf(f, 1), op, timeout, func(Reply) { then() })
		})
		f.catch = nil
		f.Await("the target serves", func() bool { return askGroup(f, 1, get("ue")).Refusal == nil })
		servedBy(f, 1)
	})
}

func TestAParcelThatAPlanCountsOnIsNotDroppedOverAnEarlierReceipt(t *testing.T) {
	wholeBatchScenario(t, 2, func(f *Fleet, kept func()) {
		var receipts []func()
		f.holdReceipt = func(r courier.Receipt, deliver func()) bool {
			if r.Stage == keyspace.Installed {
				receipts = append(receipts, deliver)
			}
			return r.Stage == keyspace.Installed
		}
		instruct(f, f.Record(1, ue))
		f.Await("the target gives a receipt", func() bool { return len(receipts) > 0 })
		f.Destroy(f.Groups[1], noDisks)
		f.await("the source is heard", func(then func()) {
			f.hearLeader(leaderOf(f, 0), true, func(h *keyspace.Holding) {
				f.Require("it holds the parcel", h != nil && len(h.Moves) == 1)
				then()
			})
		})
		f.holdReceipt = nil
		receipts[len(receipts)-1]()
		f.Run(second)
		f.Recover(f.Groups[1])
		f.Require("no group is out of line", f.Mend() == nil)
		f.Require("the session has arrived again", askGroup(f, 1, get("ue")).Status == session.OK)
		kept()
	})
}

func TestAnOldCopyOfAHashSlotThatWentThereAndBackIsKept(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		source, other := f.BackUp(), f.Groups[1].BackUp()
		moveTo(f, 1)
		moveTo(f, 0)
		f.Destroy(f.Groups[1], other)
		f.Disaster(f.Groups[0], source)
		f.Recover(f.Groups[1])
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 0)
		kept()
	})
}

// Only the folder remembers the second move, and an old deed gives the epoch before it to a group that has lost it.
func TestAMoveFromAnOldCopyOutlastsAnOlderDeed(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		backups := [][roster.Slots]*Directory{f.BackUp(), f.Groups[1].BackUp(), f.Groups[2].BackUp()}
		moveTo(f, 1)
		first := keyspace.NewDeed(f.ledger.Finished, 1, operatorKey)
		moveTo(f, 2)
		f.tamper = func(e *keyspace.Evidence) { e.Routed = []*keyspace.Deed{first} }
		for i, w := range f.Groups {
			f.Destroy(w, backups[i])
		}
		f.Recover(f.Groups[2])
		f.unheard = []int{2}
		f.Recover(f.Groups[1])
		f.unheard = nil
		f.Recover(f.Groups[0])
		f.Mend()
		servedBy(f, 2)
		kept()
	})
}

// Every group goes back to before the first move, or to its freeze. The last move may be unfinished, or lead back.
func TestTheOnlyCopyOfAHashSlotSurvivesARollbackPastTwoMoves(t *testing.T) {
	t.Parallel()
	for n := range 8 {
		inAParcel, unfinished, last := n&1 != 0, n&2 != 0, n&4/2
		t.Run(fmt.Sprintf("parcel=%v unfinished=%v last=%d", inAParcel, unfinished, last), func(t *testing.T) {
			recordScenario(t, 3, func(f *Fleet, kept func()) {
				finish := func() { moveTo(f, 1) }
				if inAParcel {
					finish = freeze(f, "ue")
				}
				backups := map[*World][roster.Slots]*Directory{}
				for _, w := range f.Groups {
					backups[w] = w.BackUp()
				}
				finish()
				if m := f.Record(last, ue); !unfinished {
					f.Finish(m)
				}
				order := slices.Clone(f.Groups)
				f.rng.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
				for _, w := range order {
					f.Destroy(w, backups[w])
				}
				for _, w := range order {
					f.Recover(w)
				}
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, last)
				kept()
			})
		})
	}
}

// Two hash slots have left group 0, and every group goes back to before that. The move of the other one is made again
// first. Its order brings the target's deed, which has a later epoch of "ue" than the source's copy.
func TestAnOldCopyIsKeptThoughAnotherMoveHasBeenMadeAgain(t *testing.T) {
	t.Parallel()
	for _, targets := range [][]int{{2}, {1, 2}} {
		t.Run(fmt.Sprint("it went to ", targets), func(t *testing.T) {
			recordScenario(t, 3, func(f *Fleet, kept func()) {
				backups := [][roster.Slots]*Directory{f.BackUp(), f.Groups[1].BackUp(), f.Groups[2].BackUp()}
				for _, target := range targets {
					moveTo(f, target)
				}
				other := f.Record(2, keyspace.Range{First: ue.First + 2, Last: ue.First + 2})
				f.Finish(other)
				for i, w := range f.Groups {
					rollBackUnnoticed(w, backups[i])
				}
				f.Require("the other hash slot is frozen again", instruct(f, other) == keyspace.Frozen)
				if outOfLine := f.Mend(); len(outOfLine) > 0 {
					f.Align(f.Rebuild(), 0)
				}
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, 2)
				kept()
			})
		})
	}
}

// The target's disks are lost, and the source has dropped the parcel, so no recover could keep the sessions.
func TestATargetThatWaitsForASilentSourcesDroppedParcelIsFoundOutOfLine(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.Do(create(f.World, "ue"))
		m := f.Record(1, ue)
		f.Await("the source has dropped it", func() bool {
			var stage keyspace.Stage
			f.await("the source answers", func(then func()) { f.Instruct(m, 0, func(s keyspace.Stage) { stage = s; then() }) })
			return stage == keyspace.Dropped
		})
		f.unheard = []int{0}
		f.Disaster(f.Groups[1], noDisks)
		f.unheard = nil
		f.Require("the target is out of line", slices.Equal(f.Mend(), []int{1}))
		f.Require("nothing is moved out of it", f.Record(0, ue) == nil)
	})
}

// The hash slot has moved before, and only its silent source knows where: the folder, the routes and the first owner's disks are lost.
func TestAnUncommittedInstallFinishesNoMoveWhoseSourceNothingElseNames(t *testing.T) {
	trialScenario(t, func(w *World) {
		f := NewFleet(w, 1, 3)
		f.BatchBytes = 1 << 20
		f.FormAll()
		save(f.World, "ue")
		moveTo(f, 2)
		target := f.Groups[1]
		f.Destroy(f.Groups[0], noDisks)
		_, last := holdLastBatch(f)
		f.unheard, f.tamper = []int{2}, forgetRoutes
		f.LoseFolder()
		old := leaderOf(f, 1)
		partition := target.Catch(func(Packet) bool { return true })
		op, _ := last.Op()
		target.Send(old, op, timeout, func(Reply) {})
		f.Await("the target has no leader", func() bool { return target.Leader() == nil })
		f.Run(2 * second)
		f.Recover(f.Groups[0])

		target.Isolate(old)
		partition.Lift()
		f.Await("the target has another leader", func() bool { return target.Leader() != nil && target.Leader() != old })
		target.Heal()
		f.Disaster(target, noDisks)
		f.unheard, f.tamper, f.catch = nil, nil, nil
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 1)
		f.Require("the session that the source still had is kept", askGroup(f, 1, get("ue")).Status == session.OK)
	})
}
