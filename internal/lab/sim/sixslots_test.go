//go:build full

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

func TestRandomOfSix(t *testing.T) { printIfVerbose(play(t, seedsByTier(5, 100), RandomOfSix)) }

func TestRandomWidening(t *testing.T) { printIfVerbose(play(t, seedsByTier(3, 60), RandomWidening)) }

func TestRandomWithWitnessesOfSix(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 30), RandomWithWitnessesOfSix))
}

// servingSix returns a witness of six slots under load, by slot. The first leads.
func servingSix(w *World) []*Process {
	w.Be(LoneWitnessOfSix)
	serving(w)
	return w.Processes()
}

// cutPower drops what the disks have not synced. Those that stay dark fall silent.
func cutPower(all []*Process, dark ...int) (lit []*Process) {
	for _, slot := range dark {
		all[slot].Vanish()
	}
	for _, p := range all {
		p.Dir.PowerCut()
	}
	for slot := range all {
		if !slices.Contains(dark, slot) {
			restart(&all[slot])
			lit = append(lit, all[slot])
		}
	}
	return lit
}

func TestAFleetComesBackWithoutAnyOneWitnessHost(t *testing.T) {
	for dark := range roster.MaxSlots {
		variant(t, fmt.Sprint("slot ", dark), func(w *World) {
			w.WitnessesShape = roster.Six
			five, kept := atRestWithWitnesses(w, 2), save(w, "saved")
			first, other := w.Witnesses[0].Processes(), w.Witnesses[1].Processes()
			cutPower(first, dark)
			cutPower(other, dark)
			cutPower(five)
			w.Require("the group serves within seconds", w.Within(15*second, five[0].Seated))
			kept()
			seated(w, first[dark].Restart(), other[dark].Restart())
		})
	}
}

func TestAWitnessOfSixWaitsForOneOfTwoDarkSlots(t *testing.T) {
	for name, fault := range map[string]func([]*Process){
		"after a power cut": func(six []*Process) { cutPower(six, 4, 5) },
		"after a third voter has restarted": func(six []*Process) {
			each(six[4:], (*Process).Vanish)
			restart(&six[3])
		},
	} {
		variant(t, name, func(w *World) {
			six := servingSix(w)
			kept := save(w, "saved")
			fault(six)
			noRollCall(w, time.Minute)
			restart(&six[5])
			seated(w, six[3], six[5])
			w.Require("only the dark slot is absent", slices.Equal(absentSlots(w), []int{4}))
			kept()
			restart(&six[4])
		})
	}
}

func TestARollCallWaitsAMomentForTheSixthSlot(t *testing.T) {
	scenario(t, func(w *World) {
		six := servingSix(w)
		cutPower(six, 2)
		noRollCall(w, 1400*ms)
		restart(&six[2])
		seated(w, six...)
	})
}

func TestThreeSlotsOfSixCommitNothingWhileOneIsVacant(t *testing.T) {
	scenario(t, func(w *World) {
		six := servingSix(w)
		restart(&six[1])
		w.AwaitNext("handoff: retire")
		pause(six[4:]...)
		w.Throughout(second, "the slot stays vacant", func() bool { return w.Roster().Vacant() })
		resume(six[4:]...)
		seated(w, six...)
	})
}

// The three and the dead one may have been a quorum, with writes that neither the copies nor the other two have.
func TestASlotThatIsLeftOutCountsAsUnaccountedFor(t *testing.T) {
	scenario(t, func(w *World) {
		six := servingSix(w)
		pause(six[:3]...)
		six[5].Kill()
		var copies []*Process
		for _, p := range six[:3] {
			copies = append(copies, p.Twin(p.Dir.Copy()))
		}
		latched(w, copies[0], "could still be a quorum")
		kill(copies...)
		resume(six[:3]...)
		restart(&six[5])
	})
}

func TestThreeVotersOfSixRestartAtNewAddresses(t *testing.T) {
	scenario(t, func(w *World) {
		six := servingSix(w)
		kept := save(w, "saved")
		for slot, p := range six[:3] {
			p.Vanish()
			six[slot] = w.Start(p.Namesake(p.Dir))
			w.PointName(six[slot])
		}
		seated(w, six...)
		kept()
	})
}

func TestAWitnessOfSixNeedsFourCurrentDisks(t *testing.T) {
	scenario(t, func(w *World) {
		six := servingSix(w)
		kept := save(w, "saved")
		six[0].Dir, six[1].Dir = w.NewDirectory(), w.NewDirectory()
		cutPower(six, 5)
		latched(w, six[2], "are empty or damaged")
		restart(&six[5])
		seated(w, six...)
		kept()
	})
}

