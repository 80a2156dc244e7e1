//go:build full

package sim

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// In these scenarios a group applies a step of a move, of which neither of its records hears.

// holdStep returns that group, and its disks from before the step.
func holdStep(f *Fleet, m *keyspace.Move, step string) (w *World, backups []*Directory) {
	w = f.Groups[m.Source]
	if step == stepInstalled {
		w = f.Groups[m.Target]
	}
	cutIf := func(isNext bool) bool {
		if isNext && backups == nil {
			backups = backUpAll(w.Processes())
			for _, x := range f.Witnesses {
				deafen(x, w)
			}
		}
		return false
	}
	cutIf(step == stepFrozen)
	f.catch = func(b *courier.Batch) bool { return cutIf(step == stepInstalled && b.First+len(b.Pieces) == b.Of) }
	f.holdReceipt = func(r courier.Receipt, _ func()) bool {
		return cutIf(step == stepDropped && r.Stage == keyspace.Installed)
	}
	f.Send(f.Leader(), session.MoveOp(session.Freeze, m), timeout, func(Reply) {})
	f.Await("the step is next", func() bool { return backups != nil })
	f.catch, f.holdReceipt = nil, nil
	f.Run(5 * second)
	f.Require("the step has been applied", f.Count(step) > 0)
	return w, backups
}

func mendWitnesses(w *World) {
	for _, x := range w.Witnesses {
		x.mend()
	}
}

// recoverOn is [Fleet.Disaster], but it never ends the witnesses' faults.
func recoverOn(f *Fleet, w *World, backups [roster.DataSlots]*Directory) {
	f.Destroy(w, backups)
	recoverGroup(w, w.processes[0])
}

// restartEach makes a check after each voter's handoff.
func restartEach(w *World, check func()) {
	five := w.Processes()
	for i := range five {
		restart(&five[i])
		awaitSeats(w, five)
		w.Run(2 * second)
		check()
	}
}

func TestARollbackOfAStepThatNoRecordHasLosesNoSession(t *testing.T) {
	t.Parallel()
	const finish, recovered, rolledBack = "a command finishes moves", "the other group is recovered", "it is recovered from before the move"
	for _, step := range []string{stepFrozen, stepInstalled, stepDropped} {
		for _, meanwhile := range []string{"nothing", finish, recovered, rolledBack} {
			if step == stepDropped && meanwhile == rolledBack {
				continue // that recovery gives up the only copy
			}
			t.Run(step+", "+meanwhile, func(t *testing.T) {
				ownersScenario(t, 2, func(f *Fleet, kept func()) {
					early := [][roster.DataSlots]*Directory{f.Groups[0].BackUp(), f.Groups[1].BackUp()}
					m := f.Sign(1, ue)
					w, backups := holdStep(f, m, step)
					switch other := f.Groups[1-w.group]; meanwhile {
					case finish:
						command := f.Move(1)
						defer command.Succeed()
					case recovered:
						recoverOn(f, other, other.BackUp())
					case rolledBack:
						recoverOn(f, other, early[other.group])
					}
					f.Run(5 * second)

					five := w.Processes()
					restartAllOn(five, backups)
					mendWitnesses(w)
					seated(w, five...)
					f.Finish(m)
					servedBy(f, 1)
					kept()
				})
			})
		}
	}
}

func TestASourceThatGoesBackUnnoticedHasNotSentItsParcel(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		m := f.Sign(1, ue)
		source, backups := holdStep(f, m, stepFrozen)
		leader := leaderOf(f, 0)
		f.Isolate(leader)
		f.Await("another voter leads", func() bool { return f.Leader() != nil && f.Leader() != leader })
		f.Heal()
		f.Run(3 * second)
		five := source.Processes()
		restartAllOn(five, backups)
		mendWitnesses(source)
		seated(source, five...)
		target := leaderOf(f, 1).Status()
		f.Require("the target has heard nothing of the move", len(target.HashSlots)+len(target.Moves) == 0)
		f.Finish(m)
		kept()
	})
}

func TestAFreezeThatNoRecordHasSendsNoParcelWhoeverLeads(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		m := f.Sign(1, ue)
		source, _ := holdStep(f, m, stepFrozen)
		restartEach(source, func() {
			f.Require("the target has been sent nothing", f.Count(stepStaging)+f.Count(stepInstalled) == 0)
		})
		mendWitnesses(source)
		f.Finish(m)
		kept()
	})
}

func TestAnInstallThatNoRecordHasIsNeitherServedNorBelieved(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		m := f.Sign(1, ue)
		target, _ := holdStep(f, m, stepInstalled)
		restartEach(target, func() {
			f.Require("it shows nothing", askGroup(f, 1, get("ue")).Refusal != nil)
			f.Require("the source keeps the parcel", instruct(f, m) == keyspace.Frozen)
		})
		mendWitnesses(target)
		f.Finish(m)
		kept()
	})
}

func TestATargetWaitsForTheParcelThatASilentSourceHolds(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		target, _ := holdStep(f, f.Sign(1, ue), stepInstalled)
		pause(f.Processes()...)
		f.Destroy(target, noDisks)
		mendWitnesses(target)
		f.Recover(target)
		resume(f.Processes()...)
		servedBy(f, 1)
		kept()
	})
}

func TestAParcelThatLingersDoesNotDisplaceALaterMove(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		f.holdReceipt = func(r courier.Receipt, _ func()) bool { return r.Stage == keyspace.Installed }
		out := f.Sign(1, ue)
		instruct(f, out)
		servedBy(f, 1)
		f.Require("the source still has the parcel", instruct(f, out) == keyspace.Frozen)
		f.Owners = f.Owners.With(out.HashSlots...)
		back := f.Sign(0, ue)
		instruct(f, back)
		f.Run(5 * second)
		f.holdReceipt = nil
		f.Finish(back)
		servedBy(f, 0)
		kept()
	})
}
