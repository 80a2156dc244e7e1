//go:build full

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

func TestRandomInTwoSites(t *testing.T) {
	printIfVerbose(play(t, seedsWithWitnesses(), RandomInTwoSites))
}

func TestRandomMovesInTwoSites(t *testing.T) {
	play(t, seedsWithWitnesses()/5, func(w *World) {
		w.TwoSites = true
		RandomMoves(w)
	})
}

func bySlot(w *World) []*Process {
	return slices.SortedFunc(slices.Values(w.Processes()), func(a, b *Process) int { return a.Slot - b.Slot })
}

// inTwoSites returns a group's voters under load. It is led from the east.
func inTwoSites(w *World, think time.Duration) (east, west []*Process) {
	w.TwoSites = true
	w.Be(DataGroup)
	w.Form()
	five := bySlot(w)
	east, west = five[:easternSlots:easternSlots], five[easternSlots:]
	if leader := w.Leader(); slices.Contains(west, leader) {
		pause(west...)
		w.Await("the east leads", func() bool { return slices.Contains(east, w.Leader()) })
		resume(west...)
	}
	w.StartLoad(think)
	w.Run(second)
	return east, west
}

func witnessesIn(w *World, isWest bool) (voters []*Process) {
	for _, x := range w.Witnesses {
		voters = append(voters, slices.DeleteFunc(x.Processes(), func(p *Process) bool { return isWestern(p.self) == isWest })...)
	}
	return voters
}

// takeOver ends the east, and has the west go on by a plan that loses nothing.
func takeOver(w *World, east, west []*Process, end func(...*Process)) {
	w.Isolate(east...)
	cutFromWitnesses(w, east...)
	end(east...)
	keepers := witnessesIn(w, false)
	kill(keepers...)
	w.Idle(time.Hour)
	standIn := east[0].Twin(w.NewDirectory())
	standIn.side = 0
	w.Run(5 * second)
	shown := plan(w, west[0])
	w.Require("the plan loses nothing, but says: "+shown.Risk, shown.LosesNothing() && shown.Records.Vouch())
	recoverGroup(w, west[0])
	seated(w, west[0], west[1], standIn)
	w.Idle(0)
	w.AwaitWrite()
	for _, p := range slices.Concat(east, keepers) { // it returns on its own disks
		if p.Dead() {
			p.Restart()
		}
	}
}

// The link between the data voters fails first, so the east answers writes that only the witnesses' tails bring to the west.
func TestTheWestTakesOverAndLosesNothing(t *testing.T) {
	for name, end := range map[string]func(...*Process){"the east is destroyed": kill, "the east is only cut off": func(...*Process) {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, seedsWithWitnesses(), func(w *World) {
				east, west := inTwoSites(w, 5*ms)
				w.Isolate(east...)
				w.Run(w.rng.upTo(60 * ms))
				takeOver(w, east, west, end)
				w.Settle()
			})
		})
	}
}

// The east has just been given its third voter by the west, and the file still says that the east is far.
func TestASiteThatAMoveHasGivenTheMajorityWaitsForTheOther(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		for _, p := range slices.Concat(east, west) {
			p.voter.SetFar(func(q roster.Process) bool { return !isWestern(q) }, isWestern)
		}
		w.Isolate(east...)
		kept := save(w, "after the move")
		w.Run(second)
		for _, p := range west {
			p.voter.SetFar(isWestern)
		}
		takeOver(w, east, west, kill)
		kept()
	})
}

func TestTheLargerOfTwoZonesSavesNoWriteThatTheSmallerHasNotHeardOf(t *testing.T) {
	scenario(t, func(w *World) {
		_, west := inTwoSites(w, 400*ms)
		smaller := slices.Concat(west, witnessesIn(w, true))
		pause(smaller...)
		w.Run(100 * ms) // for the receipts that are on their way
		saved := false
		w.sendUntilAnswered(&session.Op{Kind: session.Set, Key: []byte("held"), ID: w.newID()}, false, func(r Reply) { saved = r.Status == session.OK })
		w.Throughout(patience, "the write is not saved", func() bool { return !saved })
		resume(smaller...)
		w.Await("it is saved", func() bool { return saved })
	})
}

func TestAFollowersNoteLeavesTheBaseWhereTheWestHasIt(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		w.Isolate(east...)
		kept := save(w, "in a tail")
		w.Run(second)
		for _, p := range east {
			w.Require("only the leader's notes can cover a check", p.Ready() == (p == w.Leader()))
		}
		takeOver(w, east, west, kill)
		kept()
	})
}

