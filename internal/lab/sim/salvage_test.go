//go:build full

package sim

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// stillHas insists that a group serves a session which it has been brought.
func stillHas(f *Fleet, group int, key string) (reply Reply) {
	f.Await("the owner answers", func() bool { reply = answerOf(f, group, get(key)); return reply.Refusal == nil })
	f.Require(key+" is still there", reply.Status == session.OK)
	return reply
}

func carryOut(f *Fleet, plan *rescue.Plan) {
	f.Require("the plan needs no choice", len(plan.Forks()) == 0)
	f.Require("the plan gives up no copy", !plan.GivesUpCopies())
	for _, part := range slices.Concat(plan.Stages...) {
		f.Require("the plan starts no hash slot empty", len(part.Missing) == 0)
		awaitPart(f, plan, part)
	}
}

// bar begins a shrink to one group, after which no move is made again to another.
func bar(f *Fleet) {
	askGroup(f, 0, *session.AmendOp(&keyspace.Amendment{FirstGroups: 1, Bar: keyspace.Bar{Serial: 1, From: 1}}))
}

func TestARollbackDuringASecondMoveKeepsTheOnlySessions(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() {
			moveTo(f, 1)
			f.catch = func(*courier.Batch) bool { return true }
			instruct(f, f.Sign(2, ue))
		})
		f.catch = nil
		recoverAllLosingNoHashSlot(f)
		servedBy(f, 2)
		stillHas(f, 2, "ue")
	})
}

func TestAGroupThatIsBeingRetiredGetsItsSessionsBack(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		var lost Reply
		rollBackAcross(f, func() {
			moveTo(f, 1)
			bar(f)
			lost = askGroup(f, 1, create(f.World, "{ue}lost"))
		})
		recoverAllLosingNoHashSlot(f)
		servedBy(f, 1)
		stillHas(f, 1, "ue")
		f.Require("its fence is above every lost one", answerOf(f, 1, get("ue")).Fence > lost.Fence)
	})
}

func TestATargetThatCanAwaitNoParcelTakesItFromItsServingSource(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		target, m := f.Groups[1], f.Sign(1, ue)
		confirmed := false
		f.holdReceipt = func(r courier.Receipt, _ func()) bool {
			confirmed = confirmed || r.Stage == keyspace.Installed && !r.Unsettled
			return confirmed
		}
		instruct(f, m)
		f.Await("the target confirms", func() bool { return confirmed })
		bar(f)
		f.Run(second)
		f.Destroy(target, noDisks)
		staysLatched(target)
		f.holdReceipt = nil
		carryOut(f, awaitRecoveryPlan(target))
		stillHas(f, 1, "ue")
	})
}

func TestNoPlanGivesUpACopyWithoutSayingSo(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		holder, owner := awaitRecoveryPlan(f.Groups[0]), awaitRecoveryPlan(f.Groups[1])
		f.Require("the holder's plan names the owner", slices.Equal(holder.Groups[0].NeededBy, []int{1}))
		f.Require("the owner's plan names the group that it has not read", slices.Equal(owner.Groups[0].Forgone, []int{0}))

		holder.Saved = f.Salvage(holder.Found...)
		carryOut(f, rescue.NewPlan(f.operator(), holder.Evidence, false))
		f.Await("the holder serves", f.allReady)
		owner = awaitRecoveryPlan(f.Groups[1])
		f.Require("the owner's plan still names it", slices.Equal(owner.Groups[0].Forgone, []int{0}))
		later := save(f.World, "later")
		owner.Saved = holder.Saved
		carryOut(f, rescue.NewPlan(f.operator(), owner.Evidence, false))
		stillHas(f, 1, "ue")
		later()
	})
}

