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
	acknowledge := frame("EXPIRED.ACK", "{a}", "billing", "1")
	expectToWaitForAWrite(t, "+OK", acknowledge)
	expectToWaitForAWrite(t, "[+OK]", frame("MULTI"), acknowledge, frame("EXEC"))
}

func expectToWaitForAWrite(t *testing.T, success string, commands ...[]byte) {
	const frozen, served = "{b}", "{a}"
	for key, want := range map[string]string{frozen: "-TRYAGAIN", served: success} {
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

		w.send(slices.Concat(frame("SET", key, "bill"), slices.Concat(commands...)))
		w.serve(b)
		s.answerWaits(b.Now() + maxMoveWait)
		w.send(nil)
		w.serve(b)
		got := show(w.read())
		if first, end := b.store.Events(); len(got) != 1+len(commands) || !strings.HasPrefix(got[len(commands)], want) || (first < end) != (key == frozen) {
			t.Errorf("a write to %s and an acknowledgement get %q, and leave %d events", key, got, end-first)
		}
	}
}
