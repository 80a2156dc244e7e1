package sim

import (
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
)

// The claimant's empty disk would be rebuilt once the incumbent had been silent for three seconds. Just before then, it is superseded.
func TestARefusalEndsTheClaimThatItsProcessMadeEarlier(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, _, e := serving(w)
		old := e.Dir.Copy()
		restart(&e)
		seated(w, e)
		e.Pause()
		claimant := e.Twin(w.NewDirectory())
		w.Run(w.Timing.SilentForRebuild - 700*ms)
		claimant.Dir.Overwrite(old)
		refused(w, claimant, evidence.SupersededStorage)
		w.Throughout(5*second, "it stays refused", claimant.Is(voter.Refused))
		claimant.Kill()
		e.Resume()
	})
}
