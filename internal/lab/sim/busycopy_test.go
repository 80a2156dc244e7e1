package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
)

// A refusal leaves the status alone if another process has changed the seals since the claim. That must not go on for ever.
func TestACopyIsRefusedForGoodThoughOtherProcessesKeepStartingInItsDirectory(t *testing.T) {
	for name, rebuilds := range map[string]bool{"by default": false, "where superseded storage is rebuilt": true} {
		variant(t, name, func(w *World) {
			w.RebuildSuperseded = rebuilds
			_, b, _, _, _ := serving(w)
			clone := b.Twin(b.Dir.Copy())
			for range 50 {
				other := b.Twin(clone.Dir)
				w.Run(100 * ms)
				other.Kill()
			}
			w.Require("it is refused for good", clone.saysRefusedForGood())
			b.Kill()
			w.Run(20 * second)
			w.Require("it stays refused once the voter has died", clone.Is(voter.Refused)())
		})
	}
}
