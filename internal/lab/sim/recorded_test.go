package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// These are about an operator's form, recover and restore in a group that has witnesses.

func loseAllDisks(w *World, five []*Process) {
	for i, p := range five {
		five[i] = p.RestartOn(w.NewDirectory())
	}
}

func noFounding(w *World, d time.Duration) {
	before := w.Count("roll call: era founded")
	w.Throughout(d, "no era is founded", func() bool { return w.Count("roll call: era founded") == before })
}

func TestFormIsRefusedIfTheWitnessesRememberTheGroup(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		loseAllDisks(w, five)
		w.Witnesses[0].LoseRecords() // one witness's word is enough
		latched(w, five[0], "has lost its record")
		shown := plan(w, five[0])
		w.Require("the plan makes no order", w.Confirm(orders.Form, five[0], shown) != nil)
		shown.Formed = false
		w.Require("one is signed all the same", w.Confirm(orders.Form, five[0], shown) == nil)
		noFounding(w, 10*second)
	})
}

func TestFormWaitsForEveryWitness(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		loseAllDisks(w, five)
		w.Witnesses[1].Down = true
		w.Witnesses[0].LoseRecords()
		w.Await("it seems unformed", five[0].Is(voter.Unformed))
		w.Survey(five[0], func(shown orders.Plan) {
			w.Require("the plan makes no order", w.Confirm(orders.Form, five[0], shown) != nil)
			shown.Records = nil
			w.Require("one is signed all the same", w.Confirm(orders.Form, five[0], shown) == nil)
		})
		w.AwaitNext("roll call: log reported")
		noFounding(w, 10*second)
	})
}

// The first form has founded its era on other disks, whose notes are held up.
func TestAFormFencesAndClearsWhatAnUnfinishedOneHasLeft(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		notes := w.CatchQueries(isRequest(witness.Note))
		w.Form()
		first := w.Processes()
		w.Witnesses[0].LoseRecords()
		pause(first...)
		w.Isolate(first...)
		notes.Lift()
		five := w.Boot()
		w.Await("the second form succeeds", func() bool {
			w.Order(orders.Form, five[0])
			return w.Within(2*second, allServe(five[:]))
		})
		for _, x := range w.Witnesses {
			records := x.Records()
			w.Require("each witness has only the new record", len(records) == 1 && records[0].Owner.Era == five[0].Status().Era)
		}
		resume(first...)
		notes.Release()
		w.Require("the first era is not ready", !first[0].Ready())
		kill(first...)
		w.StartLoad(400 * ms)
	})
}

// The second form has read that the record has had no note, and its next request is held up.
func TestAFormLeavesARecordThatGetsItsFirstNoteMeanwhile(t *testing.T) {
	scenario(t, func(w *World) {
		w.AddWitnesses(2)
		notes := w.CatchQueries(isRequest(witness.Note))
		w.Form()
		first := w.Processes()
		w.Witnesses[0].LoseRecords()
		w.Isolate(first...)
		five := w.Boot()
		changes := w.CatchQueries(func(e Exchange) bool { return e.Op != witness.Read && slices.Contains(five[:], e.From) })
		w.Await("the second form has read the records", func() bool {
			w.Order(orders.Form, five[0])
			return w.Within(2*second, func() bool { return len(changes.Caught) > 1 })
		})
		notes.Lift()
		notes.Release()
		w.Await("the first saves a write", func() bool {
			leader := leaderAmong(first...)
			return leader != nil && ask(w, leader, create(w, "saved")).Refusal == nil
		})
		changes.Lift()
		changes.Release()
		noFounding(w, 10*second)
		w.Require("the write is kept", leaderAmong(first...) != nil && hasKey(w, first, "saved"))
		kill(five[:]...)
		w.StartLoad(400 * ms)
	})
}

func TestRecoverFencesVotersThatWereWronglyNamedAsDead(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		a, b, c := five[0], five[1], five[2]
		copies := []*Process{a.Twin(a.Dir.Copy()), b.Twin(b.Dir.Copy()), c.Twin(c.Dir.Copy())}
		w.Isolate(a, b, c)
		latched(w, copies[0], "could still be a quorum")
		recoverGroup(w, copies[0])
		w.Require("the old leader saves nothing", ask(w, a, create(w, "older era")).Refusal != nil && !a.Ready())
		seated(w, copies...)
		w.Await("the old voters stop, though they hear nobody else", func() bool { return !a.voter.IsMember() && !b.Ready() })
	})
}

func TestARecoverThatPromisedNoLossFailsIfAWriteFollowsItsPlan(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		pause(five...)
		copies := copiesApart(w, five...)
		w.Rejecting = false
		w.Run(2 * second)
		shown := plan(w, copies[0])
		resume(five...)
		w.Run(3 * second)
		w.Require("the plan loses nothing", strings.HasPrefix(shown.Risk, "nothing"))
		saveAmong(w, five, "saved")
		w.Run(second)
		w.Require("it can be signed", w.Confirm(orders.Recover, copies[0], shown) == nil)
		noFounding(w, 10*second)
		w.Require("the write is kept", hasKey(w, five, "saved"))
		next := plan(w, copies[0])
		w.Require("the next plan lists the loss", next.ID != shown.ID && strings.Contains(next.Risk, "still answering"))
		kill(copies...)
	})
}

