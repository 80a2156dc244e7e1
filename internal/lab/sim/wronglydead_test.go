package sim

import (
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
)

func TestAPlanWithoutAWitnessNamesTheVotersThatCouldServeOnItsReceipts(t *testing.T) {
	for name, isFenced := range map[string]bool{"auto": false, "fenced": true} {
		variant(t, name, func(w *World) {
			w.FencedRollCall = isFenced
			five := atRestWithWitnesses(w, 2)
			w.Witnesses[1].Down = true
			copies := five[:0:0]
			for _, p := range five {
				copies = append(copies, p.Twin(p.Dir.Copy()))
			}
			w.Isolate(copies...)
			w.Run(3 * second)

			var names rescue.Dead
			w.Survey(copies[0], func(survey orders.Plan) {
				w.planRecovery(w.finding(copies[0], survey), func(plan *rescue.Plan) { names = plan.MustBeDead() })
			})
			w.Await("there is a plan", func() bool { return names != nil })
			w.Require("it needs both named, and not"+names.Flag(), names.Flag() == " --dead g0,w1")
			kill(copies...)
		})
	}
}

func TestAWitnessThatServesLatchesWhenItMeetsARecoveredCopyOfItself(t *testing.T) {
	trialScenario(t, func(w *World) {
		atRestWithWitnesses(w, 1)
		x := w.Witnesses[0].World
		x.Excuse()
		originals := x.Processes()
		copies := copiesApart(x, originals...)
		x.Rejecting = false
		latched(x, copies[0], "could still be a quorum")
		recoverGroup(x, copies[0])
		x.Heal()
		latched(x, originals[0], "went on serving")
		latched(x, copies[0], "went on serving")
	})
}
