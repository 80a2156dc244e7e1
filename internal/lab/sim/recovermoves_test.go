package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// In these scenarios groups are rolled back, lost or copied, and only their records remember their moves.

// ownersScenario runs a script on so many groups, of which the first has every hash slot and the session "ue".
func ownersScenario(t *testing.T, groups int, script func(f *Fleet, kept func())) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 1, groups)
		f.FormAll()
		f.StartLoad(time.Hour)
		kept := save(f.World, "ue")
		f.Run(second) // so that a backup of any disk has it
		script(f, kept)
		f.Settle()
	})
}

var (
	noDisks [roster.DataSlots]*Directory
	ue      = hashSlotOf([]byte("ue"))
	beside  = keyspace.Range{First: ue.First + 1, Last: ue.First + 1}
)

func moveTo(f *Fleet, target int) { f.Finish(f.Sign(target, ue)) }

func answerOf(f *Fleet, group int, op session.Op) (reply Reply) {
	f.Await("the group answers", func() bool {
		reply = askGroup(f, group, op)
		return reply.Refusal == nil || reply.Refusal == notServed
	})
	return reply
}

// servedBy requires that just these groups answer for "ue".
func servedBy(f *Fleet, groups ...int) {
	for _, group := range groups {
		f.Await("its parcel has arrived", func() bool { return answerOf(f, group, get("ue")).Refusal == nil })
	}
	for group := range f.Groups {
		f.Require(fmt.Sprint("its owners are ", groups), (answerOf(f, group, get("ue")).Refusal == nil) == slices.Contains(groups, group))
	}
}

func staysLatched(w *World) {
	all := func() bool {
		return !slices.ContainsFunc(w.processes, func(p *Process) bool { return !p.Is(voter.RecoveryRequired)() })
	}
	w.Await("all five latch", all)
	noRollCall(w, 15*second)
	w.Require("the latch holds, and none is ready", all() && !slices.ContainsFunc(w.Processes(), (*Process).Ready))
}

func loseEveryBatch(*courier.Batch) bool { return true }

// deafen keeps one group's notes from a witness.
func deafen(x *Witness, w *World) { x.DeafTo = func(p *Process) bool { return p.world == w } }

// A session moves from group 0 to 1, and on to 2. Each group then goes back to when it had made so many of those moves.
func TestEveryRollbackAcrossTwoMovesKeepsTheOwnerAndListsWhatIsLost(t *testing.T) {
	t.Parallel()
	const groups, latest = 3, 2
	for n := range groups*groups*groups - 1 {
		moments := [groups]int{n / 9, n / 3 % 3, n % 3}
		t.Run(fmt.Sprint(moments), func(t *testing.T) {
			ownersScenario(t, groups, func(f *Fleet, _ func()) {
				backups := map[*World][roster.DataSlots]*Directory{}
				var rolledBack []*World
				for moment := range latest {
					for group, w := range f.Groups {
						if moments[group] == moment {
							backups[w] = w.BackUp()
							rolledBack = slices.Insert(rolledBack, f.rng.IntN(len(rolledBack)+1), w)
						}
					}
					moveTo(f, moment+1)
				}
				for _, w := range rolledBack {
					f.Destroy(w, backups[w])
				}
				for _, w := range rolledBack {
					f.Recover(w)
				}
				servedBy(f, 2)
				sentAgain := moments[1] == 1 && slices.Index(rolledBack, f.Groups[1]) < slices.Index(rolledBack, f.Groups[2])
				survives := moments[2] == latest || sentAgain
				f.Require(fmt.Sprint("that it survives is ", survives), survives == (answerOf(f, 2, get("ue")).Status == session.OK))
				f.Require("a plan has listed just its loss", survives != f.isListed(ue.First))
			})
		})
	}
}

func TestARollbackAcrossAFinishedMoveLatchesEitherSide(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"source", "target"} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				w := f.Groups[side]
				five := w.Processes()
				backups := backUpAll(five)
				moveTo(f, 1)
				restartAllOn(five, backups)
				staysLatched(w)
				f.Recover(w)
				servedBy(f, 1)
			})
		})
	}
}

func TestAGroupThatIsOutOfReachDuringARecoveryIsNoSecondOwner(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		source := f.BackUp()
		moveTo(f, 1)
		for _, p := range f.Groups[1].Processes() {
			p.Pause()
		}
		f.Disaster(f.World, source)
		for _, p := range f.Groups[1].Processes() {
			p.Resume()
		}
		servedBy(f, 1)
		kept()
	})
}

