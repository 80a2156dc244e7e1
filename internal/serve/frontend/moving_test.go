package frontend

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestAnAcknowledgementDoesNotOvertakeAWriteThatMeetsAMove(t *testing.T) {
	const frozen, served = "{b}", "{a}"
	for key, want := range map[string]string{frozen: "-TRYAGAIN", served: "+OK"} {
		s, b := newService(1, Config{})
		w := dial(s)
		w.send(slices.Concat(frame("EXPIRED.SUBSCRIBE", served, "billing"), frame("PSETEX", served, "1", "v")))
		w.serve(b)
		w.read()
		b.store.Advance(time.Second)
		var freeze session.Batch
		freeze.Add(session.MoveOp(session.Freeze, &keyspace.Move{
			FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots/2 - 1, Group: 1, Epoch: 1}},
		}))
		b.store.Apply(freeze.Writes())

		w.send(slices.Concat(frame("SET", key, "bill"), frame("EXPIRED.ACK", served, "billing", "1")))
		w.serve(b)
		s.AnswerMoveWaits(b.Now()+maxMoveWait, 0)
		w.send(nil)
		w.serve(b)
		got := show(w.read())
		if first, end := b.store.Events(); len(got) != 2 || !strings.HasPrefix(got[1], want) || (first < end) != (key == frozen) {
			t.Errorf("a write to %s and an acknowledgement get %q, and leave %d events", key, got, end-first)
		}
	}
}