// This is TestAWitnessWaitsForDarkSlotsThatAloneShowARollback at the limit of six slots: of the four that
// had the last receipt, two are restored and one is dark.
func TestOneHonestDiskOfAWitnessShowsARollback(t *testing.T) {
	scenario(t, func(w *World) {
		w.WitnessesShape = roster.Six
		five := atRestWithWitnesses(w, 1)
		voters := w.Witnesses[0].Processes()
		kill(voters[4:]...)
		save(w, "earlier")
		ofWitness, ofGroup := backUpAll(voters[:2]), backUpAll(five)
		kept, own := save(w, "saved"), make([]*Directory, len(five))
		for slot, p := range five {
			own[slot] = p.Dir
		}
		w.Run(3 * second) // so that it is in no tail
		kill(voters[:4]...)
		restartAllOn(five, ofGroup)
		restartAllOn(voters[:2], ofWitness)
		restartAll(voters[4:])
		noRollCall(w, time.Minute)
		restart(&voters[2])
		latched(w, five[0], "the witnesses have recorded")
		restartAllOn(five, own)
		seated(w, five...)
		kept()
		restart(&voters[3])
	})
}

func TestAWitnessOfSixIsRecoveredWithoutOneSlot(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true
		six := servingSix(w)
		kept, lit := save(w, "saved"), cutPower(six, 5)
		latched(w, lit[0], "manual")
		recoverGroup(w, lit[0])
		seated(w, lit...)
		kept()
		restart(&six[5])
	})
}

func TestAWitnessIsWidenedWhileItServes(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		kept, era := save(w, "saved"), w.Roster().Era
		seated(w, w.Widen())
		w.Require("it took no roll call", w.Roster().Era == era && !w.Roster().Widening)
		six := w.Processes()
		seated(w, cutPower(six, 0)...)
		kept()
		restart(&six[0])
	})
}

func TestAWitnessIsWidenedOnlyWhenThatIsHarmless(t *testing.T) {
	staysFive := func(w *World) *Process {
		sixth := w.Widen()
		w.Throughout(20*second, "it has five slots", func() bool { return w.Roster().Shape() == roster.Five })
		w.Require("the sixth says why it waits", sixth.Is(voter.Waiting)() && sixth.Status().Grounds == evidence.NotWidened)
		return sixth
	}
	variant(t, "a voter is down", func(w *World) {
		w.Be(LoneWitness)
		_, b, _, _, _ := serving(w)
		b.Kill()
		sixth := staysFive(w)
		seated(w, b.Restart(), sixth)
	})
	variant(t, "the sixth has another slot's disk", func(w *World) {
		w.Be(LoneWitness)
		_, b, _, _, _ := serving(w)
		sixth := w.Widen().RestartOn(b.Dir.Copy())
		refused(w, sixth, evidence.ForeignStorage)
		w.Require("it has five slots", w.Roster().Shape() == roster.Five)
		w.Replace(sixth)
		seated(w, sixth)
	})
}

// A log may have the first step although three slots have gone on without it, as a quorum of five.
func TestASixthSlotCountsInNoRollCallUntilItHasBeenSeated(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		serving(w)
		kept := save(w, "saved")
		w.Widen()
		w.AwaitNext("handoff: widen")
		six := w.Processes()
		lit := cutPower(six, 0)
		noRollCall(w, time.Minute)
		w.Require("it says what it waits for", lit[0].Is(voter.RecoveryRequired)() && slices.Contains(lit[0].Status().Evidence, "slot 0 has no process that answers"))
		restart(&six[0])
		seated(w, six...)
		kept()
	})
}

func TestAWitnessOfSixThatSharesHostsRestartsWithoutOneOnlyIfNoneRanAlone(t *testing.T) {
	variant(t, "after a power cut", func(w *World) {
		w.WitnessesShape = roster.Six
		x, six := sharingWitness(w)
		kept := save(w, "saved")
		x.Run(5 * second)
		seated(x, cutPower(six, 0)...)
		kept()
		restart(&six[0])
	})
	variant(t, "four ran alone, of which three are restored and one stays dark", func(w *World) {
		w.WitnessesShape = roster.Six
		x, six := sharingWitness(w)
		x.Isolate(six[4:]...)
		backups := backUpAll(six)
		save(w, "saved")
		w.Run(10 * second)
		x.Excuse()
		kill(six...)
		x.Heal()
		restartAllOn(six[:3], backups)
		restartAll(six[4:])
		latched(x, six[0], "it shares its groups' hosts")
		restart(&six[3])
	})
}