func TestAGroupThatIsOnTheWrongDisksDuringARecoveryIsNoSecondOwner(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		source, target := f.BackUp(), f.Groups[1]
		moveTo(f, 1)
		own := target.Processes()
		f.Destroy(target, noDisks)
		f.Disaster(f.World, source)
		target.ManualRollCall = false
		for _, p := range own {
			target.inSlot(p.Slot)[0].Kill()
			target.Start(p.Place)
		}
		servedBy(f, 1)
		kept()
	})
}

func TestAParcelIsNotSentUntilEveryRecordHasTheFreeze(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		before, sent := f.BackUp(), false
		f.catch = func(*courier.Batch) bool { sent = true; return false }
		withFreeze := f.CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && e.Holdings != nil })
		f.Require("it is frozen", instruct(f, f.Sign(1, ue)) == keyspace.Frozen)
		f.Throughout(10*second, "nothing is sent", func() bool { return !sent })
		f.Destroy(f.World, before)
		withFreeze.Lift()
		f.Recover(f.World)
		kept()
	})
}

func TestAParcelIsHeldUntilEveryRecordHasTheInstall(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		target, m := f.Groups[1], f.Sign(1, ue)
		withInstall := target.CatchQueries(func(e Exchange) bool {
			return e.Holdings != nil && e.Holdings.Ownership(fleetName, 1, 1).Serves(ue.First)
		})
		stepper(f, m)(slices.Index(steps, stepInstalled))
		f.Run(10 * second)
		f.Require("the source has not dropped it", instruct(f, m) == keyspace.Frozen)
		f.Destroy(target, noDisks)
		withInstall.Lift()
		f.Recover(target)
		servedBy(f, 1)
		kept()
	})
}

// One record has the step, and is lost with the group's disks. The other must not be behind what the other group has acted on.
func TestOneRecordAloneSettlesNoStep(t *testing.T) {
	t.Parallel()
	for side, step := range []string{stepFrozen, stepInstalled} {
		t.Run(step, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				w, next := f.Groups[side], steps[slices.Index(steps, step)+1]
				before := w.BackUp()
				if step == stepFrozen {
					deafen(f.Witnesses[1], w)
				}
				f.catch = func(b *courier.Batch) bool {
					if len(b.Pieces) > 0 { // the announcement is settled by now
						deafen(f.Witnesses[1], w)
					}
					return false
				}
				stepper(f, f.Sign(1, ue))(slices.Index(steps, step))
				f.Require("it still lists both records", len(w.Roster().Records) == 2)
				f.Throughout(500*ms, "the other group waits", func() bool { return f.Count(next) == 0 })
				f.Destroy(w, before)
				f.Witnesses[0].LoseRecords()
				f.Witnesses[1].mend()
				f.Recover(w)
				kept()
			})
		})
	}
}

func TestAWitnessThatFallsSilentHoldsUpAMoveForSecondsOnly(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		f.Witnesses[f.rng.IntN(2)].Down = true
		began := f.now
		stepper(f, f.Sign(1, ue))(slices.Index(steps, stepInstalled))
		f.Require("the target serves within four seconds", f.now < began+4*second)
		kept()
	})
}

func TestNothingIsFrozenWhileAWitnessIsSilent(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		f.Witnesses[1].Down = true
		f.Run(5 * second)
		command := f.Move(1, ue)
		f.AwaitNext(stepFrozen)
		f.Require("the source has dropped the witness first", len(f.Roster().Records) == 1)
		command.Succeed()
		kept()
	})
}

func TestAFrozenHashSlotIsSentAgainByItsRecoveredSource(t *testing.T) {
	t.Parallel()
	for _, disks := range []string{"before the freeze", "after the freeze", "empty"} {
		t.Run(disks, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				backups := map[string][roster.DataSlots]*Directory{"before the freeze": f.BackUp()}
				lost := f.Do(create(f.World, "{ue}later")).Fence
				freeze(f, "ue")
				f.Run(second)
				backups["after the freeze"] = f.BackUp()
				savePastTails(f.World, "elsewhere")
				f.Disaster(f.World, backups[disks])
				f.catch = nil
				servedBy(f, 1)
				f.Require("the plan shows it if it is empty", f.isOwnedUpTo(ue.First) == (disks == "empty"))
				f.Require("no fence is given out again", f.Do(create(f.World, "{ue}next")).Fence > lost)
				if disks != "empty" {
					kept()
				}
			})
		})
	}
}

