//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestAGroupThatIsBeingRestoredTakesNoParcelOnceItsLoadingHasBegun(t *testing.T) {
	restoreScenario(t, func(w *World) {
		_, r := backedUp(w)
		r.load()
		move := &keyspace.Move{FirstGroups: 2, Source: 1, HashSlots: []keyspace.Range{{First: keyspace.HashSlots - 1, Last: keyspace.HashSlots - 1, Epoch: 1}}}
		var refusal *voter.Refusal
		leader, answered := w.Leader(), false
		request := courier.Request(session.StageOp(move, []byte("shipment"), 0, 2, [][]byte{nil}), func(_ courier.Receipt, refused *voter.Refusal) {
			refusal, answered = refused, true
		})
		leader.input(func(now time.Duration) { leader.voter.Submit(now, request) })
		w.Await("it answers", func() bool { return answered })
		w.Require("it is closed to the parcel", refusal != nil && refusal.Kind == voter.Down)
		r.finish()
	})
}
