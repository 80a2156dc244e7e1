package sim

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
)

// recoverApart has an operator recover copies of the five disks, out of sight of the group, which goes on.
func recoverApart(w *World) (originals, copies []*Process) {
	w.Be(LoneWitness)
	w.Excuse()
	w.Form()
	w.Run(second)
	originals = w.Processes()
	for _, p := range originals {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	w.Isolate(copies...)
	w.Await("the copies latch", copies[0].Is(voter.RecoveryRequired))
	w.Await("the copies serve", func() bool {
		w.Order(orders.Recover, copies[0])
		return w.Within(3*second, allServe(copies))
	})
	saveAmong(w, copies, "only on the copies")
	saveAmong(w, originals, "saved")
	return originals, copies
}

// endTrial stops the copies, and starts them again beside the serving originals.
func endTrial(w *World, copies []*Process) {
	kill(copies...)
	w.Heal()
	w.Rejecting = false
	for i := range copies {
		restart(&copies[i])
		w.Await("a disk of the trial is refused", copies[i].Is(voter.Refused))
	}
}

// The trial's era is no older than that of the leader which refuses its disks.
func TestRefusedDisksOfATrialDoNotRestartTheGroup(t *testing.T) {
	t.Parallel()
	for name, trial := range map[string]func(*World) (originals, copies []*Process){
		"with the same number": func(w *World) (_, _ []*Process) { return splitInTwo(w, 0) },
		"with a later era":     func(w *World) (_, _ []*Process) { return splitInTwo(w, 2) },
		"begun by an operator": recoverApart,
	} {
		t.Run(name, func(t *testing.T) {
			trialScenario(t, func(w *World) {
				originals, copies := trial(w)
				endTrial(w, copies)
				kill(originals...)
				noRollCall(w, 20*second)
				latched(w, copies[0], "slot 0 has only superseded storage")
				w.Require("a plan says that they lack entries", strings.HasPrefix(plan(w, copies[0]).Risk, "for certain"))

				restart(&originals[3])
				w.Run(5 * second)
				shown := plan(w, copies[0])
				w.Require("a plan prefers the one original", shown.Winner == 3 && shown.Slots[3].Condition == evidence.Current)

				kill(copies...)
				for i := range originals {
					restart(&originals[i])
				}
				w.Await("the originals restart by themselves", allServe(originals))
				w.Require("the saved write is kept", hasKey(w, originals, "saved"))
			})
		})
	}
}

// Five refused disks of a trial with an earlier era are no reason for the originals to wait.
func TestRefusedDisksOfAnEarlierTrialDoNotLatchTheGroup(t *testing.T) {
	trialScenario(t, func(w *World) {
		copies, originals := splitInTwo(w, 2)
		endTrial(w, copies)
		for i := range originals {
			restart(&originals[i])
		}
		w.Await("the originals restart by themselves", allServe(originals))
	})
}

// One of them still has its refusal, as if it had lost its power before it removed its older subdirectories.
func TestRefusedCopiesThatAnOperatorRecoversRestartByThemselves(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.Excuse()
		w.Form()
		w.Run(second)
		originals := w.Processes()
		var dirs []*Directory
		for _, p := range originals {
			dirs = append(dirs, p.Dir.Copy())
		}
		var copies []*Process
		for i, p := range originals {
			copies = append(copies, p.Twin(dirs[i]))
			w.Await("a copy is refused", copies[i].Is(voter.Refused))
		}
		withRefusal := copies[0].Dir.Copy()
		kill(originals...)
		w.Await("the copies latch", copies[0].Is(voter.RecoveryRequired))
		recoverGroup(w, copies[0])
		w.Await("they serve", allServe(copies))
		w.Run(5 * second)
		kill(copies...)
		copies[0].Dir.Overwrite(withRefusal)
		for i := range copies {
			restart(&copies[i])
		}
		w.Await("they restart by themselves", allServe(copies))
	})
}

// Neither side has been refused, and each has a process in every slot.
func TestTwoWholeHistoriesLatch(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := splitInTwo(w, 2)
		kill(slices.Concat(originals, copies)...)
		w.Heal()
		w.Rejecting = false
		for i := range originals {
			restart(&originals[i])
			restart(&copies[i])
		}
		noRollCall(w, 20*second)
		latched(w, originals[0], "the logs have forked")
		kill(copies...)
		w.Await("the originals restart by themselves", allServe(originals))
		w.Require("the saved write is kept", hasKey(w, originals, "saved"))
	})
}

// A trial cannot reach the old voters, so it takes a recover, whose founding writes the group's own era off.
func TestOneDiskFromARecoveredTrialDoesNotOutvoteFour(t *testing.T) {
	trialScenario(t, func(w *World) {
		originals, copies := recoverApart(w)
		kill(slices.Concat(originals, copies)...)
		w.Heal()
		originals[2].Dir = copies[2].Dir
		for i := range originals {
			restart(&originals[i])
		}
		latched(w, originals[0], "slots [0 1 3 4] hold one history, and slots [2] another")
		recoverGroup(w, originals[0])
		w.Await("all serve", allServe(originals))
		w.Require("the saved write is kept", hasKey(w, originals, "saved"))
	})
}

// The operator has chosen between the two. The losers come back with the winners, before any leader can refuse them.
func TestTheLosersOfASettledForkDoNotLatchARestart(t *testing.T) {
	trialScenario(t, func(w *World) {
		losers, winners := recoverApart(w)
		kill(slices.Concat(losers, winners)...)
		w.Heal()
		for i := range losers[:3] {
			restart(&losers[i])
		}
		w.Run(second)
		for i := range winners {
			restart(&winners[i])
		}
		w.Await("the winners restart by themselves", allServe(winners))
	})
}