func TestAnEmptyParcelCarriesTheCeilingOfASourceWhoseClockWasFast(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		for _, p := range f.Processes() {
			p.Restart().clock.wall = time.Hour
		}
		f.AwaitNext("roll call: era in effect")
		lost := f.Do(session.Op{Kind: session.Create, Key: []byte("{ue}fast"), Owner: []byte("a")}).Fence
		f.Require("the counter is ahead", lost > uint64(epoch.Add(time.Hour).UnixMicro()))
		freeze(f, "ue")
		f.Run(second)
		f.Disaster(f.World, noDisks)
		f.catch = nil
		f.Require("no fence is given out again", f.Do(session.Op{Kind: session.Create, Key: []byte("{ue}next"), Owner: []byte("a")}).Fence > lost)
	})
}

func TestALostSourcesLastBatchMakesNoSecondOwner(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		var last *courier.Batch
		f.catch = func(b *courier.Batch) bool {
			if last == nil && b.First+len(b.Pieces) == b.Of {
				last = b
			}
			return last != nil
		}
		instruct(f, f.Sign(1, ue))
		f.Await("the last batch is sent", func() bool { return last != nil })
		f.Disaster(f.World, noDisks)
		op, _ := last.Op()
		answerOf(f, 1, *op)
		servedBy(f, 1)
		f.catch = nil
		f.AwaitNext(stepDropped)
		kept()
	})
}

func TestALateParcelDoesNotReviveAHashSlotInARecoveredGroup(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		replay := recordBatches(f, func() { moveTo(f, 1) })
		moveTo(f, 0)
		f.Disaster(f.Groups[1], noDisks)
		replay()
		servedBy(f, 0)
		kept()
	})
}

// recordBatches returns a function that delivers again all the batches that were sent during another.
func recordBatches(f *Fleet, during func()) (replay func()) {
	var batches []*courier.Batch
	f.catch = func(b *courier.Batch) bool { batches = append(batches, b); return false }
	during()
	f.catch = nil
	return func() {
		for _, b := range batches {
			op, _ := b.Op()
			answerOf(f, b.Move.Target, *op)
		}
	}
}

// A record does not say where one move ends, so the source makes one parcel for two. The target has installed the first, and may have passed it on.
func TestATargetTakesTheRestOfAParcelOfWhichItHasAPart(t *testing.T) {
	t.Parallel()
	for owner := 1; owner <= 2; owner++ {
		t.Run(fmt.Sprint("now in group ", owner), func(t *testing.T) {
			ownersScenario(t, 3, func(f *Fleet, _ func()) {
				before, first := f.BackUp(), f.Sign(1, ue)
				f.holdReceipt = func(r courier.Receipt, _ func()) bool { return r.Stage == keyspace.Installed }
				instruct(f, first)
				servedBy(f, 1)
				answerOf(f, 1, session.Op{Kind: session.Delete, Key: []byte("ue"), Fence: answerOf(f, 1, get("ue")).Fence})
				f.Owners = f.Owners.With(first.HashSlots...)
				if owner == 2 {
					instruct(f, f.Sign(2, ue))
					servedBy(f, 2)
				}
				f.catch = loseEveryBatch
				rest := f.Sign(1, beside)
				instruct(f, rest)
				f.Run(second)
				f.Disaster(f.World, before)
				f.catch, f.holdReceipt = nil, nil
				f.Finish(rest)
				servedBy(f, owner)
				f.Require("the deleted session has not come back", answerOf(f, owner, get("ue")).Status == session.NotFound)
			})
		})
	}
}

func TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		m := f.Sign(1, ue)
		stepper(f, m)(slices.Index(steps, stepDropped))
		f.Disaster(f.Groups[1], noDisks)
		f.Require("a repeated order finds it dropped", instruct(f, m) == keyspace.Dropped)
		f.Require("the plan lists it", f.isListed(ue.First))
		servedBy(f, 1)
	})
}

func TestAGroupThatHasLostItsRecordsGetsWhatTheOthersLeave(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"source", "target"} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				w, other := f.Groups[side], f.Groups[1-side]
				before := w.BackUp()
				moveTo(f, 1)
				f.Destroy(w, before)
				for _, x := range f.Witnesses {
					x.LoseRecords()
					other.AwaitNext("records: one is put to use")
				}
				f.Recover(w)
				servedBy(f, 1)
			})
		})
	}
}

func TestAThiefsInventedMoveIsNeverSigned(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		f.Finish(f.Sign(1, beside))
		f.catch = loseEveryBatch
		frozen := f.Sign(2, beside)
		instruct(f, frozen)
		f.Run(second)
		invented := *frozen
		invented.HashSlots = []keyspace.Range{{First: ue.First, Last: ue.Last, Group: 2, Epoch: 1}, frozen.HashSlots[0]}
		var signed []keyspace.Range
		for _, s := range moves.Finishes(f.awaitCensus(), moves.Reports{1: {Moves: []keyspace.Move{invented, *frozen}}}) {
			if s.Finish != nil {
				signed = append(signed, s.Finish.HashSlots...)
			}
		}
		f.Require("only what the records show is signed", slices.Equal(signed, frozen.HashSlots))
	})
}

