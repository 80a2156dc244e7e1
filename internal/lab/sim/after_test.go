package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

// Each increment names the one before, and is sent at a time of its own while the leader fails. As in the proxy,
// one that came early is made anew in its turn. Every attempt also comes again at the end.
func TestLinkedWritesKeepTheirOrderThroughFailovers(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		w.clients.leader, _, _, _, _ = w.Form()
		key, count := []byte("linked"), int64(0)
		increment := func() session.Op { return session.Op{Kind: session.Increment, Key: key, Delta: 1, ID: w.newID()} }
		for range 4 {
			ops, replies, open := make([]session.Op, 12), make([]Reply, 12), 12
			for i := range ops {
				ops[i] = increment()
				if i > 0 {
					ops[i].SetAfter(key, ops[i-1].ID)
				}
				w.After(time.Duration(i)*ms+w.rng.upTo(2*ms), func() {
					w.sendUntilAnswered(&ops[i], false, func(reply Reply) { replies[i], open = reply, open-1 })
				})
			}
			w.Run(w.rng.upTo(15 * ms))
			failed := []*Process{w.Leader()}
			kill(failed...)
			w.Await("every write is answered", func() bool { return open == 0 })
			for _, reply := range replies {
				if reply.Status == session.Early {
					reply = w.do(increment())
				}
				count++
				w.Require("each takes effect in its turn", reply.N == count)
			}
			for i, op := range ops {
				again := w.Do(op)
				w.Require("a late attempt has the first outcome", again.Status == replies[i].Status && again.N == replies[i].N)
			}
			restartAll(failed)
			w.Await("the voter is back", failed[0].Ready)
		}
	})
}
