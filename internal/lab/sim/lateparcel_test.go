package sim

import (
	"testing"

	"example.com/muster/internal/serve/courier"
)

// loseSource catches the batch that would complete a move of "ue". Group 0 then loses its disks and both records, and is recovered.
func loseSource(f *Fleet, afterDisks, afterRecords func()) (late *courier.Batch) {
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
	afterRecords()
	f.Recover(f.World)
	f.Run(second)
	return late
}

func TestALostSourcesLateParcelMakesNoSecondOwner(t *testing.T) {
	t.Parallel()
	for name, owner := range map[string]int{"the target awaits it": 1, "the target has been recovered too": 0} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				f := NewFleet(w, 1, 2)
				f.BatchBytes = courier.DefaultBatchBytes
				f.FormAll()
				late := loseSource(f, func() {
					if owner == 0 {
						f.Disaster(f.Groups[1], noDisks)
						f.Run(3 * second)
					}
				}, func() {})
				answered := false
				for tries := 0; !answered; tries++ { // it may reach a follower
					f.Require("the target answers", tries < 20)
					f.Deliver(late, func(_ courier.Receipt, err error) { answered = err == nil })
					f.Run(second)
				}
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

func TestOpenBugALateParcelMakesASecondOwnerIfTheRecoverCouldNotAskItsTarget(t *testing.T) {
	showsOpenBug(t, "both groups answer for the session", func(w *World) bool {
		f := NewFleet(w, 1, 2)
		f.BatchBytes = courier.DefaultBatchBytes
		f.FormAll()
		target := f.Groups[1].Processes()
		late := loseSource(f, func() {}, func() { pause(target...) })
		resume(target...)
		f.Excuse()
		for range 5 {
			f.Run(second)
			f.Deliver(late, func(courier.Receipt, error) {})
		}
		return answerOf(f, 0, get("ue")).Refusal == nil && answerOf(f, 1, get("ue")).Refusal == nil
	})
}
