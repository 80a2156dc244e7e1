package sim

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

func allServe(side []*Process) func() bool {
	return func() bool {
		return !slices.ContainsFunc(side, func(p *Process) bool { return !p.Is(voter.Serving)() })
	}
}

// splitInTwo has five disks and their copies each hold a roll call, out of each other's sight. The copies' era is
// higher by so much. Both sides save writes, and no client knows of the copies.
func splitInTwo(w *World, higher uint64) (originals, copies []*Process) {
	w.Be(LoneWitness)
	w.Excuse()
	w.Form()
	w.Run(second)
	coordinators := [sides]int{coordinatorOf(w, 1), coordinatorOf(w, 1+higher)}
	defer w.Catch(func(p Packet) bool { return is[message.Survey](p) && p.From.Slot != coordinators[p.From.side] }).Lift()
	five := w.Processes()
	kill(five...)
	for _, p := range five {
		copies = append(copies, p.Twin(p.Dir.Copy()))
		originals = append(originals, p.Restart())
	}
	w.Isolate(copies...)
	w.Rejecting = true
	w.Await("both sides serve", allServe(slices.Concat(originals, copies)))
	w.Require("the eras are as planned", copies[0].Status().Era == originals[0].Status().Era+higher)
	saveAmong(w, copies, "only on the copies")
	saveAmong(w, originals, "saved")
	return originals, copies
}

func saveAmong(w *World, side []*Process, key string) {
	w.Require("a write is saved", ask(w, leaderAmong(side...), create(w, key)).Refusal == nil)
	w.Run(second)
}

func hasKey(w *World, side []*Process, key string) bool {
	return ask(w, leaderAmong(side...), get(key)).Version != 0
}

// trialScenario is for scripts that have no load, and so nothing for Settle to read back.
func trialScenario(t *testing.T, script func(*World)) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), script)
}

func TestOneDiskFromATrialOfTheSnapshotsDoesNotOutvoteFour(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 2)
		kill(slices.Concat(originals, copies)...)
		w.Heal()
		originals[2].Dir = copies[2].Dir
		for i := range originals {
			restart(&originals[i])
		}
		latched(w, originals[0], "slots [0 1 3 4] hold one history, and slots [2] another")
		shown := plan(w, originals[0])
		w.Require("the plan keeps the four, and says whose writes it gives up", shown.Winner != 2 &&
			shown.Slots[0].Condition == evidence.Current && shown.Slots[2].Condition == evidence.Superseded &&
			strings.Contains(shown.Risk, "only the logs of slots [2]"))
		shown.Slots[2].Outvoted, shown.Sides = false, nil // as an older build reads it
		w.Require("it can be signed", w.Confirm(orders.Recover, originals[0], shown) == nil)
		noRollCall(w, 5*second)
		recoverGroup(w, originals[0])
		w.Await("all serve", allServe(originals))
		w.Require("the saved write is kept", hasKey(w, originals, "saved"))
		w.Require("the trial's log is set aside", slices.ContainsFunc(originals[2].Dir.Files(), isSetAside))
	})
}

func isSetAside(file string) bool { return strings.Contains(file, ".aside") }

// The newer log continues theirs, so they have nothing that it lacks.
func TestFourOldBackupsDoNotOutvoteOneNewerDisk(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		backups := backUpAll(w.Processes())
		restart(&a, &b, &c, &d, &e)
		seated(w, a, b, c, d, e)
		kept := save(w, "session")
		w.Run(second)
		w.Excuse()
		for _, p := range []*Process{b, c, d, e} {
			p.RestartOn(backups[p.Slot])
		}
		restart(&a)
		latched(w, a, "superseded")
		recoverGroup(w, a)
		kept()
	})
}

