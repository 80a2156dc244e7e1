package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// In these scenarios a source still holds a parcel, and one of its hash slots is to move on from the target.
// The parcel can then never be installed again, since an install is whole.

var beside = keyspace.Range{First: ue.First + 1, Last: ue.First + 1}

// holdInstalledParcel moves hash slots to group 1, and keeps every receipt for the install from group 0.
func holdInstalledParcel(f *Fleet, hashSlots ...keyspace.Range) *keyspace.Move {
	f.holdReceipt = func(r courier.Receipt, _ func()) bool { return r.Stage == keyspace.Installed }
	m := f.Record(1, hashSlots...)
	stepper(f, m)(slices.Index(steps, stepInstalled))
	return m
}

// moveOnUnawares orders a hash slot on from group 1, from a folder that never had the first order.
func moveOnUnawares(f *Fleet, target int, hashSlot keyspace.Range) {
	f.LoseFolder()
	f.unheard = []int{0}
	f.Rebuild()
	f.unheard = nil
	f.Require("it is ordered", f.Record(target, hashSlot) != nil)
}

// betweenLeaders makes group 0 seem to have no leader, so that a plan hears it as it would through its logs.
func betweenLeaders(e *keyspace.Evidence) {
	if h := e.Holdings[0]; h != nil {
		h.Serving = false
	}
}

func TestAMoveIsOpenWhileItsSourceIsSilentThoughItsTargetServes(t *testing.T) {
	t.Parallel()
	for _, next := range []int{0, 2} {
		t.Run(fmt.Sprint("a later move to group ", next), func(t *testing.T) {
			recordScenario(t, 3, func(f *Fleet, kept func()) {
				holdInstalledParcel(f, ue, beside)
				f.unheard = []int{0}
				f.Rebuild()
				f.unheard = nil
				f.Record(next, beside) // which must be refused
				f.Destroy(f.Groups[1], noDisks)
				f.holdReceipt, f.tamper = nil, betweenLeaders
				f.Recover(f.Groups[1])
				f.tamper = nil
				f.Require("nothing is listed as lost, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 1)
				kept()
			})
		})
	}
}

func TestAParcelThatIsPartlyOvertakenSurvivesARollbackOfBothItsGroups(t *testing.T) {
	t.Parallel()
	for first, name := range []string{"source", "target"} {
		t.Run(name, func(t *testing.T) {
			recordScenario(t, 3, func(f *Fleet, kept func()) {
				target := f.Groups[1].BackUp()
				m := holdInstalledParcel(f, ue, beside)
				source := f.BackUp()
				f.holdReceipt = nil
				f.Finish(m)
				f.Finish(f.Record(2, beside))
				f.Destroy(f.Groups[0], source)
				f.Destroy(f.Groups[1], target)
				f.Recover(f.Groups[first])
				f.Recover(f.Groups[1-first])
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, 1)
				kept()
			})
		})
	}
}

// The target's plan counts on the parcel, and its source needs no founding: it serves, or only lacks a leader for a while.
// One hash slot of the parcel is to move on or back, or all of it is. The folder may be lost once more between the two recoveries.
func TestAServingSourceUnpacksTheParcelThatAPlanCountedOn(t *testing.T) {
	t.Parallel()
	for n := range 24 {
		leaderless, whole, folderLost, next, groups := n&1 != 0, n&2 != 0, n&4 != 0, n&8/4, 3-n/16
		name := fmt.Sprintf("leaderless=%v whole=%v folderLost=%v next=%d groups=%d", leaderless, whole, folderLost, next, groups)
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			play(t, scriptSeeds(), func(w *World) {
				f := NewFleet(w, 1, groups)
				f.FormAll()
				f.StartLoad(time.Hour)
				kept, parcel := save(f.World, "ue"), []keyspace.Range{ue, beside}
				if whole {
					parcel = parcel[:1]
				}
				holdInstalledParcel(f, parcel...)
				moveOnUnawares(f, next, parcel[len(parcel)-1])
				f.Destroy(f.Groups[1], noDisks)
				f.holdReceipt = nil
				if leaderless {
					f.tamper = betweenLeaders
				}
				f.Recover(f.Groups[1])
				f.tamper = nil
				f.Run(3 * second)
				if folderLost {
					f.LoseFolder()
				}
				e := f.Rebuild()
				f.Require("the source is out of line", !f.ledger.Losses(e.Holdings[0]).None())
				f.Require("no plan lists a loss", f.Align(e, 0) == keyspace.Installed && !f.listed[ue.First])
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, f.ledger.Finished.Owner(ue.First))
				kept()
				f.Settle()
			})
		})
	}
}