func TestNoNoteHasAListThatTheWestLacks(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		w.Isolate(east...)
		w.Configured = []int{1}
		w.AwaitNext("records: one is dropped")
		notes := w.CatchQueries(func(e Exchange) bool { return isRequest(witness.Note)(e) && len(e.List) == 1 })
		w.Throughout(5*second, "no note has the new list", func() bool { return len(notes.Caught) == 0 })
		notes.Lift()
		takeOver(w, east, west, kill)
	})
}

func tooLargeForATail(w *World, key string) session.Op {
	op := create(w, key)
	op.Value = w.noise(witness.MaxTail)
	return op
}

func lacksFarVoter(w *World) {
	w.Await("the leader says that it lacks a far voter", func() bool {
		return w.Leader() != nil && w.Leader().Status().SecondSite == voter.LacksFarVoter
	})
	refusal := ask(w, w.Leader(), get("k0")).Refusal
	w.Require("it refuses requests, and says why", refusal != nil && refusal.Kind == voter.Down && strings.Contains(refusal.Reason, "second site"))
}

func TestALeaderThatLacksAFarVoterRefusesRequestsAndStopsLogTime(t *testing.T) {
	scenario(t, func(w *World) {
		_, west := inTwoSites(w, 400*ms)
		w.Idle(time.Hour)
		brief := create(w, "brief")
		brief.TTL = 20 * second
		w.Do(brief)
		pause(west...)
		w.Require("a write that fits in no tail is not confirmed", ask(w, w.Leader(), tooLargeForATail(w, "large")).Refusal.Kind == voter.Unknown)
		lacksFarVoter(w)
		w.Run(time.Minute)
		resume(west...)
		w.Require("no session has expired meanwhile", w.Do(get("brief")).Status == session.OK)
		w.Require("the group is protected again", w.Leader().Status().SecondSite == voter.Protected)
	})
}

func TestSlowDisksInTheWestStillSaveLargeWrites(t *testing.T) {
	scenario(t, func(w *World) {
		_, west := inTwoSites(w, 400*ms)
		w.Idle(time.Hour)
		for _, p := range west {
			p.Dir.Slow(Slowness{Sync: 4 * second})
		}
		ask(w, w.Leader(), tooLargeForATail(w, "first"))
		w.Run(20 * second)
		w.Require("the next is confirmed at its first attempt", ask(w, w.Leader(), tooLargeForATail(w, "next")).Refusal == nil)
	})
}

func TestTwoWrongDisksInTheWestAreNamedAndCanBeReplaced(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		old := []*Directory{supersede(w, &west[0]), east[0].Dir.Copy()}
		kill(west...)
		leader := slices.Index(east, w.Leader())
		w.Require("the east leads", leader >= 0)
		restart(&east[leader])
		for i := range west {
			west[i] = west[i].RestartOn(old[i])
		}
		w.Await("the leader names both", w.lacksFarDisks)
		lacksFarVoter(w)
		w.Replace(west[0])
		w.AwaitWrite()
	})
}

func TestTheEastGoesOnWhileTheWestIsMarkedLostAndIsProtectedOnlyOnceThatHasCaughtUp(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		w.Isolate(east...)
		ask(w, w.Leader(), tooLargeForATail(w, "large"))
		lacksFarVoter(w)
		w.MarkWest(true)
		kept := save(w, "alone")
		w.Require("its followers are ready too", !slices.ContainsFunc(east, func(p *Process) bool { return !p.Ready() }))
		w.MarkWest(false)
		isProtected := func() bool { return w.Leader() != nil && w.Leader().Status().SecondSite == voter.Protected }
		w.Throughout(5*second, "it claims no protection", func() bool { return !isProtected() })
		w.Heal()
		w.Await("it is protected", isProtected)
		takeOver(w, east, west, kill)
		kept()
	})
}

// missReturn has the west return, and then gives two eastern hosts an old file, which is as many as can have one. One of them leads.
func missReturn(w *World, east []*Process, giveOldFile func(*Process)) (informed *Process) {
	w.MarkWest(true)
	save(w, "alone")
	w.MarkWest(false)
	w.Await("it is protected", func() bool { return w.Leader() != nil && w.Leader().Status().SecondSite == voter.Protected })
	informed = east[0]
	if slices.Contains(east, w.Leader()) {
		informed = w.Leader()
	}
	missed := slices.DeleteFunc(slices.Clone(east), func(p *Process) bool { return p == informed })
	for _, p := range missed {
		giveOldFile(p)
	}
	for !slices.Contains(missed, w.Leader()) {
		old := w.Leader()
		pause(old)
		w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != old })
		resume(old)
	}
	return informed
}

func savesInTheEastAlone(w *World, east []*Process) (saved bool) {
	w.Isolate(east...)
	w.sendUntilAnswered(new(tooLargeForATail(w, "large")), false, func(r Reply) { saved = r.Status == session.OK })
	w.Run(5 * second)
	return saved
}

