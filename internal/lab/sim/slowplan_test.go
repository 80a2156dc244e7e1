package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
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

// Up to sixteen commands share a survey. If each then read the chosen log, that process could not promise for ten minutes.
func TestRepeatsOfARecoverDoNotQueueUpAtASlowDisk(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		backups := backUpAll(five)
		w.Run(10 * second)
		w.Idle(100 * time.Hour)
		restartAllOn(five, backups)
		allLatched(w, five)
		for _, p := range five {
			p.Dir.Slow(Slowness{Log: 18 * second})
		}
		for era, began := w.Roster().Era, w.now; w.Roster().Era == era; w.Run(1500 * ms) {
			w.Require("the recover begins an era", w.now < began+8*time.Minute)
			w.Order(orders.Recover, five[0])
		}
	})
}

// The slot's last figure was that of its voter's quick disk. Seed 930004926 of TestRandomInTwoSites met this.
func TestARecoverWaitsForARefusedCopyOnASlowDisk(t *testing.T) {
	for _, reading := range []time.Duration{17 * second, 70 * second} {
		variant(t, reading.String(), func(w *World) {
			w.Be(LoneWitness)
			a, b, c, d, e := idling(w)
			twin := d.Twin(supersede(w, &d))
			refused(w, twin, evidence.SupersededStorage)
			twin.Dir.Slow(Slowness{Log: reading})
			kill(b, c, d, e)
			restart(&b, &c, &d, &e)
			w.Catch(func(p Packet) bool { return is[message.Prepare](p) && p.Body.(*message.Prepare).Order == nil })
			w.Run(5 * second)
			d.Kill()
			w.Excuse()
			called := a.voter.Counters().RollCalls
			for era, began := w.Roster().Era, w.now; w.Roster().Era == era; w.Run(1500 * ms) {
				w.Require("the recover begins an era", w.now < began+20*reading)
				w.Order(orders.Recover, a)
			}
			w.Require("its first roll call succeeds", a.voter.Counters().RollCalls == called+1)
		})
	}
}
