//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/witness"
)

// loseSource catches the batch that would complete a move of "ue". Group 0 then loses its disks and both records.
func loseSource(f *Fleet, afterDisks func()) (late *courier.Batch) {
	save(f.World, "ue")
	f.Run(second)
	before := f.BackUp()
	f.catch = func(b *courier.Batch) bool {
		if late == nil && len(b.Pieces) > 0 {
			late = b
		}
		return late != nil
	}
	instruct(f, f.Sign(1, ue))
	f.Await("the parcel is sent", func() bool { return late != nil })
	f.Destroy(f.World, before)
	afterDisks()
	for _, x := range f.Witnesses {
		x.LoseRecords()
		f.Groups[1].AwaitNext("records: one is put to use")
	}
	return late
}

func TestALostSourcesLateParcelMakesNoSecondOwner(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]int{"the target awaits it": 1, "the target has been recovered too": 0} {
		t.Run(name, func(t *testing.T) {
			lateParcelScenario(t, func(f *Fleet) {
				late := loseSource(f, func() {
					if owner == 0 {
						f.Disaster(f.Groups[1], noDisks)
						f.Run(3 * second)
					}
				})
				f.Recover(f.World)
				f.Run(second)
				deliverAgain(f, late)
				servedBy(f, owner)
			})
		})
	}
}

func TestASourceThatGetsNoReceiptSendsNoParcel(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		thaw := freeze(f, "ue")
		f.Run(second)
		for _, x := range f.Witnesses {
			deafen(x, f.World)
		}
		f.Run(second)
		sent := false
		f.catch = func(*courier.Batch) bool { sent = true; return true }
		f.Throughout(10*second, "no batch is sent", func() bool { return !sent })
		for _, x := range f.Witnesses {
			x.mend()
		}
		thaw()
		servedBy(f, 1)
		kept()
	})
}

// deliverAgain hands the target a batch several times, as a network may. The first may only announce the move.
func deliverAgain(f *Fleet, late *courier.Batch) {
	for tries, answers := 0, 0; answers < 3; tries++ { // it may reach a follower
		f.Require("the target answers", tries < 40)
		f.Deliver(late, func(_ courier.Receipt, err error) {
			if err == nil {
				answers++
			}
		})
		f.Run(second)
	}
}

func lateParcelScenario(t *testing.T, script func(*Fleet)) {
	trialScenario(t, func(w *World) {
		f := NewFleet(w, 1, 2)
		f.BatchBytes = courier.DefaultBatchBytes
		f.FormAll()
		script(f)
	})
}

func TestALateParcelMakesNoSecondOwnerThoughTheRecoverCouldNotReachItsTarget(t *testing.T) {
	lateParcelScenario(t, func(f *Fleet) {
		late, target := loseSource(f, func() {}), f.Groups[1].Processes()
		pause(target...)
		f.Recover(f.World)
		resume(target...)
		deliverAgain(f, late)
		requireOneOwner(f, 1)
	})
}

func TestALateParcelMakesNoSecondOwnerInARestore(t *testing.T) {
	lateParcelScenario(t, func(f *Fleet) {
		b := new(Backup)
		f.Await("it is backed up", func() bool { return f.Leader() != nil && b.Cut(f.Leader()) == nil })
		late := loseSource(f, func() {})
		plan, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		deaf := f.Groups[1].Catch(func(p Packet) bool { _, is := p.Body.(*message.Prepare); return is })
		_, _ = f.Restore(b, plan, func(rescue.Stage) bool { return plan.HasEmptied(f.look()) })
		deliverAgain(f, late)
		deaf.Lift()
		census := f.awaitCensus()
		f.Require("the hash slot is the target's alone", census.Check() == nil && census.Map.Owner(ue.First) == 1)
	})
}

func TestNoPieceIsSentUntilEveryRecordOfTheTargetAwaitsIt(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		notes := f.Groups[1].CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && e.Witness == 1 })
		sent, m := false, f.Sign(1, ue)
		f.catch = func(b *courier.Batch) bool { sent = sent || len(b.Pieces) > 0; return false }
		instruct(f, m)
		f.Throughout(second, "no piece is sent", func() bool { return !sent })
		notes.Lift()
		f.Finish(m)
		kept()
	})
}
