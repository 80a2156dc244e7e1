//go:build full

package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/tier"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// latchesOnItsOwnDisks restarts a dead group, and calls meanwhile before its last voter starts. It reports whether the
// group latches. Either way the group must keep the write "saved", and must need no operator for its next restart.
func latchesOnItsOwnDisks(w *World, group []*Process, late int, meanwhile func()) bool {
	for i := range group {
		if i != late {
			restart(&group[i])
		}
	}
	w.Run(5 * second)
	meanwhile()
	restart(&group[late])
	latched := !w.Within(time.Minute, allServe(group))
	if latched {
		w.Require("it asks for an operator", group[0].Is(voter.RecoveryRequired)())
		recoverGroup(w, group[0])
		w.Await("they serve after a recover", allServe(group))
	}
	w.Run(5 * second)
	for i := range group {
		restart(&group[i])
	}
	w.Await("they restart by themselves the next time", allServe(group))
	w.Require("the saved write is kept", hasKey(w, group, "saved"))
	return latched
}

func TestTheLastLeaderOfALaterTrialLatchesAnHonestRestart(t *testing.T) {
	t.Parallel()
	latches := func(wakes bool) (latched bool) {
		if _, err := Play(Options{Seed: 1}, func(w *World) {
			originals, copies := splitInTwo(w, 2)
			sleeper := leaderAmong(copies...)
			sleeper.Suspend()
			kill(slices.DeleteFunc(copies, func(p *Process) bool { return p == sleeper })...)
			kill(originals...)
			if !wakes {
				kill(sleeper)
			}
			w.Heal()
			w.Rejecting = false
			latched = latchesOnItsOwnDisks(w, originals, (sleeper.Slot+1)%len(originals), func() {
				if wakes {
					sleeper.Resume()
					w.Run(5 * second)
					kill(sleeper)
				}
			})
		}); err != nil {
			t.Fatal(err)
		}
		return latched
	}
	if latches(false) {
		t.Fatal("the group latches though nothing is left of the trial")
	}
	if !latches(true) {
		t.Fatal("the group restarts, though it cannot tell that the leader which refused it was a trial's")
	}
}

// The five that restart see what they see in the test above. But here they are the copies, and the sleeper has the saved write.
func TestTheLastLeaderOfTheGroupKeepsCopiesFromRestartingIt(t *testing.T) {
	trialScenario(t, func(w *World) {
		copies, originals := splitInTwo(w, 2)
		saveAmong(w, originals, "only on the originals")
		sleeper := leaderAmong(originals...)
		sleeper.Suspend()
		kill(slices.DeleteFunc(originals, func(p *Process) bool { return p == sleeper })...)
		kill(copies...)
		w.Heal()
		w.Rejecting = false
		late := (sleeper.Slot + 1) % len(copies)
		for i := range copies {
			if i != late {
				restart(&copies[i])
			}
		}
		w.Run(5 * second)
		sleeper.Resume()
		w.Run(5 * second)
		kill(sleeper)
		restart(&copies[late])
		latched(w, copies[0], "was refused by a leader of era")
	})
}

func forgeRefusal(w *World, p *Process) {
	ruling := &message.Ruling{Claimant: p.self.Boot, Refusal: evidence.IncumbentAnswers}
	ruling.At.Era = 1 << 60 // far beyond any era that a clock numbers
	ruling.Seat.Era = ruling.At.Era
	newThief(1, ruling.At.Era).tell(p, ruling)
	w.Run(second)
}

// The voter's group is running, so it rejoins. The era that it stored must not wait on its disk for the next outage.
func TestAForgedRefusalIsForgottenOnceTheVoterIsSeated(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		claims := w.Catch(is[message.Claim])
		restart(&c)
		w.Run(second)
		forgeRefusal(w, c)
		claims.Lift()
		seated(w, c)
		w.Run(5 * second)
		restart(&a, &b, &c, &d, &e)
		w.Await("they restart by themselves", allSeated(a, b, c, d, e))
	})
}

// latchesBesideASleeper suspends the leader, and lets another process take its slot. It wakes during a later restart of the group.
func latchesBesideASleeper(w *World, restarts int) bool {
	w.Form()
	w.Run(second)
	group, sleeper := w.Processes(), w.Leader()
	saveAmong(w, group, "saved")
	sleeper.Suspend()
	group[sleeper.Slot] = sleeper.Twin(sleeper.Dir)
	w.Await("its successor serves", allServe(group))
	for range restarts {
		for i := range group {
			restart(&group[i])
		}
		w.Await("they restart by themselves", allServe(group))
	}
	w.Run(5 * second) // so that they delete the seals that the sleeper knows
	kill(group...)
	return latchesOnItsOwnDisks(w, group, (sleeper.Slot+1)%len(group), func() {
		sleeper.Resume()
		w.Run(5 * second)
		sleeper.Kill()
	})
}

func TestALeaderOfAnEraThatTheLogsHaveForgottenLatchesNoRestart(t *testing.T) {
	if tier.Quick() {
		t.Skip("it restarts a group 66 times")
	}
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		w.Require("the group restarts by itself", !latchesBesideASleeper(w, 2*roster.MaxFoundings+2))
	})
}

func TestADeposedLeaderOfAnOlderBuildLatchesNoHonestRestart(t *testing.T) {
	trialScenario(t, func(w *World) {
		asOlderBuild(w)
		w.Require("the group does not latch on its own disks", !latchesBesideASleeper(w, 1))
	})
}
