package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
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
