//go:build full

package sim

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"example.com/muster/internal/store/witness"
)

// usesWitnesses returns a condition: that the group uses a record at each of these witnesses, and lists no other.
func usesWitnesses(w *World, numbers ...int) func() bool {
	return func() bool {
		return slices.EqualFunc(w.Roster().Records, numbers, func(r witness.Ref, n int) bool { return r.Witness == n && w.Roster().Uses(r) })
	}
}

// holdList keeps a witness from hearing that the list has so many records.
func holdList(w *World, x, length int) *QueryTrap {
	return w.CatchQueries(func(e Exchange) bool { return isRequest(witness.Note)(e) && e.Witness == x && len(e.List) == length })
}

func TestARecordIsReplacedWhileTheGroupServes(t *testing.T) {
	for name, trouble := range map[string]func(*World, *Witness){
		"its witness is lost":    func(_ *World, x *Witness) { x.LoseRecords() },
		"a dead founder took it": takeAndDie,
		"its witness is silent": func(w *World, x *Witness) {
			x.Down = true
			w.Throughout(25*second, "the record stays for a while", usesWitnesses(w, 0, 1))
			w.Await("it is dropped", usesWitnesses(w, 1))
			x.Down = false
		},
	} {
		variant(t, name, func(w *World) {
			five := atRestWithWitnesses(w, 2)
			x, old, era := w.Witnesses[0], w.Roster().Records[0].ID, w.Roster().Era
			stop := failNoCall(w, five[0], 100*ms)
			trouble(w, x)
			w.Await("a new record is in use", func() bool { return usesWitnesses(w, 0, 1)() && !w.Roster().Records.Has(old) })
			stop()
			w.Require("the era has gone on, and the old record is gone", w.Roster().Era == era && len(x.Records()) == 1)
			w.Witnesses[1].Down = true
			kept := save(w, "on the new record alone")
			w.Witnesses[1].Down = false
			restartAll(five)
			kept()
		})
	}
}

func TestTheListFollowsTheSettings(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		w.AddWitnesses(3)
		stop := failNoCall(w, a, 100*ms)
		for _, w.Configured = range [][]int{{0, 1}, {2, 3}, {3}, {0}} {
			w.Await("the list has followed", usesWitnesses(w, w.Configured...))
		}
		stop()
	})
}

func TestADroppedRecordsReceiptsCountForNothing(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 2)[0]
		appends := w.Catch(isAppend)
		w.Configured = []int{1}
		answered := begin(w, a, create(w, "after the drop"))
		w.Witnesses[1].Down = true
		w.Run(40 * ms)
		w.Require("the old record has the drop and the write", len(w.Witnesses[0].Records()[0].Tail) >= 2)
		appends.Lift()
		appends.Release(w.processes...)
		w.Await("it is dropped", usesWitnesses(w, 1))
		w.Throughout(second, "the write waits", func() bool { return !answered() })
		w.Witnesses[1].Down = false
		w.Await("the record that stays releases it", answered)
	})
}

func TestANewRecordCountsOnlyOnceTheOtherListsIt(t *testing.T) {
	scenario(t, func(w *World) {
		a := atRestWithWitnesses(w, 1)[0]
		w.AddWitnesses(1)
		joins := holdList(w, 0, 2)
		w.Configured = []int{0, 1}
		w.AwaitNext("records: one has joined")
		answered := begin(w, a, create(w, "k"))
		w.Throughout(2*second, "a founder would need only the first record, so the write waits", func() bool { return !answered() })
		joins.Lift()
		joins.Release()
		w.Await("it is answered", answered)
		w.Await("both are in use", usesWitnesses(w, 0, 1))
	})
}

func TestADroppedRecordIsDeletedOnlyOnceTheOtherNoLongerListsIt(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept, drops := save(w, "k"), holdList(w, 1, 1)
		takeAndDie(w, w.Witnesses[0])
		w.Await("it is dropped", usesWitnesses(w, 1))
		w.CatchQueries(isRequest(witness.Create))
		w.Run(2 * second)
		restartAll(five)
		drops.Lift()
		kept()
	})
}

func TestAGroupRestartsUnaidedAtAnyStepOfAChangeOfTheList(t *testing.T) {
	for _, step := range []string{"one is dropped", "delete sent", "create sent", "one has joined", "one is put to use"} {
		for name, count := range map[string]int{"the leader": 1, "all five": 5} {
			variant(t, step+", "+name, func(w *World) {
				five := atRestWithWitnesses(w, 2)
				kept, before := save(w, "k"), w.Count("records: "+step)
				takeAndDie(w, w.Witnesses[0])
				w.Await(step, func() bool { return w.Count("records: "+step) > before })
				w.Run(w.rng.upTo(3 * ms))
				restartAll(five[:count])
				kept()
				w.Await("both witnesses are in use", usesWitnesses(w, 0, 1))
			})
		}
	}
}

// No further reply would tell its members, since they send nothing to a record that has refused them.
func TestAnEraStopsIfADropLeavesOnlyARecordThatHasBeenTaken(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept, era := save(w, "k"), w.Roster().Era
		w.Run(3 * second)
		appends := w.Catch(isAppend)
		w.Configured = []int{0}
		w.Run(second)
		takeAndDie(w, w.Witnesses[0])
		for _, p := range five {
			w.Require("each is refused by that record, and ready on the other", p.Ready())
		}
		appends.Lift()
		appends.Release(five...)
		w.Await("the other is dropped", usesWitnesses(w, 0))
		w.Await("a roll call begins another era", func() bool { return w.Roster().Era != era })
		kept()
	})
}

// A shrink closed that record, and the group has since been formed again on empty disks, with a new pass.
func TestAClosedRecordKeepsNoGroupFromAWitness(t *testing.T) {
	scenario(t, func(w *World) {
		atRestWithWitnesses(w, 1)
		x, id := w.AddWitnesses(1)[1], witness.ID{1}
		for _, op := range []witness.Op{witness.Create, witness.Note, witness.Close} {
			q := witness.Request{Op: op, ID: id, Version: 2, Pass: witness.Pass{9}, List: witness.List{{Witness: 1, ID: id}}}
			q.Base.Founding.Era, q.Ticket = 1, x.Leader().voter.Sessions().Records().Apply(&witness.Request{Op: witness.Read}).Ticket
			q.Proof = ed25519.Sign(operatorKey, q.SignedText())
			w.Require("the witness takes the "+op.String(), x.tellWithoutPass(q) == witness.OK)
		}
		w.Configured = []int{0, 1}
		w.Await("it has two records", func() bool { return len(w.Roster().Records) == 2 && w.Roster().Joining == witness.ID{} })
	})
}

func TestASoundRecordStaysUntilItsSuccessorsWitnessAnswers(t *testing.T) {
	scenario(t, func(w *World) {
		atRestWithWitnesses(w, 2)
		w.Configured = []int{2, 3}
		w.Throughout(10*second, "it keeps both records", usesWitnesses(w, 0, 1))
		w.AddWitnesses(2)
		w.Await("the list has followed", usesWitnesses(w, 2, 3))
	})
}
