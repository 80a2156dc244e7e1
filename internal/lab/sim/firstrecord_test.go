//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

func TestARecoverThatOnlyItsNewRecordsRememberKeepsItsHorizon(t *testing.T) {
	restoreScenario(t, func(w *World) {
		five, _ := backedUp(w)
		disks, lost := backUpAll(five), create(w, "lost")
		w.Run(second)
		lost.ID = []byte(writeid.Dated(epoch.Add(w.now), "lost"))
		w.Require("the write is saved", w.Do(lost).Status == session.OK)
		goBackTo(w, five, disks, true)
		w.Excuse()
		created := w.CatchQueries(func(e Exchange) bool { return e.Reply != nil && e.Reply.Op == witness.Create })
		w.Order(orders.Recover, five[0])
		w.Await("the witnesses have the new era", func() bool { return len(created.Caught) >= len(w.Witnesses) })
		created.Lift()
		restartAll(five)
		allLatched(w, five)
		recoverExcused(w, five)
		w.Require("the repeat is refused", w.Do(lost).Status == session.TooLate)
	})
}
