package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestTheClientsAreStillJudgedAfterALossyRecover(t *testing.T) {
	scenario(t, func(w *World) {
		servingWithWitnesses(w)
		five := w.Processes()
		backups := backUpAll(five)
		w.Run(10 * second)
		restartAllOn(five, backups)
		allLatched(w, five)
		recoverGroup(w, five[0])
		recovered := w.now
		w.Run(30 * second)

		lost, caught := 0, 0
		for _, calls := range w.clients.calls {
			kept := slices.DeleteFunc(w.referee.keptCalls(calls), func(c *Call) bool { return !c.Answered })
			lost += len(calls) - len(w.referee.keptCalls(calls))
			isLateRead := func(c *Call) bool { return c.began > recovered && c.Op.Kind == session.Get && c.Status == session.OK }
			if i := slices.IndexFunc(kept, isLateRead); i >= 0 && linearizable(kept) {
				kept[i] = new(*kept[i])
				kept[i].Value = "never written"
				w.Require("a wrong read is caught", !linearizable(kept))
				caught++
			}
		}
		w.Require("calls were lost, and later ones are judged", lost > 0 && caught > 0 && !w.clients.excused)
	})
}

// A create is saved, but its reply is lost. Only a read tells its fence, and a recover then gives up what that read reflected.
func TestAFenceHoldsThatOnlyAGivenUpReadHasTold(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(DataGroup)
		w.clients.leader, _, _, _, _ = w.Form()
		five, created := w.Processes(), &Call{Op: w.nextWrite(0), began: w.now}
		w.clients.calls[0] = append(w.clients.calls[0], created)
		w.Do(created.Op)
		w.Run(second)
		backups := backUpAll(five)
		for range 5 { // more than a record's tail keeps
			w.AwaitWrite()
			w.Run(second)
		}
		w.readBack(0)
		restartAllOn(five, backups)
		allLatched(w, five)
		recoverGroup(w, five[0])

		id := w.newID()
		update := &Call{Op: session.Op{Kind: session.Update, Key: keyName(0), ID: id, Value: id, Fence: w.clients.latest[0].Fence}, began: w.now}
		w.clients.calls[0] = append(w.clients.calls[0], update)
		w.answer(0, update, new(w.do(update.Op)))
		w.Require("the fence holds", update.Status == session.OK)
		w.checkHistory()
	})
}

func TestAFleetsClientsAreStillJudgedAfterADisaster(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 2, 2)
		f.FormAll()
		f.StartLoad(100 * ms)
		victim := f.Groups[f.Owners.OwnerOfKey(keyName(0))]
		backups := victim.BackUp()
		f.Run(5 * second)
		f.Disaster(victim, backups)
		f.Run(3 * second)
		f.Settle()
		calls := f.clients.calls[0]
		f.Require("calls were lost, and the rest are judged", len(victim.referee.keptCalls(calls)) < len(calls) && f.judges(keyName(0)))
	})
}
