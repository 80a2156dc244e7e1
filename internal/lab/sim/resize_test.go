//go:build full

package sim

import (
	"errors"
	"testing"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// In these scenarios operators who share nothing move hash slots and resize the fleet.

// holdAt kills a command once it has planned some steps, and returns a function that takes those after all.
func holdAt(c *Command, chosen func(moves.Step) bool) (takeAll func()) {
	var held []func()
	c.Hold = func(s moves.Step, take func()) bool {
		if chosen(s) {
			held, c.Ended = append(held, take), true
		}
		return chosen(s)
	}
	c.Succeed()
	c.fleet.Require("the command has come that far", len(held) > 0)
	return func() {
		for _, take := range held {
			take()
		}
		c.fleet.Run(second)
	}
}

func isClose(s moves.Step) bool { return s.Close != nil }

func TestTwoOperatorsMoveToOneGroup(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		one, other := f.Sign(2, ue), f.Sign(2, keyspace.Range{})
		f.Finish(one)
		f.Finish(other)
		f.Require("the second's deed lacks the first's hash slot", len(leaderOf(f, 2).voter.Sessions().Ownership().Deed.HashSlots) == 1)
		f.Move(0).Succeed()
		f.Require("the new one has both", len(leaderOf(f, 2).voter.Sessions().Ownership().Deed.HashSlots) == 2)
	})
}

func TestACommandThatAnotherOperatorHasOvertakenGivesUp(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, kept func()) {
		loser, planned, waits := f.Move(1, ue), false, true
		loser.Hold = func(moves.Step, func()) bool { planned = true; return waits }
		f.Await("it has made its plan", func() bool { return planned })
		overtaken := f.signFor(f.Owners, 1, []keyspace.Range{ue})
		moveTo(f, 2)
		waits = false
		f.Require("it gives up", errors.Is(loser.Wait(), moves.ErrOvertaken))
		f.Disaster(f.World, noDisks)
		f.Require("even a recovered source refuses its order", instruct(f, overtaken) == keyspace.Conflicting)
		servedBy(f, 2)
		kept()
	})
}

func TestAFleetShrinksAndGrowsAgainOnAnyDisks(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"its last", "older", "empty"} {
		t.Run(disks, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				w := f.Groups[1]
				replay := recordBatches(f, func() { moveTo(f, 1) })
				older := w.BackUp()
				f.Resize(1).Succeed()
				f.Await("the retired group stops", func() bool { return w.Leader() == nil })
				f.Do(session.Op{Kind: session.Delete, Key: []byte("ue"), Fence: f.Do(get("ue")).Fence})
				f.Destroy(w, map[string][roster.DataSlots]*Directory{"its last": w.BackUp(), "older": older}[disks])

				holdAt(f.Resize(2), func(s moves.Step) bool { return s.Transfer != nil })
				replay()
				servedBy(f, 0)
				f.Resize(2).Succeed()
				f.Move(1, ue).Succeed()
				f.Require("the deleted session has not come back", answerOf(f, 1, get("ue")).Status == session.NotFound)
			})
		})
	}
}

func TestAGroupCanBeRetiredMoreOftenThanAWitnessKeepsRecords(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		for range witness.MaxRecords + 1 {
			f.Resize(1).Succeed()
			f.Resize(2).Succeed()
		}
		kept()
	})
}

func TestARetiredGroupDoesNotRestartByItself(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		w := f.Groups[1]
		moveTo(f, 1)
		five := w.Processes()
		older := backUpAll(five)
		f.Witnesses[1].Down = true // so its record stays open, and fits those disks
		f.Resize(1).Succeed()
		f.Witnesses[1].mend()
		restartAllOn(five, older)
		staysLatched(w)
		census := f.awaitCensus()
		f.Require("it counts as retired", census.Groups[1].Closed && census.Check() == nil)
		kept()
	})
}

func TestALateOrderFreezesNothingForAGroupThatIsBeingRetired(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		before, late := f.BackUp(), f.signFor(f.Owners, 1, []keyspace.Range{ue})
		closeRecords := holdAt(f.Resize(1), isClose)
		f.Require("it is barred", instruct(f, late) == keyspace.Barred)
		closeRecords()
		f.Disaster(f.World, before)
		f.Require("and still is after a recover", instruct(f, late) == keyspace.Barred)
		kept()
	})
}

func TestAShrinkThatAnotherOperatorHasUndoneClosesNothing(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		closeRecords := holdAt(f.Resize(1), isClose)
		isBarred := func() bool { return f.tables[0][0].Records[0].Holdings.Bar.Bars(1) }
		undoing, reaches := f.Resize(2), false
		undoing.Hold = func(s moves.Step, _ func()) bool { return s.Group == 1 && !reaches || s.Transfer != nil }
		f.Throughout(10*second, "the bar stands until the group that was to go has the new one", isBarred)
		reaches = true
		f.Await("it is lifted", func() bool { return !isBarred() })
		undoing.Ended = true
		closeRecords()
		f.Require("its records are open", f.awaitCensus().Groups[1].Exists())
		f.Move(1, ue).Succeed()
		kept()
	})
}

func TestAShrinkWaitsForAParcelThatIsOnItsWayToTheGroupThatGoes(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		thaw := freeze(f, "ue")
		f.Run(second)
		shrink := f.Resize(1)
		f.Throughout(10*second, "it waits", func() bool { return !shrink.Ended })
		thaw()
		shrink.Succeed()
		kept()
	})
}

func TestAnEmptyGroupCanBeRetiredWhileItIsDown(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		f.Destroy(f.Groups[1], noDisks)
		f.Resize(1).Succeed()
		f.Require("a move to it is refused", f.Move(1, ue).Wait() != nil)
		kept()
	})
}

// Seed 1176 of TestRandomMoves met this.
func TestARetiredGroupIsFoundedAgainThoughItsDisksAreOfTwoHistories(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		w := f.Groups[1]
		f.Resize(1).Succeed()
		disks := w.BackUp()
		f.Destroy(w, noDisks)
		f.Resize(2).Succeed()
		f.Resize(1).Succeed()
		later := w.BackUp()
		disks[0], disks[1], disks[2] = later[0], later[1], nil
		f.Destroy(w, disks)
		f.Resize(2).Succeed()
		kept()
	})
}

func TestALateOrderLiftsNoLaterBar(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		holdAt(f.Resize(1), isClose)
		lift := holdAt(f.Resize(2), func(s moves.Step) bool { return s.Amend != nil && s.Group == 0 })
		f.Resize(1).Succeed()
		for range 5 { // some go to followers
			lift()
		}
		f.Require("a move is barred", instruct(f, f.signFor(f.Owners, 1, []keyspace.Range{ue})) == keyspace.Barred)
	})
}
