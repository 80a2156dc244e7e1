package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/timers"
)

// The setting changes with a restart, and each voter then replays a log that was written under the other.
func TestAnIDKeepsTheWindowOfTheLeaderThatTookIt(t *testing.T) {
	scenario(t, func(w *World) {
		w.IDWindow = 10 * time.Minute
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		first := create(w, "session")
		created := w.Do(first)
		w.Do(session.Op{Kind: session.Delete, Key: first.Key, Fence: created.Fence})
		w.IDWindow = 30 * second
		for _, p := range []*Process{a, b, c, d, e} {
			p.IDWindow = w.IDWindow
		}
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		w.Run(5 * time.Minute)
		w.Require("it is answered as before", w.Do(first).Version == created.Version)
		w.Require("it had no other effect", w.Do(get("session")).Status == session.NotFound)
	})
}

// A repeat that begins as the window ends may be on its way for a whole attempt's lifetime.
func TestARepeatThatBeginsInsideTheWindowAndArrivesAfterItTakesNoEffect(t *testing.T) {
	for _, window := range []time.Duration{30 * second, session.DefaultIDWindow} {
		t.Run(window.String(), func(t *testing.T) {
			play(t, 3, func(w *World) {
				w.IDWindow = window
				w.Form()
				write := session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte("v"), ID: w.newID()}
				first := ask(w, w.Leader(), write)
				w.Run(window + window*5/6)
				w.Require("it gets the first reply", ask(w, w.Leader(), write).Version == first.Version)
			})
		})
	}
}

func TestAForgottenIDStaysTooLateThroughARollCallAndAnyLeadersClock(t *testing.T) {
	play(t, 3, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Idle(time.Hour)
		write := session.Op{Kind: session.Increment, Key: []byte("n"), Delta: 1, ID: w.newID()}
		w.Do(write)
		w.Run(5 * time.Minute)
		w.Require("the repeat is too late", w.Do(write).Status == session.TooLate)
		restart(&a, &b, &c, &d, &e)
		for _, p := range w.Processes() {
			p.clock.wall -= time.Hour
		}
		w.Require("it still is", w.Do(write).Status == session.TooLate)
		write.ID = w.newID()
		w.Require("a new write is applied", w.Do(write).N == 2)
	})
}

// suspectingSlowly forms a group with the longest timeouts that can be set, and the shortest window.
func suspectingSlowly(w *World) (a, b, c, d, e *Process) {
	w.Timing, w.IDWindow = timers.Suspecting(2*second), 30*second
	a, b, c, d, e = w.Form()
	w.Run(3 * second)
	return a, b, c, d, e
}

func TestNoTimeoutLetsAStallOfTheGroupUseUpTheWindow(t *testing.T) {
	play(t, 3, func(w *World) {
		a, b, c, d, e := suspectingSlowly(w)
		write := session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte("v"), ID: w.newID()}
		first := ask(w, w.Leader(), write)
		w.Run(29 * second)
		leader := w.Leader()
		pause(a, b, c, d, e)
		var repeat *Reply
		w.Send(leader, &write, 5*time.Minute, func(r Reply) { repeat = &r })
		w.Run(40 * second)
		resume(a, b, c, d, e)
		w.Await("the repeat is answered", func() bool { return repeat != nil })
		w.Require("it has no second effect", repeat.Refusal != nil || repeat.Version == first.Version)
	})
}

// An idle leader's heartbeats are then further apart than the longest stall that counts.
func TestLogTimeKeepsPaceUnderTheLongestTimeouts(t *testing.T) {
	play(t, 3, func(w *World) {
		suspectingSlowly(w)
		w.Run(time.Minute)
		ask(w, w.Leader(), session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte("v"), TTL: 100 * second})
		w.Run(101 * second)
		w.Require("the key has expired", ask(w, w.Leader(), get("k")).Status == session.NotFound)
	})
}
