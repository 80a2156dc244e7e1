//go:build full

package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/timers"
)

// startHeir starts an empty process for p's slot, as another host's timer would.
func startHeir(w *World, p *Process) *Process { return startHeirAt(w, p.Beside(w.NewDirectory())) }

func startHeirAt(w *World, at Place) *Process {
	heir := w.launch(at)
	heir.Heir = true
	heir.boot()
	return heir
}

func rebootHeir(w *World, heir *Process) *Process {
	heir.Kill()
	heir.Dir.PowerCut()
	return startHeirAt(w, heir.Place)
}

func TestAnHeirWhoseClockIsWrongTakesNoSlotFromAVoterThatAnswers(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		kept := save(w, "session")
		heir := startHeir(w, b)
		w.Throughout(3*w.Timing.SilentForRebuild, "the slot stays where it is", b.Seated)
		b.Pause()
		seated(w, heir)
		b.Resume()
		w.Await("the old voter is refused", b.Is(voter.Refused))
		kept()
	})
}

func TestAnHeirFindsALeaderWhoseNameLeadsToACopy(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		twin := w.Start(a.Namesake(a.Dir.Copy()))
		w.Await("the copy is refused", twin.Is(voter.Refused))
		b.Vanish()
		seated(w, startHeir(w, b))
	})
}

func TestAnHeirFindsALeaderIfEveryNameLeadsToACopy(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		for _, p := range []*Process{a, c, d, e} {
			w.Await("the copy is refused", w.Start(p.Namesake(p.Dir.Copy())).Is(voter.Refused))
		}
		b.Vanish()
		seated(w, startHeir(w, b))
	})
}

// With the heir, three slots would lack the write: its own, and the two that are restored.
func TestAnHeirIsNoSlotOfARollCallUntilItIsAdmitted(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		kept := save(w, "session")
		e.Vanish()
		kill(a, b, c, d)
		heir := startHeir(w, e)
		restart(&a, &b, &c, &d)
		latched(w, a, "slot 4 has no process")
		heir = rebootHeir(w, heir) // its directory has a seal now, and still no log
		noRollCall(w, 10*second)
		w.Require("commands see that it has to be named", heir.Status().Standby)
		w.Replace(heir)
		kept()
	})
}

func TestAnHeirThatHasALogComesBackFromAPowerCut(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		e.Vanish()
		heir := startHeir(w, e)
		seated(w, heir)
		kept := save(w, "session")
		kill(heir)
		cutPower([]*Process{a, b, c, d})
		seated(w, rebootHeir(w, heir))
		kept()
	})
}

func pauseBesideCopies(originals []*Process) (copies []*Process) {
	pause(originals...)
	for _, p := range originals {
		copies = append(copies, p.Twin(p.Dir.Copy()))
	}
	return copies
}

func TestAFencedGroupOutwaitsAPauseOfFortySeconds(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.FencedRollCall, w.Timing.Pause = true, timers.Default().Pause
		five, kept := atRestWithWitnesses(w, 2), save(w, "saved")
		copies := pauseBesideCopies(five[:3])
		noneSeated := func() bool { return !slices.ContainsFunc(copies, (*Process).Seated) }
		w.Throughout(40*second, "no copy is seated", noneSeated)
		waitsBecause(w, copies[0], "after a minute")
		resume(five[:3]...)
		w.Throughout(30*second, "no copy is seated", noneSeated)
		kept()
	})
}

func TestAFencedGroupWaitsItsMinuteOnlyForVotersThatMayBeAlive(t *testing.T) {
	begin := func(w *World) ([]*Process, func()) {
		w.FencedRollCall, w.Timing.Pause = true, timers.Default().Pause
		return atRestWithWitnesses(w, 2), save(w, "saved")
	}
	variant(t, "at new addresses", func(w *World) {
		five, kept := begin(w)
		var moved *Process
		for _, p := range five[:3] {
			p.Vanish()
			moved = p.Twin(p.Dir)
		}
		w.Require("they serve within 75 s", w.Within(75*second, moved.Seated))
		kept()
	})
	variant(t, "in place", func(w *World) {
		five, kept := begin(w)
		cutPower(five)
		w.Require("they serve within 15 s", w.Within(15*second, five[0].Seated))
		kept()
	})
}

// A witness's new leader knows of no silence from before its election.
func TestAFencedGroupsMinuteOutlastsItsWitnessesElections(t *testing.T) {
	scenario(t, func(w *World) {
		w.FencedRollCall, w.Timing.Pause = true, timers.Default().Pause
		five := atRestWithWitnesses(w, 2)
		var moved *Process
		for _, p := range five[:3] {
			p.Vanish()
			moved = p.Twin(p.Dir)
		}
		w.Run(35 * second)
		w.Witnesses[0].Leader().Restart()
		w.Require("they serve within 75 s", w.Within(40*second, moved.Seated))
	})
}

func TestVotersThatHaveLongBeenCutOffOutwaitAPauseToo(t *testing.T) {
	trialScenario(t, func(w *World) {
		w.FencedRollCall, w.Timing.Pause = true, timers.Default().Pause
		five := atRestWithWitnesses(w, 2)
		w.Isolate(five[3:]...)
		w.Run(90 * second)
		copies := pauseBesideCopies(five[:3])
		w.Heal()
		w.Throughout(40*second, "no copy is seated", func() bool { return !slices.ContainsFunc(copies, (*Process).Seated) })
		w.Require("they fence their originals after the minute", w.Within(35*second, copies[0].Seated))
		resume(five[:3]...)
	})
}

func TestAnEmptyProcessThatWasHeldOffDoesNotSaySoOnceEverySlotIsEmpty(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		five := w.Processes()
		held := w.Start(five[1].Beside(w.NewDirectory()))
		w.Await("it is held off", held.isHeldOff)
		for _, p := range five {
			p.Vanish()
		}
		for _, p := range five {
			w.Start(p.Namesake(w.NewDirectory()))
		}
		w.Await("it says what it has found", held.Is(voter.Unformed))
	})
}