// The hash slot was on its way back, so the source also has pieces of a move that the plan has ended without a parcel.
func TestPiecesOfAMoveThatAPlanHasEndedDoNotReopenIt(t *testing.T) {
	t.Parallel()
	for _, folderLost := range []bool{false, true} {
		t.Run(fmt.Sprint("folderLost=", folderLost), func(t *testing.T) {
			recordScenario(t, 2, func(f *Fleet, kept func()) {
				holdInstalledParcel(f, ue)
				moveOnUnawares(f, 0, ue)
				f.catch = func(b *courier.Batch) bool { return b.Move.Source == 1 && b.First > 0 }
				instruct(f, f.ledger.Order(f.ledger.Unfinished[0], operatorKey))
				f.Await("the first source has some pieces", func() bool { return len(f.transits[f.Groups[0]]) == 2 })
				f.Destroy(f.Groups[1], noDisks)
				f.holdReceipt, f.catch = nil, nil
				f.Recover(f.Groups[1])
				f.Run(3 * second)
				if folderLost {
					f.LoseFolder()
				}
				e := f.Rebuild()
				f.Require("the source is out of line", !f.ledger.Losses(e.Holdings[0]).None())
				f.Require("no plan lists a loss", f.Align(e, 0) == keyspace.Installed && !f.listed[ue.First])
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, 0)
				kept()
			})
		})
	}
}

// The operator does what the plan says, as in a random run, and other commands go on meanwhile.
func TestTheOperatorRecoversAServingSourceThatAPlanLeftOutOfLine(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		holdInstalledParcel(f, ue, beside)
		moveOnUnawares(f, 2, beside)
		f.Destroy(f.Groups[1], noDisks)
		f.holdReceipt = nil
		f.Recover(f.Groups[1])
		f.operating = true
		f.operate(f.Folder, 100*ms)
		f.Run(3 * second)
		f.Settle()
		kept()
	})
}

// loseTheSecondTarget moves a hash slot to group 1 and on to group 2, which then loses its disks. Group 0 still
// holds the first parcel, and cannot send it until the caller clears f.catch. Group 1 would then give a receipt at once.
func loseTheSecondTarget(f *Fleet) (ownDisks [roster.Slots]*Directory) {
	holdInstalledParcel(f, ue)
	f.catch = func(b *courier.Batch) bool { return b.Move.Source == 0 && b.Move.Target == 1 }
	f.Run(second) // for the receipt that is on its way
	f.holdReceipt = nil
	moveOnUnawares(f, 2, ue)
	f.Finish(new(f.ledger.Unfinished[0]))
	f.Run(second)
	ownDisks = f.Groups[2].BackUp()
	f.Destroy(f.Groups[2], noDisks)
	f.Require("group 0 holds the parcel", len(f.transits[f.World]) == 1)
	return ownDisks
}

