package sim

import (
	"testing"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
)

func TestALossyRecoverClosesAliasesUntilTheirRepair(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(DataGroup)
		a, _ := manualOutage(w)
		recoverLossily(w, a)
		resolve := session.Op{Kind: session.Resolve, Key: []byte("address")}
		w.Require("a look-up must wait", w.Do(resolve).Status == session.AliasesClosed)
		w.Require("other writes go on", w.Do(create(w, "session")).Status == session.OK)
		news := w.Leader().Status().Unrepaired
		w.Require("it awaits the repair of this founding", len(news) == 1 && news[0].Group == w.group && news[0].Era == w.Roster().Era)
		news[0].Repaired = true
		w.Do(*session.RecoveriesOp(news))
		w.Require("a look-up is answered", w.Do(resolve).Status == session.NotFound)
	})
}

func recoverLossily(w *World, a *Process) {
	era := w.Roster().Era
	w.Await("recover begins an era", func() bool {
		if order, err := plan(w, a).Order(orders.Recover, epoch.Add(w.now)); err == nil {
			order.Lossy = true
			w.give(a, order)
		}
		return w.Within(3*second, func() bool { return w.Roster().Era != era })
	})
	seated(w, w.Processes()...)
	w.Await("there is a leader", func() bool { return w.Leader() != nil })
}
