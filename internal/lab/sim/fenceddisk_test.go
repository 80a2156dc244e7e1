package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
)

// The successor era has kept the absent slot's seal, which this disk does not have. The slot has no other process.
func TestOpenBugADiskThatOnlyAFencedEraHasSealedNeedsReplace(t *testing.T) {
	for name, seal := range map[string]func(w *World, originals []*Process){
		"seated empty": func(w *World, originals []*Process) {
			originals[4] = originals[4].RestartOn(w.NewDirectory())
			cutFromWitnesses(w, originals...)
			w.Await("the fenced era seats it", func() bool { return originals[4].Status().Role == voter.Follower })
		},
		"resealed twice": func(w *World, originals []*Process) {
			for range 2 {
				clone := originals[4].Twin(originals[4].Dir.Copy())
				cutFromWitnesses(w, append(originals[:5:5], clone)...)
				w.Run(3 * second)
				clone.Kill()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			showsOpenBug(t, "a slot's only disk is refused", func(w *World) bool {
				originals, _ := fencedByCopies(w)
				seal(w, originals)
				w.Run(second)
				kill(originals[:3]...)
				w.Rejecting = false
				w.Heal()
				cutFromWitnesses(w)
				p := originals[4]
				isRefused := w.Within(patience, p.Is(voter.Refused)) && !w.Within(20*second, p.Seated)
				if isRefused {
					w.Replace(p)
				}
				seated(w, p)
				return isRefused
			})
		})
	}
}