func giveUpWest(p *Process) { p.markWest(true) }

// A voter is told the same by a file that marks the west lost, one that says "async", and one from before the fleet had two zones.
func TestALeaderThatMissedTheWestsReturnSavesNothingInTheEastAlone(t *testing.T) {
	scenario(t, func(w *World) {
		east, _ := inTwoSites(w, 400*ms)
		informed := missReturn(w, east, giveUpWest)
		w.Require("the write is not saved", !savesInTheEastAlone(w, east))
		giveUpWest(informed) // the operator does without the west again
		save(w, "alone again")
	})
}

func TestALeaderThatIsFirstToNeedNoFarVoterGoesOnWithThem(t *testing.T) {
	scenario(t, func(w *World) {
		inTwoSites(w, 5*ms)
		leader := w.Leader()
		giveUpWest(leader)
		w.Do(tooLargeForATail(w, "large"))
		w.Require("it has not had to yield", w.Leader() == leader)
	})
}

func TestOpenBugAVoterOfRelease7IsTakenToWaiveTheFarVoters(t *testing.T) {
	showsOpenBug(t, "a leader with an old file saves a write in one zone", func(w *World) bool {
		w.Level = session.EighthLevel - 1
		east, _ := inTwoSites(w, 400*ms)
		w.Level = 0
		for i := range east {
			restart(&east[i])
			seated(w, east[i])
		}
		missReturn(w, east, giveUpWest)
		return savesInTheEastAlone(w, east)
	})
}

// A server gives its voter the far voters of any later file that it hears of. These three have heard of none.
func TestOpenBugThreeHostsWithOldFilesWaiveTheFarVoters(t *testing.T) {
	showsOpenBug(t, "three hosts with old files save a write in one zone", func(w *World) bool {
		east, _ := inTwoSites(w, 400*ms)
		giveUpWest(missReturn(w, east, giveUpWest))
		return savesInTheEastAlone(w, east)
	})
}

func TestALeaderThatAloneIsCutFromTheWestYields(t *testing.T) {
	scenario(t, func(w *World) {
		_, west := inTwoSites(w, 400*ms)
		leader := w.Leader()
		w.Catch(func(p Packet) bool {
			return p.From.Slot == leader.Slot && isWestern(p.To.self) || isWestern(p.From.self) && p.To.Slot == leader.Slot
		})
		cutFromWitnesses(w, leader)
		w.Do(tooLargeForATail(w, "large"))
		w.Require("the west follows another", w.Leader() != leader && west[0].Ready())
	})
}

// Its receipts would look like those of a leader that is out of sight, so the group would never restart.
func TestAFollowerStopsNotingABaseThatCannotRise(t *testing.T) {
	scenario(t, func(w *World) {
		east, west := inTwoSites(w, 5*ms)
		leader := w.Leader()
		followers := slices.DeleteFunc(east, func(p *Process) bool { return p == leader })
		pause(west...)
		w.Run(100 * ms)
		followers[0].Ready() // which awaits a receipt for entries that the west lacks
		gone := []*Process{leader, followers[1], west[0], west[1]}
		kill(gone...)
		w.Run(second)
		notes := countNotes(w)
		w.Run(5 * second)
		w.Require("the witnesses fall quiet", notes[0]+notes[1] == 0)
		for _, p := range gone {
			p.Restart()
		}
	})
}

func TestAnOperatorsSurveyDoesNotWaitForALostSite(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		east, west := inTwoSites(w, 400*ms)
		pause(east...)
		for range 6 { // each late answer doubles the wait
			w.Run(2 * second)
			west[1].Pause()
			w.Run(12 * second)
			west[1].Resume()
		}
		took := func() time.Duration {
			began := w.now
			w.Require("both far voters are heard", len(plan(w, west[0]).Absent()) == len(east))
			return w.now - began
		}
		w.Require("a survey has become long", took() > 3*second)
		w.lostSlots = []int{0, 1, 2}
		w.Require("one without the east is short", took() < second)
	})
}

func TestTheRosterSaysWhichVotersWereStartedByHand(t *testing.T) {
	play(t, scriptSeeds(), func(w *World) {
		serving(w)
		voters := bySlot(w)
		wantOnlyTheFirst := func() {
			seated(w, voters...)
			for slot, seat := range w.Roster().Seats.All() {
				w.Require("just that voter has the mark", seat.Voter.ByHand == (slot == 0))
			}
		}
		boot := func(slot int) {
			w.ByHand = slot == 0
			restart(&voters[slot])
		}
		boot(0)
		wantOnlyTheFirst()
		kill(voters...)
		for slot := range voters {
			boot(slot)
		}
		wantOnlyTheFirst()
	})
}
