//go:build full

package sim

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// recoverFromThree has an operator restart a witness whose first two slots are empty.
func recoverFromThree(x *Witness, five []*Process, third *Directory) {
	x.Excuse()
	kill(five...)
	for _, p := range five[:2] {
		p.RestartOn(x.NewDirectory())
	}
	five[2] = five[2].RestartOn(third)
	restartAll(five[3:])
	latched(x.World, five[2], "are empty or damaged")
	recoverGroup(x.World, five[2])
}

// At both levels two slots miss a write, two lose their disks, and the fifth is restored.
func TestRecordsFromThreeDisksRestartNoGroup(t *testing.T) {
	for count := 1; count <= 2; count++ {
		variant(t, fmt.Sprint(count, " witnesses"), func(w *World) {
			five := atRestWithWitnesses(w, count)
			kill(five[3:]...)
			var voters [][]*Process
			for _, x := range w.Witnesses {
				voters = append(voters, x.Processes())
				kill(x.Processes()[3:]...)
			}
			kept := save(w, "earlier")
			var thirds []*Directory
			for _, of := range voters {
				thirds = append(thirds, backUpAll(of)[2])
			}
			backups := backUpAll(five)
			save(w, "saved")
			kill(five...)
			for i, x := range w.Witnesses {
				recoverFromThree(x, voters[i], thirds[i])
			}
			five[2] = five[2].RestartOn(backups[2])
			restartAll(five[3:])
			latched(w, five[2], "its record is in doubt")
			noRollCall(w, 10*second)
			restartAllOn(five[:2], backups)
			recoverGroup(w, five[2])
			kept()
		})
	}
}

func TestARecordInDoubtGivesNoReceiptAndIsReplaced(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		x, other := w.Witnesses[0], w.Witnesses[1]
		kept := save(w, "saved")
		other.Down = true
		recoverFromThree(x, x.Processes(), x.Processes()[2].Dir)
		w.Run(10 * second)
		w.Require("no read is answered", w.Leader() == nil || ask(w, w.Leader(), get("saved")).Refusal != nil)
		other.Down = false
		w.Await("it is replaced", func() bool {
			records := x.Records()
			return len(records) == 1 && records[0].Noted && !records[0].IsInDoubt()
		})
		w.Require("a read is answered", w.Do(get("saved")).Status == session.OK)
		restartAll(five)
		seated(w, five...)
		kept()
	})
}

func TestARecoveryFencesTheSoundRecordBesideOneInDoubt(t *testing.T) {
	for doubted := range 2 {
		variant(t, fmt.Sprint("at witness ", doubted), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			x, sound := w.Witnesses[doubted], w.Witnesses[1-doubted]
			kill(five...)
			w.Run(2 * second)
			before := sound.Records()[0]
			w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Delete }) // so that only a Take can fence it
			recoverFromThree(x, x.Processes(), x.Processes()[2].Dir)
			restartAll(five)
			latched(w, five[0], "its record is in doubt")
			w.Await("an era is founded", func() bool {
				w.Order(orders.Recover, five[0])
				return w.Within(second, func() bool { return w.Roster().Era != before.Owner.Era })
			})
			isUnfenced := func(r witness.Record) bool { return r.Owner.Era != w.Roster().Era }
			w.Require("it has taken the record that could give receipts", len(sound.Records()) == 1 && !slices.ContainsFunc(sound.Records(), isUnfenced))
		})
	}
}

// Nobody is named as dead, since both witnesses answer the recover.
func TestARecoverFencesThePartnerOfARecordInDoubt(t *testing.T) {
	for doubted := range 2 {
		variant(t, fmt.Sprint("witness ", doubted), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			east, west := slices.Clone(five[:3]), slices.Clone(five[3:])
			x, sound := w.Witnesses[doubted], w.Witnesses[1-doubted]
			cutFromWitnesses(w, five...)
			w.Isolate(east...)
			recoverFromThree(x, x.Processes(), x.Processes()[2].Dir)
			west = append(west, east[2].Twin(w.NewDirectory()))
			w.Heal()
			w.Isolate(east...)
			w.Run(10 * second)
			cutFromWitnesses(w, east...)
			w.Run(10 * second)
			recoverGroup(w, west[0])
			sound.DeafTo = func(p *Process) bool { return !slices.Contains(east, p) }
			neverReady(w, east)
			joinSites(w)
			w.Await("the west serves", allServe(west))
		})
	}
}

func TestARecordInDoubtThatIsBehindADroppedOneStopsNoRecover(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		x := w.Witnesses[1]
		keepers := x.Processes()
		kill(keepers[3:]...)
		third := keepers[2].Dir.Copy()
		kept := savePastTails(w, "saved")
		w.Configured = []int{1}
		w.Await("the other record is dropped", usesWitnesses(w, 1))
		w.Run(3 * second)
		kill(five...)
		recoverFromThree(x, keepers, third)
		restartAll(five)
		latched(w, five[0], "its record is in doubt")
		recoverGroup(w, five[0])
		kept()
	})
}

// The disks go back to before two writes. The later record has passed both, and only the other has the first in its tail.
func TestARecoverTakesTheTailOfTheRecordThatItDoesNotGoOnFrom(t *testing.T) {
	for doubted := range 2 {
		variant(t, fmt.Sprint("at witness ", doubted), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			x, behind, ahead := w.Witnesses[doubted], w.Witnesses[0], w.Witnesses[1]
			backups := backUpAll(five)
			ahead.DeafTo = func(*Process) bool { return true }
			kept := save(w, "in the tail")
			ahead.DeafTo, behind.DeafTo = nil, ahead.DeafTo
			savePastTails(w, "lost")
			w.Run(2 * second)
			kill(five...)
			behind.DeafTo = nil
			w.Run(2 * second)
			recoverFromThree(x, x.Processes(), x.Processes()[2].Dir)
			w.expectLoss()
			restartAllOn(five, backups)
			latched(w, five[0], "its record is in doubt")
			recoverGroup(w, five[0])
			kept()
		})
	}
}
