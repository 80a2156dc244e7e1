package sim

import "testing"

// The guard of evictions would otherwise count on a follower whose disk would hold up every write.
func TestAFollowerWithASlowDiskIsReadyButNotUpToDate(t *testing.T) {
	t.Parallel()
	play(t, 3, func(w *World) {
		serving(w)
		slow, sound := w.Processes()[3], w.Processes()[4]
		if slow == w.Leader() {
			slow = w.Processes()[2]
		}
		w.Require("both are up to date", slow.UpToDate() && sound.UpToDate())
		slow.Dir.Slow(Slowness{Sync: 4 * second})
		save(w, "first")
		save(w, "behind the first")
		w.Require("it is not up to date", !slow.UpToDate())
		w.Require("it is ready, and the other is up to date", slow.Ready() && sound.UpToDate())
		slow.Dir.Slow(Slowness{})
		w.Await("it is up to date again", slow.UpToDate)
	})
}
