//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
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

// The witness's majority is only cut off. The two voters in the east restart it beside three stand-ins.
func TestAWitnessThatWasGivenUpWithItsZoneGivesWayUnlessANewEraHasUsedIt(t *testing.T) {
	for name, isUsed := range map[string]bool{"it gives way": false, "both zones have gone on": true} {
		t.Run(name, func(t *testing.T) {
			play(t, scriptSeeds(), func(w *World) {
				kill(atRestWithWitnesses(w, 1)...)
				x := w.Witnesses[0]
				x.Excuse()
				west, east := bySlot(x.World)[:3], bySlot(x.World)[3:]
				for _, p := range west {
					east = append(east, p.Twin(x.NewDirectory()))
				}
				x.Isolate(east...)
				x.Rejecting = false
				latched(x.World, east[0], "could still be a quorum")
				if isUsed {
					x.awaitCall("a new era takes a record", x.take)
				}
				order, err := plan(x.World, east[0]).Order(orders.Recover, x.operatorsClock())
				x.Require("there is an order", err == nil)
				anotherGroups := w.Roster().Era + 1e6 // from an operator whose clock was ahead
				order.Lossy, order.EndsErasUpTo = true, []uint64{w.Roster().Era, anotherGroups}
				x.give(east[0], order)
				seated(x.World, east...)
				x.Heal()
				if isUsed {
					latched(x.World, east[0], "went on serving")
					return
				}
				for _, p := range west {
					x.Await("the west is refused", p.Is(voter.Refused))
				}
				x.Require("the east serves on", !slices.ContainsFunc(east, func(p *Process) bool { return !p.Ready() }))
			})
		})
	}
}
