//go:build full

package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
)

func TestAFounderThatReachesNoWitnessIsNotChosenForEver(t *testing.T) {
	for _, cut := range []int{1, 4} {
		variant(t, fmt.Sprint(cut, " slots with equal logs"), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			kept := save(w, "saved")
			w.Run(30 * second)
			era := w.Roster().Era
			restartAll(five)
			cutFromWitnesses(w, five[:cut]...)
			w.Require("an era begins", w.Within(10*patience, func() bool { return w.Roster().Era != era }))
			seated(w, five...)
			kept()
		})
	}
	variant(t, "the only slot with the best log", func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept, leader := save(w, "saved"), w.Leader()
		kill(slices.DeleteFunc(w.Processes(), func(p *Process) bool { return p == leader })...)
		ask(w, leader, create(w, "unsaved"))
		restartAll(five)
		cutFromWitnesses(w, five[leader.Slot])
		seated(w, five...)
		kept()
	})
}

// seventhFounder loses the orders of seven roll calls, so that the timeouts grow long, and returns the last one's founder.
func seventhFounder(w *World, five []*Process) *Process {
	w.Run(30 * second)
	onlyCoordinator(w, 4) // so that the founder is told by a message
	told := w.Catch(is[message.BeginEra])
	defer told.Lift()
	restartAll(five)
	terms := map[uint64]*Process{}
	w.Require("seven founders are chosen", w.Within(time.Hour, func() bool {
		for _, p := range told.Caught {
			terms[p.Body.(*message.BeginEra).Term] = p.To
		}
		told.Caught = nil
		return len(terms) == 7
	}))
	return terms[slices.Max(slices.Collect(maps.Keys(terms)))]
}

func TestNobodyWaitsLongForAFounderThatStaysDead(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept := save(w, "saved")
		founder := seventhFounder(w, five)
		founder.Kill()
		promptly(w, "there is a leader", someoneLeads(w))
		kept()
		founder.Restart()
	})
}

func TestNobodyWaitsLongForAFounderWhoseHostGoesDark(t *testing.T) {
	scenario(t, func(w *World) {
		founder := seventhFounder(w, atRestWithWitnesses(w, 2))
		founder.Vanish()
		w.Require("there is a leader within a minute", w.Within(time.Minute, someoneLeads(w)))
		founder.Restart()
	})
}

// No knock reaches anybody, and every founding takes longer than the first timeouts.
func TestASlowFounderThatSeemsDarkIsGivenLongerInTheEnd(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		w.Run(30 * second)
		onlyCoordinator(w, 4)
		w.dropsKnocks = true
		slow := w.Catch(func(p Packet) bool {
			if is[message.BeginEra](p) {
				w.After(20*second, p.deliver)
			}
			return is[message.BeginEra](p)
		})
		defer slow.Lift()
		restartAll(five)
		w.Require("there is a leader", w.Within(10*time.Minute, someoneLeads(w)))
	})
}

func TestAManualFleetsPlanWaitsForNobodyOnceAllHaveAnswered(t *testing.T) {
	scenario(t, func(w *World) {
		a, _ := manualOutage(w)
		late := w.Catch(func(p Packet) bool {
			if is[message.Answer](p) {
				w.After(12*second, p.deliver)
			}
			return is[message.Answer](p)
		})
		w.Run(120 * second)
		late.Lift()
		w.Run(15 * second)
		planned := false
		w.Survey(a, func(p orders.Plan) { planned = len(p.Absent()) == 0 })
		w.Require("the plan comes soon", w.Within(3*second, func() bool { return planned }))
		recoverGroup(w, a)
	})
}

// strand has a group drop its record at the second witness, which returns only after the first has failed.
func strand(w *World) (five []*Process, kept func()) {
	five = atRestWithWitnesses(w, 2)
	w.Witnesses[1].Down = true
	w.Await("its record is dropped", func() bool { return len(w.Roster().Records) == 1 })
	kept = save(w, "saved")
	w.Witnesses[0].Down, w.Witnesses[1].Down = true, false
	w.Run(60 * second)
	w.Require("the group has a leader", w.Leader() != nil)
	return five, kept
}

func TestOpenBugAWitnessThatReturnsDoesNotStandInForTheOther(t *testing.T) {
	showsOpenBug(t, "a group waits though all its voters and one witness run", func(w *World) bool {
		five, kept := strand(w)
		waits := !w.Within(patience, func() bool { return slices.ContainsFunc(five, (*Process).Ready) })
		w.Witnesses[0].Down = false
		w.Await("all serve", allServe(five))
		kept()
		return waits
	})
}

func TestAGroupWhoseLeaderWaitsForALostWitnessCanBeRecovered(t *testing.T) {
	scenario(t, func(w *World) {
		five, kept := strand(w)
		recoverGroup(w, five[0])
		w.Await("all serve", allServe(five))
		kept()
	})
}

func TestAStrandedGroupsPlanHoldsWhileTheOperatorReadsIt(t *testing.T) {
	scenario(t, func(w *World) {
		five, kept := strand(w)
		shown := plan(w, five[0])
		w.Run(120 * second)
		w.Require("the plan is the same", plan(w, five[0]).ID == shown.ID)
		w.Require("the order is taken", w.Confirm(orders.Recover, five[0], shown) == nil)
		w.Await("all serve", allServe(five))
		kept()
	})
}

func TestALateRecoverStopsNoGroupWhoseWitnessHasReturned(t *testing.T) {
	scenario(t, func(w *World) {
		five, kept := strand(w)
		var plan *orders.Plan
		w.Survey(five[0], func(p orders.Plan) { plan = &p })
		w.Await("there is a plan", func() bool { return plan != nil })
		order, err := plan.Order(orders.Recover, w.operatorsClock())
		w.Require("it can be ordered", err == nil)
		w.Witnesses[0].Down = false
		w.Await("all serve", allServe(five))
		w.Run(5 * second)
		before := w.Roster().Seats
		w.Require("the order is taken", w.Confirm(order.Kind, five[0], *plan) == nil)
		w.Run(20 * second)
		for slot, seat := range w.Roster().Seats.All() {
			w.Require("no voter has stopped", seat.Voter == before[slot].Voter && five[slot].Seated())
		}
		kept()
	})
}

func TestALeaderLogsWhatAStalledRoundWaitsFor(t *testing.T) {
	t.Parallel()
	for awaited, stall := range map[string]func(*World){
		"a receipt":                func(w *World) { setStuck(w.Witnesses, true) },
		"three voters to store it": func(w *World) { each(w.Processes(), func(p *Process) { p.StallDisk(3 * second) }) },
	} {
		var trace strings.Builder
		_, err := Play(Options{Seed: 1, Trace: &trace}, func(w *World) {
			atRestWithWitnesses(w, 2)
			w.Require("nothing has stalled yet", !strings.Contains(trace.String(), "a round is stalled"))
			leader := w.Leader()
			stall(w)
			ask(w, leader, create(w, "stalled"))
			w.Require("it waits for "+awaited, strings.Contains(trace.String(), fmt.Sprintf("waits_for=%q", awaited)))
		})
		require.NoError(t, err)
	}
}
