package sim

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/voter"
)

// In these scenarios no intact log names a seal that the storage has, so it cannot show that a leader is behind it.

// followerOfTheNextLeader suspends the leader, and returns it and a follower of its successor.
func followerOfTheNextLeader(w *World) (sleeper, follower *Process) {
	sleeper = w.Leader()
	w.Catch(func(packet Packet) bool { return packet.To == sleeper && sleeper.paused }) // or it would wake to the news
	sleeper.Suspend()
	w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != sleeper })
	all := w.Processes()
	return sleeper, all[slices.IndexFunc(all, func(p *Process) bool { return p != w.Leader() && p != sleeper })]
}

func isForLackOfASeal(g evidence.Grounds) bool {
	return g == evidence.SupersededStorage || g == evidence.ForeignStorage
}

// onlyTheSleeperRules wakes a deposed leader where it and p hear only each other, and requires that p does not believe it.
// The sleeper is first given some claims, since the next may come only after it has stepped down.
func onlyTheSleeperRules(w *World, sleeper, p *Process, claims ...Packet) {
	ruled := false
	trap := w.Catch(func(packet Packet) bool {
		r, ok := packet.Body.(*message.Ruling)
		ruled = ruled || ok && packet.From == sleeper && isForLackOfASeal(r.Refusal)
		return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
	})
	w.Run(100 * ms)
	sleeper.Resume()
	for _, claim := range claims {
		claim.To = sleeper
		claim.deliver()
	}
	w.Throughout(3*second, "it does not believe that", func() bool { return !isForLackOfASeal(p.Status().Grounds) })
	w.Require("the sleeper has ruled against it, unless that needs a receipt", ruled || w.witnessed())
	trap.Lift()
}

func TestALeaderThatSleptCallsNoBusyDirectoryOfAVoterSuperseded(t *testing.T) {
	scenario(t, func(w *World) {
		w.Limits.Checkpoint = 1
		w.Form()
		w.StartLoad(100 * ms)
		w.Run(second)
		sleeper, p := followerOfTheNextLeader(w)
		restart(&p)
		seated(w, p)
		w.Run(second)
		twin := p.Twin(p.Dir)
		missEveryFile(w, twin, p.Dir, 100*ms)
		claims := w.Catch(func(packet Packet) bool { return packet.From == twin && is[message.Claim](packet) && sleeper.paused })
		w.Await("it gives up reading the log, and claims", func() bool { return len(claims.Caught) > 0 })
		onlyTheSleeperRules(w, sleeper, twin, claims.Caught[0])
		claims.Lift()
		refused(w, twin, evidence.IncumbentAnswers)
		twin.Kill()
	})
}

// The voter is sent no entry of the new term, and yet drops the seal that the sleeper knows, because of two copies.
func TestALeaderThatSleptCallsNoVotersOwnStorageSupersededThoughItsLogLags(t *testing.T) {
	scenario(t, func(w *World) {
		_, _, _, _, p := serving(w)
		laggard := p
		entries := w.Catch(func(packet Packet) bool { return packet.To == laggard && is[message.Raft](packet) })
		sleeper, _ := followerOfTheNextLeader(w)
		for range 2 {
			twin := p.Twin(p.Dir.Copy())
			w.Await("the copy is refused", twin.Is(voter.Refused))
			twin.Kill()
			w.Run(5 * second)
		}
		restart(&p)
		entries.Lift()
		onlyTheSleeperRules(w, sleeper, p)
		seated(w, p)
	})
}

// The voter writes its log and seal from memory into the other slot's storage that has been put in place of its own.
// It had yet to mark its storage as a voter's, or the sleeper would call that superseded.
func TestALeaderThatSleptCallsNoVotersSalvagedStorageForeign(t *testing.T) {
	scenario(t, func(w *World) {
		serving(w)
		sleeper, p := followerOfTheNextLeader(w)
		restart(&p)
		isVoter := func() bool { return w.Roster().Seats[p.Slot].Voter.Boot == p.self.Boot }
		news := w.Catch(func(packet Packet) bool { return packet.To == p && (w.Roster().Seats[p.Slot].Retired || isVoter()) })
		w.Await("it has the slot, and has not heard so", isVoter)
		news.Lift()
		claims := w.Catch(func(packet Packet) bool { return packet.From == p && is[message.Claim](packet) && sleeper.paused })
		p.Dir.Swap(w.Leader().Dir.Copy())
		save(w, "so that it writes")
		w.Await("it claims", func() bool { return len(claims.Caught) > 0 })
		onlyTheSleeperRules(w, sleeper, p, claims.Caught[0])
		claims.Lift()
		seated(w, p)
	})
}

func TestADamagedOldCopyIsRefusedOnceItsLeaderHasShownAQuorum(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		backup := damage(supersede(w, &b))
		clone := b.Twin(backup)
		refused(w, clone, evidence.SupersededStorage)
		b.Kill()
		w.Throughout(10*second, "it stays refused", clone.saysRefusedForGood)
		clone.Kill()
		restart(&b)
	})
}

// The refusal that the leader cannot confirm is not shown, but a roll call must find it.
func TestADamagedOldCopyStoresTheRefusalOfALeaderThatHasNoQuorum(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, _, _, _ := serving(w)
		backup := damage(supersede(w, &b))
		clone := b.Twin(backup)
		clone.Pause()
		w.Await("the first voter leads", a.leads)
		stored := false
		trap := w.Catch(func(packet Packet) bool {
			claim, ok := packet.Body.(*message.Claim)
			stored = stored || ok && packet.From == clone && claim.Storage.Refused != evidence.Refusal{}
			return (packet.To == a || packet.To == clone) != (packet.From == a || packet.From == clone)
		})
		clone.Resume()
		w.Throughout(3*second, "it does not say that it is refused", func() bool { return !clone.Is(voter.Refused)() })
		w.Require("it has stored the refusal", stored)
		trap.Lift()
		refused(w, clone, evidence.SupersededStorage)
		clone.Kill()
	})
}

// A leader of the older build neither names its term nor waits for a quorum round.
func TestADeposedLeaderOfAnOlderBuildCannotCallAVotersOwnStorageSuperseded(t *testing.T) {
	trialScenario(t, func(w *World) {
		serving(w)
		asOlderBuild(w)
		sleeper, p := followerOfTheNextLeader(w)
		restart(&p)
		seated(w, p)
		w.Run(second)
		restart(&p)
		w.Catch(func(packet Packet) bool {
			return (packet.To == sleeper || packet.To == p) != (packet.From == sleeper || packet.From == p)
		})
		w.Run(100 * ms)
		sleeper.Resume()
		w.Require("it never says that it is refused", !w.Within(3*second, p.Is(voter.Refused)))
	})
}