// The slot's directory has its current seal, and beside that a longer log of a rival era with the same number.
func TestALearnerDoesNotStartFromTheLogOfARivalEra(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 0)
		writeSteadily(w, second, copies...)
		w.Run(2 * second)
		kill(copies...)
		w.Heal()
		slot := slices.IndexFunc(originals, func(p *Process) bool { return !p.leads() })
		originals[slot].Kill()
		originals[slot].Dir.Overwrite(copies[slot].Dir)
		restart(&originals[slot])
		w.Await("it rejoins", allServe(originals))
		w.Throughout(10*second, "all go on serving", allServe(originals))
		w.Require("nobody has seen a fork", !slices.ContainsFunc(originals, func(p *Process) bool { return p.voter.Counters().Forks > 0 }))
		w.Require("the rival's log is set aside", slices.ContainsFunc(originals[slot].Dir.Files(), isSetAside))
	})
}

// After some elections and a roll call, the originals' log is past the copies' in both term and index.
func TestAForkIsNoticedThoughOneSideHasSinceOvertakenTheOther(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 1)
		for range 3 {
			restart(&originals[slices.Index(originals, leaderAmong(originals...))])
			w.Run(second)
			w.Await("it has rejoined", allServe(originals))
		}
		writeSteadily(w, second, originals...)
		w.Run(2 * second)
		for i := range originals {
			restart(&originals[i])
		}
		w.Run(second)
		w.Await("they serve after the power cut", allServe(originals))
		w.Require("in a later era", originals[0].Status().Era > copies[0].Status().Era)
		w.Heal()
		latched(w, originals[0], "the group has forked")
	})
}

// One process of the losing side is left running, and goes on reporting the fork.
func TestASettledForkStaysSettledHoweverManyRollCallsFollow(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 0)
		w.Heal()
		w.Rejecting = false
		latched(w, originals[0], "the group has forked")
		kill(copies[1:]...)
		copies[0].Pause()
		recoverGroup(w, originals[0])
		w.Await("all serve", allServe(originals))
		copies[0].Resume()
		for range roster.MaxFoundings + 2 {
			for i := range originals {
				restart(&originals[i])
			}
			w.Run(second)
			w.Await("the group restarts by itself", allServe(originals))
		}
	})
}

// To the older era, one survivor of a newer one looks just like a thief with one certificate.
func TestOneSurvivorOfANewerEraLatchesAWholeOlderOne(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 1)
		kill(copies[1:]...)
		w.Heal()
		latched(w, originals[0], "the group has forked")
	})
}

// The group has no records, and its real history is the one with the later era. Nothing on the disks says which side clients used.
func TestRecoverDoesNotChooseBetweenHistories(t *testing.T) {
	trialScenario(t, func(w *World) {
		five, right := splitInTwo(w, 2)
		saveAmong(w, right, "wanted")
		kill(slices.Concat(five, right)...)
		w.Heal()
		five[2].Dir = right[2].Dir
		for i := range five {
			restart(&five[i])
		}
		latched(w, five[0], "slots [0 1 3 4] hold one history, and slots [2] another")
		shown := plan(w, five[0])
		w.Require("there is nothing to sign", errors.Is(w.Confirm(orders.Recover, five[0], shown), orders.ErrNameASide))
		sides := shown.Sides
		w.Require("the plan lists both sides", len(sides) == 2 && slices.Equal(sides[1].Slots, []int{2}))

		shown.Sides = nil // as an older build reads it
		w.Require("that can be signed", w.Confirm(orders.Recover, five[0], shown) == nil)
		noRollCall(w, 5*second)

		w.Await("the side that is named serves", func() bool {
			w.SurveySide(five[0], sides[1].Name, func(named orders.Plan) { _ = w.Confirm(orders.Recover, five[0], named) })
			return w.Within(3*second, allServe(five))
		})
		w.Require("its write is kept", hasKey(w, five, "wanted"))
		w.Await("the other side's logs are set aside", func() bool { return slices.ContainsFunc(five[0].Dir.Files(), isSetAside) })
	})
}
