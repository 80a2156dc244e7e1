package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// These scenarios are of roll calls that must wait for the slots' own voters.

func TestCopiesDoNotDisplaceHealthyVotersWhenTheWitnessesElect(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.FencedRollCall = true
		five := atRestWithWitnesses(w, 2)
		copies := copiesApart(w, five[:3]...)
		w.Rejecting = false
		for range 8 {
			w.Run(2*second + w.rng.upTo(2*second))
			for _, x := range w.Witnesses {
				x.Leader().Restart()
			}
			w.Throughout(3*second, "no copy is seated", func() bool { return !copies[0].Seated() })
		}
	})
}

// A survey seldom falls between an election and the next receipt, unless the notes are late. The records then stay level with the copies, too.
func TestCopiesDoNotDisplaceVotersThatAwaitAReceiptFromNewLeaders(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.FencedRollCall, w.Timing.Pause = true, timers.Default().Pause
		five := atRestWithWitnesses(w, 2)
		w.CatchQueries(isRequest(witness.Note))
		copies := copiesApart(w, five[:3]...)
		w.Rejecting = false
		for _, x := range w.Witnesses {
			x.Leader().Restart()
		}
		w.Throughout(30*second, "no copy is seated", func() bool { return !copies[0].Seated() })
	})
}

func TestARollCallGivesAVoterTimeBeforeItSeatsAnEmptyProcess(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		stray := e.Twin(w.NewDirectory())
		w.Run(5 * second)
		w.Require("the stray process waits", stray.Is(voter.Waiting)())
		e.Kill()
		restart(&a, &b, &c, &d)
		w.Run(2 * second)
		seated(w, a, b, c, d, e.Restart())
		stray.Kill()
	})
}
