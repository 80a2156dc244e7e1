package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
)

// Two slots are between voters, so the group needs the third, and only a refused copy answers for that one.
// A voter that is stalled looks like one that has died, so the others must latch. They must also stop doing so.
func TestALatchEndsByItselfWhenAStalledVoterRunsAgainBesideItsCopy(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, _, _, d, e := serving(w)
		twin := a.Twin(a.Dir.Copy())
		w.Await("the copy is refused", twin.Is(voter.Refused))
		kept := save(w, "session")
		a.Suspend()
		restart(&d, &e)
		w.Await("a newcomer latches", e.Is(voter.RecoveryRequired))
		a.Resume()
		promptly(w, "there is a leader", someoneLeads(w))
		seated(w, d)
		seated(w, e)
		kept()
		w.Require("the copy is still refused", w.Within(5*second, twin.Is(voter.Refused)))
	})
}