func TestASalvageTakesTheLatestCopy(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		disks := [3][roster.DataSlots]*Directory{0: f.BackUp(), 2: f.Groups[2].BackUp()}
		moveTo(f, 1)
		save(f.Groups[1], "{ue}later")
		f.Run(second)
		disks[1] = f.Groups[1].BackUp()
		moveTo(f, 2)
		bar(f)
		f.Run(5 * second)
		for group, w := range f.Groups {
			f.Destroy(w, disks[group])
			staysLatched(w)
		}
		unheard := examineAll(f)
		unheard.Found = slices.Delete(unheard.Found, 1, 2)
		f.Require("an earlier copy needs the operator's word", rescue.NewPlan(f.operator(), unheard, false).GivesUpCopies())
		recoverAllLosingNoHashSlot(f)
		stillHas(f, 2, "{ue}later")
	})
}

func TestNoEraBeginsWithoutTheSessionsThatItsOrderNames(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		w, part := f.Groups[1], plan.Stages[0][0]
		era, r := w.Roster().Era, plan.Begin(part)
		w.recovering = r
		w.prepare(r, part, func() {
			r.Sent.Pieces++
			w.recover(r, w.processes[0], part.Finding, w.now)
		})
		f.Throughout(10*second, "it is not founded", func() bool { return w.Roster().Era == era })
		staysLatched(w)
		recoverAllLosingNoHashSlot(f)
		stillHas(f, 1, "ue")
	})
}

// rollBackAnExchange leaves group 0 owning "ue", and group 1 "other", while each one's disks have the other's session.
// What it returns insists that both are back as they were, and that at most one has a new version.
func rollBackAnExchange(f *Fleet, then func()) (keepsBothSides func()) {
	save(f.World, "other")
	keys := []string{"ue", "other"}
	before := []session.Result{f.Do(get(keys[0])), f.Do(get(keys[1]))}
	moveTo(f, 1)
	f.Run(second)
	rollBackAcross(f, func() {
		moveTo(f, 0)
		f.Finish(f.Sign(1, hashSlotOf([]byte("other"))))
		then()
	})
	return func() {
		f.Await("every parcel has arrived", func() bool { return len(f.awaitCensus().Frozen) == 0 })
		servedBy(f, 0)
		keptVersion := false
		for group, key := range keys {
			now := stillHas(f, group, key)
			f.Require(key+" has its value", bytes.Equal(now.Value, before[group].Value))
			keptVersion = keptVersion || now.Version == before[group].Version
		}
		f.Require("one side has its version", keptVersion)
	}
}

func TestARollbackAcrossAnExchangeOfHashSlotsKeepsBothSidesSessions(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		keepsBothSides := rollBackAnExchange(f, func() {})
		recoverAllLosingNoHashSlot(f)
		keepsBothSides()
	})
}

func TestTheNextPlanFinishesAnInterruptedExchange(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		keepsBothSides := rollBackAnExchange(f, func() {})
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		awaitPart(f, plan, plan.Stages[0][0])
		f.Recover(f.Groups[1])
		keepsBothSides()
	})
}

func TestAnInterruptedExchangeLosesNothingThoughItsFirstGroupStopsAgain(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		keepsBothSides := rollBackAnExchange(f, func() {})
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		awaitPart(f, plan, plan.Stages[0][0])
		f.Run(second)
		f.Destroy(f.World, f.BackUp())
		staysLatched(f.World)
		recoverAllLosingNoHashSlot(f)
		keepsBothSides()
	})
}

func TestAHashSlotHasOneOwnerThoughAnExchangeIsCutShortByBetterDisks(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		var better [roster.DataSlots]*Directory
		keepsBothSides := rollBackAnExchange(f, func() { f.Run(second); better = f.Groups[1].BackUp() })
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		awaitPart(f, plan, plan.Stages[0][0])
		f.Disaster(f.Groups[1], better)
		keepsBothSides()
		requireLapsed(f, plan.Stages[1][0])
	})
}

// No move is made again to either group, so the one that is founded last must get its copy from a file.
func TestAnExchangeThatNoOrderOfFoundingsKeepsNeedsASalvage(t *testing.T) {
	ownersScenario(t, 3, func(f *Fleet, _ func()) {
		other := hashSlotOf([]byte("other"))
		save(f.World, "other")
		moveTo(f, 1)
		f.Finish(f.Sign(2, other))
		f.Run(second)
		rollBackAcross(f, func() { moveTo(f, 2); f.Finish(f.Sign(1, other)); bar(f) })
		e := examineAll(f)
		f.Require("the plan says that it would give a copy up", rescue.NewPlan(f.operator(), e, false).GivesUpCopies())
		e.Saved = f.Salvage(e.Found...)
		carryOut(f, rescue.NewPlan(f.operator(), e, false))
		stillHas(f, 2, "ue")
		stillHas(f, 1, "other")
	})
}

