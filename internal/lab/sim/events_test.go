//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/tier"
	"example.com/muster/internal/store/session"
)

func playWithEvents(t *testing.T, count uint64, script func(*World)) {
	if tier.Quick() {
		count = 3
	}
	printIfVerbose(play(t, count, func(w *World) {
		w.clients.lives.wanted = true
		script(w)
	}))
}

func TestRandomWithEvents(t *testing.T) { playWithEvents(t, 30, Random) }

func TestRandomMovesWithEvents(t *testing.T) { playWithEvents(t, 20, RandomMoves) }

func TestAnIdleLeaderFiresTimersOnTime(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		w.clients.leader, _, _, _, _ = w.Form()
		w.Do(session.Op{Kind: session.Subscribe, Flags: session.Selective, Key: auditor, Delta: int64(session.Fired)})
		unread := func() uint64 {
			cursor, end, _ := w.Leader().voter.Sessions().Unacknowledged(auditor, session.Selective)
			return end - cursor
		}
		for fired, absolute := range []bool{false, true} {
			wait := 20*second + w.rng.upTo(10*second)
			timer, due := session.Schedule{Due: wait, Absolute: absolute}, w.now+wait
			if absolute {
				timer.Due = time.Duration(epoch.Add(due).UnixNano())
			}
			w.Do(session.Op{Kind: session.Create, Key: w.newID(), Labels: session.Labels{}.Append(timer.Label(auditor))})
			w.Await("the timer has fired", func() bool { return unread() > uint64(fired) })
			w.Require("it was neither early nor late", due <= w.now && w.now < due+100*ms)
		}
	})
}

func TestALossyRecoverTellsConsumersThatTheyHaveMissedEvents(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(DataGroup)
		w.clients.lives.wanted = true
		a, _ := manualOutage(w)
		recoverLossily(w, a)
		w.Await("the consumer is told", func() bool { return w.Count(missedEvents) > 0 })
		w.Require("the store has noted the loss", w.Leader().voter.Sessions().RestoreNumber() != 0)
		news := w.Leader().Status().Unrepaired
		news[0].Repaired = true
		w.Do(*session.RecoveriesOp(news))
	})
}