func TestASourceKeepsAParcelThatIsTheOnlyCopyAfterAnotherMove(t *testing.T) {
	t.Parallel()
	for n := range 6 {
		source, folderLost := []string{"serving", "leaderless", "latched"}[n/2], n&1 != 0
		t.Run(fmt.Sprintf("source=%s folderLost=%v", source, folderLost), func(t *testing.T) {
			t.Parallel()
			play(t, 2, func(w *World) {
				f := NewFleet(w, 1, 3)
				f.FormAll()
				f.StartLoad(time.Hour)
				kept := save(f.World, "ue")
				loseTheSecondTarget(f)
				switch source {
				case "leaderless":
					f.tamper = betweenLeaders
				case "latched":
					f.Destroy(f.Groups[0], f.BackUp())
				}
				f.Recover(f.Groups[2])
				f.catch, f.tamper = nil, nil
				if folderLost {
					f.LoseFolder()
				}
				f.Require("the source serves", f.Within(10*second, func() bool { return f.Leader() != nil }))
				f.Await("the source has no parcel left", func() bool { return len(f.Rebuild().Holdings[0].Moves) == 0 })
				f.Require("no plan lists a loss, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 2)
				kept()
				f.Settle()
			})
		})
	}
}

// hearAll returns what a plan hears, once the latched group 2 answers too.
func hearAll(f *Fleet) (e *keyspace.Evidence) {
	f.Await("every group is heard", func() bool {
		f.await("the groups answer", func(then func()) {
			f.gather(true, nil, func(gathered *keyspace.Evidence) { e = gathered; then() })
		})
		return len(e.Holdings) == len(f.Groups)
	})
	f.merge(f.Folder, e)
	return e
}

func sendAlignment(f *Fleet, op *session.Op) (reply Reply) {
	f.Await("the source answers", func() bool {
		reply = askGroup(f, 0, *op)
		return reply.Refusal == nil
	})
	return reply
}

// The command is killed after the source's part, and the owner's own disks are found.
func TestASourceThatGoesFirstNeverServesBesideAnOwnerThatComesBack(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		ownDisks := loseTheSecondTarget(f)
		f.Require("the source's part is done", sendAlignment(f, f.alignment(f.Folder, hearAll(f), 0, true)).Stage == keyspace.Installed)
		f.Require("the source does not serve its old copy", askGroup(f, 0, get("ue")).Refusal != nil)
		f.catch = nil
		f.Disaster(f.Groups[2], ownDisks)
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 2)
		kept()
	})
}

func TestAPlanLapsesIfTheParcelThatItKeepsIsDroppedBeforeItsEntry(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, _ func()) {
		loseTheSecondTarget(f)
		confirmed := f.alignment(f.Folder, hearAll(f), 0, true)
		f.catch = nil
		f.Await("the source drops the parcel", func() bool { return len(f.transits[f.World]) == 0 })
		f.Require("the entry does nothing", sendAlignment(f, confirmed).Stage == keyspace.Conflicting && !f.listed[ue.First])
		f.Recover(f.Groups[2])
		f.Require("the source's next plan lists the loss", f.Align(f.Rebuild(), 0) == keyspace.Installed && f.listed[ue.First])
	})
}

// Group 1 is latched on its own disks, so no honest operator names it as dead.
func TestTheOperatorKeepsNoOldCopyBesideASoundGroupWithNoLeader(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		loseTheSecondTarget(f)
		f.Destroy(f.Groups[0], f.BackUp())
		sound := f.Groups[1]
		sound.ManualRollCall = true
		for _, p := range sound.Processes() {
			p.Restart()
		}
		era := sound.Roster().Era
		f.Recover(f.Groups[0])
		f.Require("the sound group was recovered first", sound.Roster().Era != era)
		f.Recover(f.Groups[2])
		f.Require("no plan lists a loss, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
		kept()
	})
}