// That can happen if the group's last era serves out of sight while the operator reads the plan.
func TestARecoverFailsIfHashSlotsHaveMovedSinceItsPlan(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		before, planned := f.BackUp(), orders.NewGrant(fleetName, 1, 0, f.awaitCensus().Groups[0].Holdings, operatorKey)
		moveTo(f, 1)
		f.Destroy(f.World, before)
		staysLatched(f.World)
		era, p := f.Roster().Era, f.processes[0]
		f.Survey(p, func(survey orders.Plan) {
			stale, _ := survey.Order(orders.Recover, f.operatorsClock())
			stale.Grant = planned
			f.give(p, stale)
		})
		f.AwaitNext("roll call: promise made")
		f.Throughout(10*second, "no era begins", func() bool { return f.Roster().Era == era })
		f.Recover(f.World)
		servedBy(f, 1)
		kept()
	})
}

func TestARecoverGoesByTheLaterRecord(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		before := f.BackUp()
		deafen(f.Witnesses[1], f.World)
		alone := f.CatchQueries(func(e Exchange) bool { return len(e.List) == 1 }) // so the records go on listing each other
		stepper(f, f.Sign(1, ue))(slices.Index(steps, stepFrozen))
		f.Await("the source tries to drop the record that lacks the freeze", func() bool { return len(alone.Caught) > 0 })
		f.Destroy(f.World, before)
		alone.Lift()
		f.Witnesses[1].mend()
		f.Recover(f.World)
		servedBy(f, 1)
		kept()
	})
}

func TestAGroupThatHasLostItsRecordsStillTakesAParcelThatIsOnItsWay(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		thaw := freeze(f, "ue")
		f.Destroy(f.Groups[1], noDisks)
		for _, x := range f.Witnesses {
			x.LoseRecords()
			f.AwaitNext("records: one is put to use")
		}
		f.Recover(f.Groups[1])
		thaw()
		kept()
	})
}

func TestARecordLeftWithAFormerWitnessHoldsUpNoRecovery(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		w := f.Groups[0]
		w.Configured = []int{1}
		f.Run(5 * second)
		moveTo(f, 1) // which the record at witness 0 does not show
		f.Destroy(w, noDisks)
		f.Witnesses[1].LoseRecords()
		f.AwaitNext("records: one is put to use")
		f.Recover(w)
		servedBy(f, 1)
		kept()
	})
}

// Each group goes back to an earlier step, or to nothing, and the side is recovered while the other is still silent.
func TestRecoverOnBothSidesAtEachStepLeavesOneOwner(t *testing.T) {
	atEachStep(t, func(f *Fleet, step int, side *World) {
		var backups [2][roster.DataSlots]*Directory
		advanceTo, backedUpAt := stepper(f, f.Sign(1, everything)), [2]int{f.rng.IntN(step + 2), f.rng.IntN(step + 2)}
		for earlier := range step + 1 {
			advanceTo(earlier)
			for group, w := range f.Groups {
				if backedUpAt[group] == earlier {
					backups[group] = w.BackUp()
				}
			}
		}
		other := f.Groups[1-side.group]
		f.Destroy(other, backups[other.group])
		f.Disaster(side, backups[side.group])
		f.Recover(other)
	})
}

func TestAMoveFinishesThoughLaterNotesOvertakeEveryReceipt(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		var write func()
		write = func() {
			if source := f.Leader(); source != nil && f.Witnesses[0].Delay > 0 {
				f.Send(source, new(expiring("busy", 0)), timeout, func(Reply) {})
				f.After(100*ms, write)
			}
		}
		f.Witnesses[0].Delay, f.Witnesses[1].Delay = 200*ms, 400*ms
		write()
		moveTo(f, 1)
		kept()
	})
}

// The source sends pieces of one parcel, and after its recovery joins that with another.
func TestPiecesOfAParcelThatItsSourceHasLostGiveWay(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, kept func()) {
		before := f.BackUp()
		f.catch = func(b *courier.Batch) bool { return b.First > 0 || !b.Move.Has(ue.First) }
		stepper(f, f.Sign(1, ue))(slices.Index(steps, stepStaging))
		instruct(f, f.Sign(1, beside))
		f.Run(second)
		f.Disaster(f.World, before)
		f.catch = nil
		servedBy(f, 1)
		kept()
	})
}
