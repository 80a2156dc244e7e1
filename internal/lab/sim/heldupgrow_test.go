package sim

import (
	"testing"

	"example.com/muster/internal/operate/moves"
)

// Neither a form nor a move sets a bar, and a shrink gives none to a group that is empty already.
func TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenRetiredWithNoBar(t *testing.T) {
	trialScenario(t, func(w *World) {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		save(f.World, "ue")
		planned := moves.Step{Group: 1, Found: f.awaitCensus().HoldingsFor(1, nil)} // as before the form
		move(f, "ue")
		move(f, "ue")
		f.Resize(1).Succeed()
		f.Require("it was retired with no bar", f.awaitCensus().Groups[1].Set.RetiredBy == planned.Found.Bar)
		for range 3 {
			f.Run(3 * second)
			f.Groups[1].found(planned)
		}
		f.Run(3 * second)
		f.Require("it stays retired", f.awaitCensus().Groups[1].Closed)
		f.Resize(2).Succeed()
	})
}
