package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// These scenarios are of recovers that could leave two eras serving, and of what becomes of the loser's files.

func neverReady(w *World, side []*Process) {
	ready := w.Within(30*second, func() bool { return leaderAmong(side...) != nil && leaderAmong(side...).Ready() })
	w.Require("the other side never answers", !ready)
}

// Nobody is named as dead. The first founder's second Create is only late.
func TestARecordThatIsMadeLateFoundsNoSecondEra(t *testing.T) {
	trialScenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 2)
		kill(five...)
		for _, x := range w.Witnesses {
			x.LoseRecords()
		}
		restartAll(five)
		w.Await("it latches", five[0].Is(voter.RecoveryRequired))
		creates := w.CatchQueries(func(e Exchange) bool {
			return e.Op == witness.Create && e.Witness == 1 && slices.Contains(five, e.From)
		})
		w.Order(orders.Recover, five[0])
		w.Await("one record is made", func() bool { return len(creates.Caught) > 0 })
		w.Run(200 * ms)
		each(five, (*Process).Suspend)

		copies := copiesApart(w, five...)
		w.Rejecting = false
		w.CatchQueries(func(e Exchange) bool {
			return e.Op != witness.Read && e.Witness == 1 && slices.Contains(copies, e.From)
		})
		w.Await("the copies latch", copies[0].Is(voter.RecoveryRequired))
		recoverGroup(w, copies[0])
		w.Await("the copies serve", allServe(copies))

		w.Witnesses[0].DeafTo = func(p *Process) bool { return slices.Contains(five, p) }
		creates.Lift()
		creates.Release()
		resume(five...)
		neverReady(w, five)
	})
}

// splitSites leaves three voters serving in the east, with witness 1 alone. The west has witness 0, two voters and an empty disk.
func splitSites(w *World) (east, west []*Process) {
	five := atRestWithWitnesses(w, 2)
	east, west = slices.Clone(five[:3]), slices.Clone(five[3:])
	w.Isolate(east...)
	w.Witnesses[0].DeafTo = func(p *Process) bool { return slices.Contains(east, p) }
	w.Witnesses[1].DeafTo = func(p *Process) bool { return !slices.Contains(east, p) }
	w.Await("the east drops the west's witness", func() bool { return len(w.Roster().Records) == 1 })
	w.Run(3 * second)
	saveAmong(w, east, "east")
	west = append(west, east[2].Twin(w.NewDirectory()))
	w.Heal()
	w.Isolate(east...)
	return east, west
}

func recoverWest(w *World, west []*Process) {
	w.Witnesses[1].Down = true
	w.Run(10 * second)
	recoverGroup(w, west[0])
	w.Await("the west serves", allServe(west))
	w.Await("the west's horizon of IDs has passed, and it saves a write", func() bool {
		return ask(w, leaderAmong(west...), create(w, "west")).Version != 0
	})
	w.Witnesses[1].Down = false
}

func joinSites(w *World) {
	w.Heal()
	cutFromWitnesses(w)
}

func TestASiteThatWasPoweredOffForARecoverDoesNotRestartAlone(t *testing.T) {
	trialScenario(t, func(w *World) {
		east, west := splitSites(w)
		itsVoters := w.Witnesses[1].Processes()
		kill(slices.Concat(east, itsVoters)...)
		recoverWest(w, west)
		restartAll(itsVoters)
		restartAll(east)
		w.Isolate(east...)
		neverReady(w, east)
		joinSites(w)
		seated(w, east[:2]...)
		w.Require("the west's write is kept", w.Do(get("west")).Version != 0)
	})
}

