//go:build full

package sim

import (
	"testing"
	"time"
)

// leadsForAMinute reports whether, within some time, a leader lasts that long.
func leadsForAMinute(w *World, within time.Duration) bool {
	leader, since := w.Leader(), w.now
	return w.Within(within, func() bool {
		if now := w.Leader(); now == nil || now != leader {
			leader, since = now, w.now
		}
		return w.now >= since+time.Minute
	})
}

// The second process makes the third voter sync on its loop, where it is silent for longer than a leader or a survey waits.
// Seed 960001914 of TestRandomSearches met this.
func TestOpenBugASecondProcessOnTheSlowDiskOfAThirdVoterEndsEveryLeader(t *testing.T) {
	showsOpenBug(t, "no leader lasts for a minute", func(w *World) bool {
		a, b, c, d, e := serving(w)
		kept := save(w, "saved")
		w.Idle(100 * time.Hour)
		b.Dir.Swap(e.Dir)
		a.Dir.Slow(Slowness{Sync: 1500 * ms})
		twin := a.Twin(a.Dir)
		restart(&a, &b, &c, &d, &e)
		lasted := leadsForAMinute(w, 10*time.Minute)

		if twin.Seated() {
			twin = a
		}
		twin.Kill()
		w.Require("one lasts without the second process", leadsForAMinute(w, 10*time.Minute))
		kept()
		return !lasted
	})
}