func TestRecoverOfARollbackListsWhatTheRecordsHave(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		backups := backUpAll(five)
		save(w, "lost")
		w.Run(3 * second)
		restartAllOn(five, backups)
		latched(w, five[0], "the witnesses have recorded")
		end := w.Witnesses[0].Records()[0].End()
		w.Require("the plan names the records' last entry", strings.Contains(plan(w, five[0]).Risk, end.String()))
		recoverGroup(w, five[0])
		seated(w, five...)
		w.Require("the write is gone", !hasKey(w, five, "lost"))
		restartAll(five)
		seated(w, five...)
	})
}

// Four disks are of a fenced era that went on committing, and one is right.
func TestRecoverPrefersTheLogThatFits(t *testing.T) {
	scenario(t, func(w *World) {
		five, copies := fencedByCopies(w)
		raiseTerms(w, five, copies[0].Status().Term+1)
		kill(slices.Concat(five, copies)...)
		five[0].Dir = copies[0].Dir
		five[3].Dir, five[4].Dir = w.NewDirectory(), w.NewDirectory()
		w.Rejecting = false
		restartAll(five)
		latched(w, five[0], "superseded")
		shown := plan(w, five[0])
		w.Require("the records decide", shown.Winner == 0 && len(shown.Sides) == 0 && strings.HasPrefix(shown.Risk, "nothing"))
		recoverGroup(w, five[0])
		seated(w, five...)
		w.Require("the write is kept", hasKey(w, five, "on the copies"))
	})
}

// A roll call by clocks that were an hour ahead has raised the counter, and the disks go back to before that.
func TestFencesDoNotFallIfARecoverGoesBackToBeforeAFastClock(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		backups := backUpAll(five)
		restartAll(five)
		for _, p := range five {
			p.clock.wall = time.Hour
		}
		seated(w, five...)
		for _, p := range five {
			p.clock.wall = 0
		}
		lost := w.Do(create(w, "lost")).Fence
		restartAllOn(five, backups)
		latched(w, five[0], "the witnesses have recorded")
		recoverGroup(w, five[0])
		w.Require("the next fence is greater", w.Do(create(w, "lost")).Fence > lost)
	})
}

func TestAGroupThatIsDownWhenARecordIsLostNeedsARecover(t *testing.T) {
	for name, c := range map[string]struct {
		lost           []int
		evidence, risk string
	}{
		"one":  {[]int{0}, "witness 0 has lost its record", "may be stale"},
		"both": {[]int{0, 1}, "no record of it", "no witness has shown a record"},
	} {
		variant(t, name, func(w *World) {
			five := atRestWithWitnesses(w, 2)
			kept := save(w, "saved")
			kill(five...)
			for _, number := range c.lost {
				w.Witnesses[number].LoseRecords()
			}
			restartAll(five)
			latched(w, five[0], c.evidence)
			w.Require("the plan says what is unknown", strings.Contains(plan(w, five[0]).Risk, c.risk))
			recoverGroup(w, five[0])
			kept()
			w.Await("it has two records again", func() bool { return len(w.Roster().Records) == 2 && w.Roster().Joining == witness.ID{} })
			restartAll(five)
			seated(w, five...)
		})
	}
}

func TestRecoverDoesWithoutAWitnessThatIsNamedAsDead(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kept := save(w, "saved")
		w.Witnesses[1].Down = true
		restartAll(five)
		w.Run(2 * second)
		w.Require("the plan names it", slices.Equal(plan(w, five[0]).Records.Silent, []int{1}))
		recoverGroup(w, five[0])
		kept()
	})
}

func TestARestoreTakesTheRecordsSoThatOlderDisksLatch(t *testing.T) {
	restoreScenario(t, func(w *World) {
		w.AddWitnesses(2)
		w.clients.leader, _, _, _, _ = w.Form()
		five := w.Processes()
		w.Do(create(w, "kept"))
		r, err := cut(w, five[0])
		w.Require("the backup is made", err == nil)
		disks := backUpAll(five)
		r.openByAFastClock()
		lost := w.Do(create(w, "new")).Fence
		restartAllOn(five, disks)
		latched(w, five[0], "of another founding")
		recoverGroup(w, five[0])
		w.Require("fences do not fall", w.Do(create(w, "new")).Fence > lost)
	})
}

func TestALostWritesRepeatIsTooLateAfterARecover(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		backups, write := backUpAll(five), create(w, "lost")
		w.Do(write)
		w.Run(3 * second)
		restartAllOn(five, backups)
		latched(w, five[0], "the witnesses have recorded")
		recoverGroup(w, five[0]) // its order has no horizon of its own
		w.Require("the repeat is refused", w.Do(write).Status == session.TooLate)
		w.Require("a new ID is not", w.Do(create(w, "lost")).Status == session.OK)
	})
}

// A recover's term comes from the clock, so it is far above any that the originals' disks have.
func TestARollCallOutbidsARecoverThatDiedAfterItsTakes(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		pause(five...)
		copies := copiesApart(w, five...)
		w.Rejecting = false
		replies := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Take && e.Reply != nil })
		w.Run(2 * second)
		w.Require("it can be signed", w.Confirm(orders.Recover, copies[0], plan(w, copies[0])) == nil)
		w.Await("it has taken both records", func() bool { return len(replies.Caught) > 1 })
		kill(copies...)
		replies.Lift()
		restartAll(five)
		seated(w, five...)
	})
}

func TestARecordThatWasLeftAtAFormerWitnessStopsNoRecover(t *testing.T) {
	scenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		w.Configured = []int{0}
		w.Await("the other record is dropped", func() bool { return len(w.Roster().Records) == 1 })
		kept := savePastTails(w, "saved")
		kill(five...)
		w.Witnesses[0].LoseRecords()
		restartAll(five)
		latched(w, five[0], "no record of it")
		recoverGroup(w, five[0])
		kept()
	})
}
