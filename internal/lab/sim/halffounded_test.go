//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/witness"
)

// interruptGrow brings back group 1, which has been retired. That group loses power when its founder has made one of its two records.
func interruptGrow(f *Fleet) *Command {
	w := f.Groups[1]
	creates := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Create && e.Witness == 1 })
	grow := f.Resize(2)
	f.Await("one record is made", func() bool {
		return slices.ContainsFunc(f.tables[0][1].Records, func(r witness.Record) bool { return !r.Closed() })
	})
	restartAll(w.Processes())
	creates.Lift()
	return grow
}

func TestAGrowOnOldDisksGoesOnIfItsFounderDiesBetweenItsRecords(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.StartLoad(300 * ms)
		kept := save(f.World, "ue")
		f.Resize(1).Succeed()
		interruptGrow(f).Succeed()
		f.Require("the group has hash slots", len(f.awaitCensus().Map.RangesOf(1)) > 0)
		f.Require("and two records", len(f.Groups[1].Roster().Records) == 2)
		kept()
	})
}

// retireAndForget retires group 1, and leaves witness 1 as if it had never had a record of that.
func retireAndForget(f *Fleet) {
	f.Resize(1).Succeed()
	r, deleted := f.awaitCensus().Groups[1].Readings[1].Records[0], false
	q := witness.Request{Op: witness.Delete, Group: 1, ID: r.ID, Base: r.End()}
	f.tellWitness(evidence.Step{Witness: 1, Request: q}, func(reply witness.Reply) { deleted = reply.Status == witness.OK })
	f.Await("the closed record is deleted", func() bool { return deleted })
}

func TestAGrowGoesOnIfItsFounderDiesBeforeItsRecordAtANewWitness(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		retireAndForget(f)
		interruptGrow(f).Succeed()
		f.Require("the group has hash slots", len(f.awaitCensus().Map.RangesOf(1)) > 0)
		kept()
	})
}

func TestAGrowGoesOnBesideARecordThatHadMissedTheShrink(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		moveTo(f, 1)
		f.Witnesses[1].Down = true
		f.Await("both drop a record", func() bool { return len(f.Groups[0].Roster().Records)+len(f.Groups[1].Roster().Records) == 2 })
		f.Resize(1).Succeed()
		f.Await("the retired group stops", func() bool { return f.Groups[1].Leader() == nil })
		f.Witnesses[1].mend()
		f.Await("the other has two records again", usesWitnesses(f.World, 0, 1))
		f.Witnesses[0].LoseRecords()
		f.Resize(2).Succeed()
		kept()
	})
}

func TestAHeldUpGrowDoesNotFoundAGroupThatHasBeenFilledAndHasLostARecord(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		w, planned := f.Groups[1], moves.Step{Group: 1, Found: f.awaitCensus().HoldingsFor(1, nil)}
		empty := w.BackUp()
		moveTo(f, 1)
		f.Destroy(w, empty)
		f.Witnesses[0].LoseRecords()
		for range 3 {
			f.Run(3 * second)
			w.found(planned)
		}
		f.Throughout(3*second, "it waits for a recover", func() bool { return w.Leader() == nil })
	})
}

func TestRecoverLetsAGrowGoOnWhoseFounderDiedBetweenItsRecords(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.StartLoad(300 * ms)
		w, kept := f.Groups[1], save(f.World, "ue")
		retireAndForget(f)
		interruptGrow(f).Ended = true
		latched(w, w.processes[0], "witness 1 has lost its record")
		kept()
		f.Recover(w)
		f.Require("the plan lists no hash slot as lost", len(f.listed) == 0)
		f.Resize(2).Succeed()
		f.Require("the group has hash slots", len(f.awaitCensus().Map.RangesOf(1)) > 0)
		f.Await("it has two records", func() bool { return len(w.Roster().Records) == 2 })
		kept()
	})
}

func TestAFoundingThatWasPlannedBeforeAGrowAndAShrinkRevivesNoParcel(t *testing.T) {
	fleetScenario(t, 2, func(f *Fleet) {
		f.StartLoad(300 * ms)
		f.Resize(1).Succeed()
		var found func()
		paused := f.Resize(2)
		paused.Hold = func(s moves.Step, take func()) bool {
			if s.Found != nil {
				found = take
			}
			return s.Found != nil
		}
		f.Await("a founding is planned", func() bool { return found != nil })
		paused.Ended = true

		var late []*courier.Batch
		f.catch = func(b *courier.Batch) bool { late = append(late, b); return false }
		f.Resize(2).Succeed()
		f.catch = nil
		f.Resize(1).Succeed()
		for range 3 {
			f.Run(3 * second)
			found()
		}
		f.Run(3 * second)
		for _, b := range late {
			f.Deliver(b, func(courier.Receipt, error) {})
			f.Run(50 * ms)
		}
		f.Run(2 * second)
		f.Require("each hash slot has one owner", len(late) > 0 && f.awaitCensus().Check() == nil)
	})
}

func TestAGrowFollowsAShrinkThatStoppedWhileItsGroupReplacedAClosedRecord(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		emptied, shrink := f.Groups[1], f.Resize(1)
		shrink.Hold = func(s moves.Step, _ func()) bool {
			shrink.Ended = shrink.Ended || s.Close != nil
			return shrink.Ended
		}
		f.Await("the records are to be closed", func() bool { return shrink.Ended })
		closeAt := func(x int) {
			r, done := f.awaitCensus().Groups[1].Readings[x].Records[0], false
			emptied.closeRecord(evidence.Step{Witness: x, Request: witness.Request{Op: witness.Close, Group: 1, ID: r.ID, Version: r.Version}}, func() { done = true })
			f.Await("the witness answers", func() bool { return done })
		}
		f.Run(3 * second)
		joins := emptied.CatchQueries(func(e Exchange) bool {
			return e.Op == witness.Note && e.Witness == 0 && f.Count("records: one is dropped") > 0 && len(e.List) == 2
		})
		closeAt(1)
		f.Await("a new record has joined", func() bool { return len(joins.Caught) > 0 })
		closeAt(0)
		joins.Lift()
		f.Resize(2).Succeed()
		kept()
	})
}
