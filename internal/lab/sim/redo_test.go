package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// planBothSidesOfAMove puts two groups back to before "ue" moved, and plans one recovery for both.
func planBothSidesOfAMove(f *Fleet) *rescue.Plan {
	before := [][roster.Slots]*Directory{f.Groups[0].BackUp(), f.Groups[1].BackUp()}
	moveTo(f, 1)
	f.Run(5 * second)
	for group, w := range f.Groups {
		f.Destroy(w, before[group])
	}
	var e rescue.Evidence
	for _, w := range f.Groups {
		staysLatched(w)
		alone := awaitRecoveryPlan(w)
		e.Found, e.Census, e.Fleet = append(e.Found, alone.Found...), alone.Census, alone.Fleet
	}
	return rescue.NewPlan(f.operator(), e, false)
}

func TestARecoveryOfBothGroupsMakesTheirMoveAgain(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		plan := planBothSidesOfAMove(f)
		first, last := plan.Stages()
		f.Require("the target is last", len(first) == 1 && last[0].Group.Number == 1)
		for _, part := range append(first, last...) {
			w := f.Groups[part.Group.Number]
			era := w.Roster().Era
			f.accepts(part)
			w.recovering = plan.Begin(part)
			w.recover(w.recovering, w.processes[0], part.Finding, w.now+askPatience)
			w.Await("it is founded", func() bool { return w.Roster().Era != era })
			if !part.AwaitsParcel {
				f.Await("the records show the freeze", func() bool { return plan.CheckFrozen(f.awaitCensus()) == nil && w.look().IsNoted() })
			}
		}
		servedBy(f, 1)
		kept()
	})
}

func TestNoTargetGivesUpAHashSlotThatItsSourceHasNotFrozenAgain(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		plan := planBothSidesOfAMove(f)
		f.Recover(f.Groups[0])
		f.Require("the plan has lapsed", plan.CheckFrozen(f.awaitCensus()) != nil)
		f.Recover(f.Groups[1])
		servedBy(f, 1)
	})
}

func TestOpenBugRecoveriesOneByOneSetAMovesOnlySessionsAside(t *testing.T) {
	showsOpenBug(t, "a session that the source's five disks had is gone", func(w *World) bool {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		f.StartLoad(time.Hour)
		save(f.World, "ue")
		f.Run(second)
		planBothSidesOfAMove(f)
		f.Recover(f.Groups[0])
		f.Recover(f.Groups[1])
		return answerOf(f, 1, get("ue")).Status == session.NotFound
	})
}
