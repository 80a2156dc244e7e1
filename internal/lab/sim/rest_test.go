package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// These states used to last for ever. Random runs found each of them.

func TestACopyThatCannotReachTheLeaderItCopiesSaysWhyItWaits(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		clone := w.Start(a.Namesake(a.Dir.Copy()).Binding(a.bound))
		apart := w.Catch(func(p Packet) bool { return p.From == a && p.To == clone || p.From == clone && p.To == a })
		heldOff(w, clone)
		apart.Lift()
	})
}

// Seed 93373513 found this. The leader's name leads to a process that has held itself off, and that no refusal reaches.
func TestACopyWithTheLeadersNameSendsClientsOnThoughNoRefusalReachesIt(t *testing.T) {
	scenario(t, func(w *World) {
		a, _, _, _, _ := serving(w)
		w.Catch(func(p Packet) bool { r, ok := p.Body.(*message.Ruling); return ok && r.Refusal != "" })
		clone := w.Start(a.Namesake(a.Dir))
		w.Await("it has been told to wait", func() bool { return clone.Status().Leader != nil })
		silence := w.Catch(func(p Packet) bool { return p.From == a && p.To == clone })
		heldOff(w, clone)
		silence.Lift()
		noClientIsStranded(w, clone)
	})
}

func TestALearnerIsAbandonedIfTheGroupCannotDoWithoutItsIncumbent(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		b.Pause()
		retiring := w.Catch(func(p Packet) bool { return p.To != b && p.To.Slot == b.Slot && is[message.Raft](p) })
		twin := b.Twin(b.Dir.Copy())
		w.Await("the copy is admitted", twin.Is(voter.Joining))
		kill(d, e)
		b.Resume()
		retiring.Lift()
		w.Await("the copy is refused", twin.Is(voter.Refused))
		restart(&d, &e)
	})
}

// An operator has named the learner, so it waits for a third voter for as long as that takes.
func TestACopyIsRefusedWhileAHandoffOfItsSlotWaits(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		kill(d, e)
		named := b.Twin(w.NewDirectory())
		w.Replace(named)
		w.Await("the named process is admitted", named.Is(voter.Joining))
		clone, empty := b.Twin(b.Dir.Copy()), b.Twin(w.NewDirectory())
		refused(w, clone, evidence.SupersededStorage)
		refused(w, empty, evidence.IncumbentAnswers)
		empty.Kill()
		restart(&d, &e)
		seated(w, named)
	})
}

func TestACopyOfAWaitingLearnerIsHeldOffUntilThatDies(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		kill(d, e)
		named := b.Twin(w.NewDirectory())
		w.Replace(named)
		w.Await("the named process is admitted", named.Is(voter.Joining))
		clone := named.Twin(named.Dir.Copy())
		heldOff(w, clone)
		w.Throughout(5*second, "it stays out", clone.keptOut)
		named.Vanish()
		abandoned := w.Within(6*second, func() bool { return !w.Roster().Seats[b.Slot].Learner.Exists() })
		w.Require("the learner is soon given up, since the copy may be its restart", abandoned)
		restart(&d, &e)
	})
}

// By the voter's seal the copy is superseded, but it also has the learner's, which may become current.
func TestACopyOfALearnerOnSupersededStorageIsHeldOff(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, d, e := serving(w)
		old := supersede(w, &b)
		kill(d, e)
		named := b.Twin(old)
		w.Replace(named)
		w.Await("the named process is admitted", named.Is(voter.Joining))
		clone := named.Twin(named.Dir.Copy())
		heldOff(w, clone)
		kill(clone)
		restart(&d, &e)
	})
}

func TestTwoSlowProcessesAtOneAddressDoNotTakeTheSlotInTurn(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		w.Idle(100 * time.Hour)
		b.Dir.Slow(Slowness{Sync: 2 * second})
		b.Pause()
		w.Start(b.Namesake(b.Dir).Binding(b.bound))
		w.AwaitNext("handoff: admit")
		b.Resume()
		w.Run(5 * time.Minute)
		before := w.Count("handoff: admit")
		w.Run(5 * time.Minute)
		w.Require("the slot has settled", w.Count("handoff: admit") == before)
	})
}

func TestASlowReaderGivesUpOnADirectoryThatKeepsChanging(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint = 1
		_, b, _, _, _ := w.Form()
		w.StartLoad(second)
		twin := b.Twin(b.Dir)
		missEveryFile(w, twin, b.Dir, 5*second)
		w.Await("it is held off", twin.isHeldOff)
		twin.Kill()
	})
}

func TestTheOnlyProcessThatSawTheDeathsCallsTheRollThoughItIsNotChosen(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		stale := e.Twin(e.Dir.Copy())
		refused(w, stale, evidence.IncumbentAnswers)
		kill(a, b, c, d, e)
		w.Run(100 * ms)
		var five []*Process
		for _, p := range []*Process{a, b, c, d, e} {
			p.vanished, w.referee.silent[p.Slot] = true, true
			five = append(five, w.Start(p.Namesake(p.Dir)))
		}
		seated(w, five...)
	})
}