// The hash slot went to group 1, back to group 0 and on to group 2, which has lost it. Each of the others has gone back to when it first had it.
func TestTheLatestOldCopyGoesOnWhicheverGroupIsRecoveredFirst(t *testing.T) {
	t.Parallel()
	for _, order := range [][]int{{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {2, 0, 1}} {
		t.Run(fmt.Sprint(order), func(t *testing.T) {
			t.Parallel()
			play(t, 2, func(w *World) {
				f := NewFleet(w, 1, 3)
				f.FormAll()
				f.StartLoad(time.Hour)
				older := f.BackUp()
				kept := save(f.World, "ue")
				moveTo(f, 1)
				f.Run(second)
				later := f.Groups[1].BackUp()
				moveTo(f, 0)
				moveTo(f, 2)
				f.Run(second)
				f.Destroy(f.Groups[0], older)
				f.Destroy(f.Groups[1], later)
				f.Destroy(f.Groups[2], noDisks)
				for _, group := range order {
					f.Recover(f.Groups[group])
				}
				f.Require("no group is out of line", f.Mend() == nil)
				servedBy(f, 2)
				kept()
				f.Settle()
			})
		})
	}
}

// Group 1 would give a receipt as soon as it served. The owner is recovered later, or its own disks are found.
func TestAParcelThatIsTheOnlyCopySurvivesTheRecoveryOfItsTarget(t *testing.T) {
	t.Parallel()
	for n := range 8 {
		latched, folderLost, disksFound := n&1 != 0, n&2 != 0, n&4 != 0
		t.Run(fmt.Sprintf("latched=%v folderLost=%v disksFound=%v", latched, folderLost, disksFound), func(t *testing.T) {
			t.Parallel()
			play(t, 2, func(w *World) {
				f := NewFleet(w, 1, 3)
				f.FormAll()
				f.StartLoad(time.Hour)
				kept := save(f.World, "ue")
				ownDisks := loseTheSecondTarget(f)
				f.Destroy(f.Groups[1], noDisks)
				f.catch = nil
				if latched {
					f.Destroy(f.Groups[0], f.BackUp())
				}
				f.Recover(f.Groups[1])
				f.Run(3 * second)
				f.Require("group 0 still has a parcel", len(f.transits[f.World]) == 1)
				if folderLost {
					f.LoseFolder()
				}
				if disksFound {
					f.Disaster(f.Groups[2], ownDisks)
				} else {
					f.Recover(f.Groups[2])
				}
				f.Require("no plan lists a loss, and no group is out of line", !f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 2)
				kept()
				f.Settle()
			})
		})
	}
}

// Group 0's parcel is the only copy when the owner loses its disks. Group 0 drops it while the operator reads the plan.
func TestRecoverListsTheLossOfAParcelThatWasDroppedFirst(t *testing.T) {
	t.Parallel()
	var reply Reply
	_, err := Play(Options{Seed: 1}, func(w *World) {
		f := NewFleet(w, 1, 3)
		f.FormAll()
		save(f.World, "ue")
		loseTheSecondTarget(f)
		f.alignment(f.Folder, hearAll(f), 0, true)
		f.catch = nil
		f.Within(10*second, func() bool { return len(f.transits[f.World]) == 0 })
		f.Recover(f.Groups[2])
		f.Align(f.Rebuild(), 0)
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 2)
		reply = askGroup(f, 2, get("ue"))
		f.Require("the owner answers, and a plan has listed any loss", reply.Refusal == nil && (reply.Status != session.NotFound || f.listed[ue.First]))
	})
	if err != nil {
		t.Fatal(err)
	}
	if reply.Status != session.NotFound {
		t.Errorf("the session gives %v, so the parcel was not dropped first", reply.Status)
	}
}

// Some way into a recover, another group's voters promise on slow disks, and then wait for over a minute for a founding that never comes.
// The time in which that group has no leader is not counted against the recover. Seed 92103317 of TestRandomMoves met this.
func TestARecoverOutwaitsThePromisesOfAnotherGroupWithSlowDisks(t *testing.T) {
	t.Parallel()
	play(t, 1, func(w *World) {
		f := NewFleet(w, 1, 3)
		f.FormAll()
		kept := save(f.World, "ue")
		loseTheSecondTarget(f)
		f.Destroy(f.Groups[0], f.BackUp())
		sound, promises := f.Groups[1], f.Count("roll call: promise made")
		sound.Catch(is[message.Recheck])
		for _, p := range sound.Processes() {
			p.Dir.Slow(Slowness{Sync: 10 * second})
			p.Restart()
		}
		f.Run(80 * second)
		pause(f.Processes()...) // so that no plan is made, and no fault is ended, before they have promised
		var desert func()
		desert = func() {
			if f.Count("roll call: promise made") < promises+roster.Slots {
				f.After(100*ms, desert)
				return
			}
			each(sound.Processes()[:2], func(p *Process) { p.Restart() })
			resume(f.Processes()...)
		}
		desert()
		began := f.now
		f.Recover(f.Groups[0])
		f.Require("it took longer than a recover has by itself", f.now > began+patience)
		f.Recover(f.Groups[2])
		f.Settle()
		kept()
	})
}
