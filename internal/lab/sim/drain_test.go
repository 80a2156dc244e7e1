//go:build full

package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiring(t *testing.T) {
	drainWhileExpiring(t, func(_ *Fleet, key string, after time.Duration) session.Op { return expiring(key, after) })
}

func TestAGroupGivesAwayItsLastHashSlotsThoughSessionsKeepExpiringAtDates(t *testing.T) {
	drainWhileExpiring(t, func(f *Fleet, key string, after time.Duration) session.Op {
		op := expiring(key, time.Hour)
		end := session.Schedule{Absolute: true, Expires: true, Due: time.Duration(f.operatorsClock().UnixNano()) + after}
		op.Kind, op.Labels = session.Create, op.Labels.Append(end.Label([]byte("end")))
		return op
	})
}

func drainWhileExpiring(t *testing.T, expiring func(f *Fleet, key string, after time.Duration) session.Op) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		const sessions = 100
		for i := range sessions {
			f.Do(expiring(f, fmt.Sprint("ue", i), 5*second+time.Duration(i)*400*ms))
		}
		f.Run(6 * second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		for orders := 0; instruct(f, m) == keyspace.Draining; orders++ {
			f.Require("a consumer that keeps up is not waited for again and again", orders < 5)
			f.drainEvents()
			f.Run(second)
		}
		f.Finish(m)
		f.hints = f.Owners
		f.Run(60 * second)
		f.drainEvents()
		f.Require("every session has its event", len(f.clients.feed.events) == sessions)
	})
}

func TestAMoveThatWaitsForAnAbsentConsumerDelaysNoExpiry(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		f.Do(expiring("unread", ms))
		f.Do(expiring("ue", 3*second))
		f.Run(second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		for range 12 {
			f.Require("it waits", instruct(f, m) == keyspace.Draining)
			f.Run(200 * ms)
		}
		f.Require("the session has expired", f.Do(get("ue")).Status == session.NotFound)
		f.drainEvents()
		f.Finish(m)
	})
}

func TestARecoverLeavesNoEventOutOfReach(t *testing.T) {
	fleetScenario(t, 1, func(f *Fleet) {
		f.subscribe()
		f.Do(expiring("ue", ms))
		f.Run(3 * second)
		m := f.Sign(1, keyspace.Range{Last: keyspace.HashSlots - 1})
		f.Require("it waits", instruct(f, m) == keyspace.Draining)
		withEvent := f.BackUp()
		f.Disaster(f.World, f.BackUp())
		f.Require("it still waits", instruct(f, m) == keyspace.Draining)
		f.drainEvents()
		f.Require("the event has been read", len(f.clients.feed.events) == 1)
		f.Finish(m)
		f.Disaster(f.World, withEvent)
		first, end := leaderOf(f, 0).voter.Sessions().Events()
		f.Require("an emptied group owes none", first == end)
	})
}

// Nobody can touch a session then, and no consumer can acknowledge an event or be kept active.
func TestNoSessionRunsOutOfTimeWhileWritesAreRefusedForWantOfReceipts(t *testing.T) {
	scenario(t, func(w *World) {
		servingWithWitnesses(w)
		op := create(w, "kept")
		op.TTL = time.Minute
		w.Do(op)
		setDown(w.Witnesses, true)
		w.Run(5 * time.Minute)
		setDown(w.Witnesses, false)
		w.Await("writes go on", func() bool { return w.Leader() != nil && w.Leader().Is(voter.Serving)() })
		w.Require("the session is there", w.Do(get("kept")).Status == session.OK)
		w.Run(time.Minute)
		w.Require("it expires afterwards", w.Do(get("kept")).Status == session.NotFound)
	})
}