func TestASavedLogGoesBeforeTheParcelOfASourceThatHasLess(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1) })
		saved := f.Salvage(examineAll(f).Found[0])
		f.Destroy(f.World, noDisks)
		staysLatched(f.World)
		e := examineAll(f)
		e.Saved = saved
		carryOut(f, rescue.NewPlan(f.operator(), e, false))
		stillHas(f, 1, "ue")
	})
}

func TestASavedLogGoesBeforeTheParcelOfASourceThatWasRecoveredOnLess(t *testing.T) {
	for _, disks := range []string{"empty", "older", "the same"} {
		t.Run(disks, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, kept func()) {
				older := f.BackUp()
				save(f.World, "{ue}later")
				f.Run(second)
				rollBackAcross(f, func() { moveTo(f, 1) })
				saved := f.Salvage(examineAll(f).Found[0])
				if disks != "the same" {
					f.Destroy(f.World, map[string][roster.DataSlots]*Directory{"older": older}[disks])
					staysLatched(f.World)
				}
				f.Recover(f.World)
				f.Await("the source serves", f.allReady)
				e := awaitRecoveryPlan(f.Groups[1]).Evidence
				e.Saved = saved
				switch disks {
				case "older": // which has gone on without the saved log's last writes
					carryOut(f, choosing(f, e, saved[0].Name()))
				case "empty": // so nothing knows the saved log's era any more
					carryOut(f, vouchingFor(f, e, saved[0].Name()))
				default:
					carryOut(f, rescue.NewPlan(f.operator(), e, false))
				}
				stillHas(f, 1, "{ue}later")
				if disks == "the same" {
					kept()
				}
			})
		})
	}
}

func TestNoMoveIsMadeAgainFromEmptyDisks(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1) })
		f.Destroy(f.World, noDisks)
		staysLatched(f.World)
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		f.Require("the plan says that the hash slot starts empty", keyspace.Contains(plan.Groups[1].Missing, ue.First))
		awaitPart(f, plan, plan.Groups[0])
		f.Await("the source serves", f.allReady)
		f.Require("the owner's own plan asks for the source's disks", awaitRecoveryPlan(f.Groups[1]).GivesUpCopies())
		f.Recover(f.Groups[1])
	})
}

func TestAGroupWithEmptyDisksTakesItsOwnSavedLog(t *testing.T) {
	for owner, name := range []string{"with no move", "with a frozen hash slot"} {
		t.Run(name, func(t *testing.T) {
			ownersScenario(t, 2, func(f *Fleet, _ func()) {
				before := f.BackUp()
				if owner == 1 {
					f.catch = func(*courier.Batch) bool { return true }
					instruct(f, f.Sign(1, ue))
				}
				pastTails(f.World)
				f.Destroy(f.World, before)
				staysLatched(f.World)
				saved := f.Salvage(awaitRecoveryPlan(f.World).Found...)
				f.Destroy(f.World, noDisks)
				staysLatched(f.World)
				f.catch = nil
				e := awaitRecoveryPlan(f.World).Evidence
				e.Saved = saved
				carryOut(f, rescue.NewPlan(f.operator(), e, false))
				servedBy(f, owner)
				stillHas(f, owner, "ue")
			})
		})
	}
}

func TestALogThatWasSavedAfterItsRecoveryStandsForNoCopy(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		f.Recover(f.World)
		f.Await("the holder serves", f.allReady)
		e := awaitRecoveryPlan(f.Groups[1]).Evidence
		e.Saved = f.Salvage(rescue.Finding{Group: f.look()})
		f.Require("the plan still asks for what was set aside", rescue.NewPlan(f.operator(), e, false).GivesUpCopies())
		f.Recover(f.Groups[1])
	})
}

