package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/orders"
)

func TestAVoterThatIsSlowToReadItsLogHearsAFormerWitness(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		five := atRestWithWitnesses(w, 2)
		w.Configured = []int{0}
		five[0].Dir.Slow(Slowness{Log: 14 * second})
		restartAll(five)
		silentTo := func(p *Process) []int {
			var made *orders.Plan
			for began := w.now; made == nil; w.Run(30 * second) {
				w.Require("there is a plan", w.now < began+10*time.Minute)
				w.Survey(p, func(plan orders.Plan) { made = &plan })
			}
			return made.Records.Silent
		}
		w.Require("another voter's plan is right", len(silentTo(five[1])) == 0)
		w.Require("so is its own", len(silentTo(five[0])) == 0)
	})
}