// The east's set is whole, and its log fits. Only the dead witness knew of the west's era.
func TestAPlanWithoutAWitnessOwnsUpToAnEraThatOnlyItKnewOf(t *testing.T) {
	trialScenario(t, func(w *World) {
		east, west := splitSites(w)
		kill(east...)
		recoverWest(w, west)
		kill(west...)
		w.Witnesses[0].Down, w.Witnesses[1].Down = true, false
		cutFromWitnesses(w)
		restartAll(east)
		w.Run(10 * second)
		shown := plan(w, east[0])
		terms := shown.Records
		w.Require("no record seems lost", len(terms.Take) == 1 && len(terms.Lost) == 0 && terms.UnfitEra == 0)
		w.Require("the plan lists a loss", !shown.LosesNothing())
		w.Require("its order gets the guards of one", !terms.Vouch() && !terms.Fences())
	})
}

func TestARestartFencesARecoverThatHasYetToSendANote(t *testing.T) {
	trialScenario(t, func(w *World) {
		east, west := splitSites(w)
		kill(east...)
		w.Witnesses[1].Down = true
		w.Run(10 * second)
		notes := w.CatchQueries(func(e Exchange) bool {
			return slices.Contains(west, e.From) && (e.Op == witness.Note || e.Witness == 1)
		})
		recoverGroup(w, west[0])
		w.Await("the west has a leader", func() bool { return leaderAmong(west...) != nil })
		each(west, (*Process).Suspend)
		w.Witnesses[1].Down = false
		cutFromWitnesses(w)
		deletions := w.CatchQueries(isRequest(witness.Delete)) // which would fence the west too, a moment later
		restartAll(east)
		w.Isolate(east...)
		w.Await("the east restarts", allServe(east))
		notes.Lift()
		resume(west...)
		neverReady(w, west)
		deletions.Lift()
	})
}

func TestErasThatBothServeLatchWhenTheyMeetAndKeepTheirFiles(t *testing.T) {
	trialScenario(t, func(w *World) {
		east, west := splitSites(w)
		w.Excuse() // the witness that is named as dead is alive
		recoverWest(w, west)
		w.Run(3 * second)
		saveAmong(w, east, "forked")
		joinSites(w)
		for _, p := range slices.Concat(east, west) {
			w.Await(p.String()+" latches", func() bool { return slices.Contains(p.Status().Doubts, evidence.Forked) })
		}
		w.Throughout(15*second, "nobody leads", func() bool { return leaderAmong(w.Processes()...) == nil })
		east[2].Kill()
		recoverGroup(w, west[0])
		seated(w, w.Processes()...)
		w.Run(15 * second)
		w.Require("the later era's write is kept", w.Do(get("west")).Version != 0)
		w.Require("the other's log is set aside", hasFilesSetAside(east[0].Dir) && hasFilesSetAside(east[1].Dir))
	})
}

func TestADiskThatMissedALossyRecoverKeepsTheLostWrites(t *testing.T) {
	t.Parallel()
	for name, rollCall := range map[string]bool{"in a handoff": false, "in a roll call": true} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				five := atRestWithWitnesses(w, 2)
				kill(five[3:]...)
				saveAmong(w, five[:3], "lost")
				w.Run(3 * second)
				kill(five[:3]...)
				five[2] = five[2].RestartOn(w.NewDirectory())
				restartAll(five[3:])
				w.Await("it latches", five[3].Is(voter.RecoveryRequired))
				recoverGroup(w, five[3])
				seated(w, five[2:]...)
				w.Run(3 * second)
				if rollCall {
					restartAll(five)
				} else {
					restartAll(five[:2])
				}
				seated(w, five...)
				w.Run(5 * second)
				w.Require("both logs are set aside", hasFilesSetAside(five[0].Dir) && hasFilesSetAside(five[1].Dir))
			})
		})
	}
}

// A witness that has yet to be formed is as silent as one that is down. That is why no grow gives it groups.
func TestARestartWaitsForAConfiguredWitnessThatWasNeverFormed(t *testing.T) {
	trialScenario(t, func(w *World) {
		five := atRestWithWitnesses(w, 1)
		kept := save(w, "saved")
		w.Configured = []int{0, 1}
		restartAll(five)
		w.Require("it waits", !w.Within(30*second, allServe(five)))
		w.AddWitnesses(1)
		seated(w, five...)
		kept()
	})
}