func TestAPlanSaysWhenOnlyAnEarlierReleaseKeepsItFromACopy(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		e := examineAll(f)
		f.Require("this release needs no upgrade", !rescue.NewPlan(f.operator(), e, false).Groups[1].AwaitsBuild)
		e.Fleet[0].Roster.Level, e.Found[1].Group.Slots[0].Status.FeatureLevel = session.NewestLevel, session.FloorLevel
		plan := rescue.NewPlan(f.operator(), e, false)
		f.Require("the plan is refused, and says why", plan.GivesUpCopies() && plan.Groups[1].AwaitsBuild)
		recoverAllLosingNoHashSlot(f)
	})
}

// The owner's disks are from the middle of a restore, and the file has what it served afterwards.
func TestAHalfRestoredLogTakesNoCopyAndThePlanSaysSo(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		moveTo(f, 1)
		r := &restorer{Backup: new(Backup), w: f.World}
		for group := range f.Groups {
			f.Require("the backup is made", r.Cut(leaderOf(f, group)) == nil)
		}
		r.load()
		f.Run(second)
		var saved []rescue.Copy
		rollBackAcross(f, func() {
			r.open()
			moveTo(f, 0)
			bar(f)
			askGroup(f, 0, create(f.World, "{ue}later"))
			f.Run(second)
			saved = f.Salvage(rescue.Finding{Group: f.look()})
		})
		e := examineAll(f)
		e.Saved = saved
		plan := rescue.NewPlan(f.operator(), e, false)
		f.Require("the plan promises no salvage", len(plan.Groups[0].Salvaged) == 0)
		f.Require("it names the file as given up", slices.ContainsFunc(plan.Groups[0].GivenUp, func(u rescue.Unkept) bool { return u.From.Saved != "" }))
		for _, w := range f.Groups {
			f.Destroy(w, noDisks)
		}
		for _, w := range f.Groups {
			staysLatched(w)
		}
		e = examineAll(f)
		e.Saved = saved
		plan = rescue.NewPlan(f.operator(), e, false)
		for _, part := range slices.Concat(plan.Stages...) {
			awaitPart(f, plan, part)
		}
		stillHas(f, 0, "{ue}later")
	})
}

func TestAPlanNamesAFileThatItDoesNotUseAndALevelThatItRaises(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		older := f.Salvage(rescue.Finding{Group: f.look()})
		var later []rescue.Copy
		rollBackAcross(f, func() {
			moveTo(f, 1)
			bar(f)
			later = f.Salvage(rescue.Finding{Group: f.Groups[1].look()})
		})
		e := examineAll(f)
		e.Saved = slices.Concat(older, later)
		plan := rescue.NewPlan(f.operator(), e, false)
		idle := plan.Unneeded()
		f.Require("only the older file is not used", len(idle) == 1 && idle[0].Saved == older[0].Saved)
		f.Require("no level is raised", plan.RaisesLevelTo() == 0)
		plan.Groups[1].Salvaged[0].From.Level = session.NewestLevel + 1
		f.Require("a level that the fleet has not used is named", plan.RaisesLevelTo() == session.NewestLevel+1)
		recoverAllLosingNoHashSlot(f)
	})
}

// Seed 930013401 of TestRandomMoves met this.
func TestARepeatOfARecoverDoesNotTakeAwayItsSalvagedSessions(t *testing.T) {
	ownersScenario(t, 2, func(f *Fleet, _ func()) {
		rollBackAcross(f, func() { moveTo(f, 1); bar(f) })
		plan := rescue.NewPlan(f.operator(), examineAll(f), false)
		w, part := f.Groups[1], plan.Stages[0][0]
		era, first := w.Roster().Era, plan.Begin(part)
		f.accepts(part)
		w.recovering = first
		w.prepare(first, part, func() {
			w.prepare(plan.Begin(part), part, func() { w.recover(first, w.processes[0], part.Finding, w.now) })
		})
		f.Await("the first command's order begins an era", func() bool { return w.Roster().Era != era && w.look().IsNoted() })
		awaitPart(f, plan, plan.Stages[1][0])
		stillHas(f, 1, "ue")
	})
}
