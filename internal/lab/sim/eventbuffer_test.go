package sim

import (
	"testing"

	"example.com/muster/internal/store/session"
)

// missedOf writes so many events of 100 KiB for a new consumer, and returns how many it has missed.
func missedOf(w *World, consumer string, events int) int64 {
	op := session.Op{Kind: session.Subscribe, Flags: session.Selective | session.WithValue, Fence: session.AnyAnchor, Key: []byte(consumer), Delta: int64(session.AllEvents)}
	w.Do(op)
	for range events {
		w.Do(session.Op{Kind: session.Set, Key: []byte("k"), Value: make([]byte, 100<<10), ID: w.newID()})
	}
	op.Kind, op.Flags = session.Expired, session.Selective
	return w.Do(op).N
}

// The referee compares the replicas.
func TestEventsAreDroppedByTheBufferOfTheLeaderThatLoggedThem(t *testing.T) {
	play(t, 2, func(w *World) {
		w.EventBufferMiB = 1
		a, b, c, d, e := w.Form() // with no load, whose calls and expiries would be events too
		w.clients.leader = a
		w.Run(second)
		w.Require("the buffer holds ten", missedOf(w, "first", 40) == 30)
		for i, p := range []*Process{a, b, c, d, e} {
			p.EventBufferMiB = 2 + i
		}
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		w.Require("its replay has dropped the same", missedOf(w, "first", 0) == 30)
		w.Require("a larger one drops fewer", missedOf(w, "first", 80) == int64(120-w.Leader().EventBufferMiB*1024/100))
	})
}
