package sim

import (
	"crypto/ed25519"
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

// In these scenarios the operator's folder is lost, behind the fleet or ahead of it.

// recordScenario runs a script on so many groups, of which the first has every hash slot and the session "ue".
func recordScenario(t *testing.T, groups int, script func(f *Fleet, kept func())) {
	t.Helper()
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f := NewFleet(w, 1, groups)
		f.FormAll()
		f.StartLoad(time.Hour)
		script(f, save(f.World, "ue"))
		f.Settle()
	})
}

var (
	noDisks [roster.Slots]*Directory
	ue      = hashSlotOf([]byte("ue"))
)

func moveTo(f *Fleet, target int) { f.Finish(f.Record(target, ue)) }

// servedBy requires that just these groups answer for "ue".
func servedBy(f *Fleet, groups ...int) {
	for group := range f.Groups {
		var reply Reply
		f.Await("the group answers", func() bool {
			reply = askGroup(f, group, get("ue"))
			return reply.Refusal == nil || reply.Refusal == notServed
		})
		f.Require(fmt.Sprint("its owners are ", groups), (reply.Refusal == nil) == slices.Contains(groups, group))
	}
}

// rollBackUnnoticed restarts a group on backups. It has no holders, so it serves again by itself.
func rollBackUnnoticed(w *World, backups [roster.Slots]*Directory) {
	five := slices.SortedFunc(slices.Values(w.Processes()), func(a, b *Process) int { return a.Slot - b.Slot })
	w.Excuse()
	restartAllOn(five, backups[:])
	w.Run(20 * ms)
	w.Await("the old data is served", allServe(five))
	w.Run(50 * ms)
}

// forgetRoutes is a restart of every voter, for the routing map.
func forgetRoutes(e *keyspace.Evidence) { e.Routed = nil }

func TestARolledBackMoveTravelsAgainWhicheverGroupIsRecoveredFirst(t *testing.T) {
	t.Parallel()
	for first, name := range []string{"source", "target"} {
		t.Run(name, func(t *testing.T) {
			recordScenario(t, 2, func(f *Fleet, kept func()) {
				source, target := f.BackUp(), f.Groups[1].BackUp()
				move(f, "ue")
				f.Destroy(f.Groups[0], source)
				f.Destroy(f.Groups[1], target)
				f.Recover(f.Groups[first])
				f.Recover(f.Groups[1-first])
				f.Require("nothing is listed as lost", !f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 1) // at the epoch that the routing map has
				kept()
			})
		})
	}
}

// A session moves from group 0 to 1, and on to 2. Each group then goes back to when it had made so many of those moves.
// The session survives if any group has it, even from two moves ago.
func TestEveryRollbackAcrossTwoMovesKeepsASessionOrListsItsHashSlot(t *testing.T) {
	t.Parallel()
	const groups, latest = 3, 2
	for n := range groups*groups*groups - 1 {
		moments := [groups]int{n / 9, n / 3 % 3, n % 3}
		t.Run(fmt.Sprint(moments), func(t *testing.T) {
			recordScenario(t, groups, func(f *Fleet, _ func()) {
				backups := map[*World][roster.Slots]*Directory{}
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
				f.Await("the routes have spread", func() bool { return f.routed[2] != nil })
				stored := slices.Clone(f.routed) // by voters that are not rolled back
				f.tamper = func(e *keyspace.Evidence) { e.Routed = stored }
				if f.rng.chance(0.5) {
					f.LoseFolder()
				}
				var latched []*World
				for _, w := range rolledBack {
					if f.rng.chance(0.3) {
						rollBackUnnoticed(w, backups[w])
					} else {
						f.Destroy(w, backups[w])
						latched = append(latched, w)
					}
				}
				for _, w := range latched {
					f.Recover(w)
				}
				for behind := f.Mend(); len(behind) > 0; behind = f.Mend() {
					f.Align(f.Rebuild(), behind[0])
				}
				servedBy(f, 2)
				var reply Reply
				f.Await("its owner answers", func() bool {
					reply = askGroup(f, 2, get("ue"))
					return reply.Refusal == nil
				})
				survives := moments[2] == latest || moments[1] == 1 || moments[0] == 0
				f.Require(fmt.Sprint("that it survives is ", survives), survives == (reply.Status == session.OK))
				f.Require("a plan has listed its loss", survives || f.listed[ue.First])
			})
		})
	}
}

func TestARecoveredSourceSendsItsParcelToATargetThatWasSilent(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		source, target := f.BackUp(), f.Groups[1].BackUp()
		move(f, "ue")
		f.Destroy(f.Groups[1], target)
		f.unheard = []int{1}
		f.Disaster(f.Groups[0], source)
		f.unheard = nil
		f.Recover(f.Groups[1])
		f.Mend()
		kept()
	})
}

func TestWritesAfterAnUnnoticedRollbackTravelWithTheMove(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		source, target := f.BackUp(), f.Groups[1].BackUp()
		move(f, "ue")
		rollBackUnnoticed(f.Groups[0], source)
		rollBackUnnoticed(f.Groups[1], target)
		f.Require("the source takes a write", askGroup(f, 0, create(f.World, "{ue}new")).Refusal == nil)
		f.Require("no group is out of line", f.Mend() == nil)
		servedBy(f, 1)
		f.Require("the target has it", askGroup(f, 1, get("{ue}new")).Status == session.OK)
		kept()
	})
}

// The target would acknowledge the parcel unread.
func TestAServingSourceKeepsItsWritesUnlessItsTargetIsHeardToLackThem(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, _ func()) {
		source := f.BackUp()
		move(f, "ue")
		rollBackUnnoticed(f.Groups[0], source)
		askGroup(f, 0, create(f.World, "{ue}new"))
		for _, f.unheard = range [][]int{{1}, nil} {
			f.Require("it is out of line", slices.Equal(f.Mend(), []int{0}))
			f.Require("it still has the write", askGroup(f, 0, get("{ue}new")).Refusal == nil)
		}
		e := f.Rebuild()
		f.Require("the plan counts both sessions", e.Holdings[0].SessionsIn(f.ledger.Losses(e.Holdings[0]).Deleted...) == 2)
		f.Require("the plan is carried out", f.Align(e, 0) == keyspace.Installed)
		servedBy(f, 1)
	})
}

func TestAnOldMapGivesNothingBackWhileTheTargetServesOutOfReach(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		move(f, "ue")
		f.Await("its route has spread", func() bool { return f.routed[1] != nil })
		f.LoseFolder()
		f.unheard = []int{1}
		f.Disaster(f.Groups[0], noDisks)
		servedBy(f, 1)
		kept()
	})
}

func TestASourceProvesAMoveThatItsTargetAndTheFolderHaveLost(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"frozen", "recovered"} {
		t.Run(name, func(t *testing.T) {
			recordScenario(t, 2, func(f *Fleet, _ func()) {
				move(f, "ue")
				if name == "recovered" {
					f.Disaster(f.Groups[0], noDisks)
				}
				f.LoseFolder()
				f.tamper = forgetRoutes
				f.Disaster(f.Groups[1], noDisks)
				f.Require("the plan lists it", f.listed[ue.First])
				servedBy(f, 1)
			})
		})
	}
}

func TestALostFolderFindsAFrozenMove(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		freeze(f, "ue")
		f.LoseFolder()
		f.Disaster(f.Groups[0], f.BackUp())
		f.Disaster(f.Groups[1], noDisks)
		f.catch = nil
		f.Mend()
		kept()
	})
}

func TestAGroupIsHeardWhileItsVotersAwaitAFounding(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, _ func()) {
		moveTo(f, 1)
		target := f.Groups[1]
		defer target.Catch(is[message.BeginEra]).Lift()
		for _, p := range target.Processes() {
			p.Restart()
		}
		f.AwaitNext("roll call: log reported")
		var heard *keyspace.Holding
		f.await("the logs are read", func(then func()) {
			f.gather(true, nil, func(e *keyspace.Evidence) { heard = e.Holdings[1]; then() })
		})
		f.Require("the target is not silent", heard != nil)
		f.Require("its logs have the session", !heard.Serving && heard.SessionsIn(ue) == 1)
	})
}

func TestAThiefsInventedMoveIsNeverSigned(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, _ func()) {
		thief := ed25519.NewKeyFromSeed(slices.Repeat([]byte{7}, ed25519.SeedSize))
		invented, _ := keyspace.NewMove(fleetName, f.ledger.Finished, 2, keyspace.Range{})
		invented = *f.ledger.Order(invented, thief)
		moveTo(f, 1)
		moveTo(f, 0)
		f.tamper = func(e *keyspace.Evidence) {
			// It has been given a hash slot, and it has the one that group 0 lacks, from just before that moved.
			moved := append(slices.Clone(invented.HashSlots), keyspace.Range{First: ue.First, Last: ue.Last, Group: 2, Epoch: 1})
			e.Holdings[2] = &keyspace.Holding{Group: 2, Serving: true, Moved: moved, Deed: invented.Deed}
			e.Holdings[0] = &keyspace.Holding{Group: 0, Serving: true, Moves: []keyspace.Move{invented}}
			e.Routed = append(e.Routed, invented.Deed)
		}
		before := f.ledger.Finished.Ranges()
		f.Rebuild()
		f.Require("the record is as it was", len(f.ledger.Unfinished) == 0 && slices.Equal(f.ledger.Finished.Ranges(), before))
	})
}

func TestATargetThatHasLostADroppedParcelStartsEmptyOnlyByAPlan(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, _ func()) {
		m := record(f, "ue")
		stepper(f, m)(slices.Index(steps, stepDropped))
		f.unheard = []int{0} // so it may still hold the parcel
		f.Disaster(f.Groups[1], noDisks)
		f.unheard = nil
		f.Require("a repeated order finds it dropped", instruct(f, m) == keyspace.Dropped)
		f.Run(5 * second)
		servedBy(f)
		f.Require("the target is out of line", slices.Equal(f.Mend(), []int{1}))
		before := leaderOf(f, 1).voter.Continuity()
		f.Require("the plan lists it", f.Align(f.Rebuild(), 1) == keyspace.Installed && f.listed[ue.First])
		servedBy(f, 1)
		f.Require("its clients must ask about their writes", leaderOf(f, 1).voter.Continuity() != before)
	})
}

// loseAMoveInBothGroups finishes a move from group 1 to group 0. Then group 0 goes back to its first pieces, and group 1 loses its disks.
func loseAMoveInBothGroups(f *Fleet) {
	moveTo(f, 1)
	staged, m := f.Count(stepStaging), f.Record(0, ue)
	f.catch = func(*courier.Batch) bool { return f.Count(stepStaging) > staged }
	stepper(f, m)(slices.Index(steps, stepStaging))
	f.Run(second)
	target := f.BackUp()
	f.catch = nil
	f.Finish(m)
	f.Run(second) // so that the routing map has the move
	f.Destroy(f.Groups[0], target)
	f.Destroy(f.Groups[1], noDisks)
}

// The target's founding discards its pieces, so nothing would tell the source's plan to send an empty parcel.
func TestATargetIsNotLeftWaitingForAParcelThatItsSourceHasLost(t *testing.T) {
	t.Parallel()
	for first, name := range []string{"target", "source"} {
		t.Run(name, func(t *testing.T) {
			recordScenario(t, 2, func(f *Fleet, _ func()) {
				loseAMoveInBothGroups(f)
				f.Recover(f.Groups[first])
				f.Recover(f.Groups[1-first])
				f.Require("a plan lists the loss, and no group is out of line", f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 0)
			})
		})
	}
}

// The target cannot be asked when its source is recovered, so only the folder says that it still waits.
func TestASilentTargetIsNotLeftWaitingForAParcelThatItsSourceHasLost(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, _ func()) {
		loseAMoveInBothGroups(f)
		f.Recover(f.Groups[0])
		f.unheard = []int{0}
		f.Recover(f.Groups[1])
		f.unheard = nil
		f.Require("a plan lists the loss, and no group is out of line", f.listed[ue.First] && f.Mend() == nil)
		servedBy(f, 0)
	})
}

// The source is recovered from another folder, which never had the move as unfinished.
func TestTwoFoldersDoNotLeaveATargetWaitingForALostParcel(t *testing.T) {
	t.Parallel()
	for _, leaderless := range []bool{false, true} {
		t.Run(fmt.Sprint("leaderless=", leaderless), func(t *testing.T) {
			recordScenario(t, 2, func(f *Fleet, _ func()) {
				loseAMoveInBothGroups(f)
				other := f.CopyFolder()
				f.Recover(f.Groups[0])
				f.Folder = other
				if leaderless {
					f.tamper = betweenLeaders
				}
				f.Recover(f.Groups[1])
				f.tamper = nil
				f.Require("a plan lists the loss, and no group is out of line", f.listed[ue.First] && f.Mend() == nil)
				servedBy(f, 0)
			})
		})
	}
}

// The target is only between leaders when its source is recovered, so it keeps the pieces, and takes the same move again.
func TestATargetWithNoLeaderIsSentTheParcelThatItHasPiecesOf(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, _ func()) {
		moveTo(f, 1)
		staged, m := f.Count(stepStaging), f.Record(0, ue)
		f.catch = func(*courier.Batch) bool { return f.Count(stepStaging) > staged }
		stepper(f, m)(slices.Index(steps, stepStaging))
		f.Run(second)
		f.LoseFolder()
		f.tamper = func(e *keyspace.Evidence) {
			if h := e.Holdings[0]; h != nil {
				h.Serving = false
			}
		}
		f.Disaster(f.Groups[1], noDisks)
		f.tamper, f.catch = nil, nil
		f.Require("the source's plan lists the loss, and no group is out of line", f.listed[ue.First] && f.Mend() == nil)
		servedBy(f, 0)
	})
}

func TestAPlanForAServingGroupLapsesWhenItsHashSlotsChange(t *testing.T) {
	recordScenario(t, 2, func(f *Fleet, kept func()) {
		f.catch = func(*courier.Batch) bool { return true }
		planned := f.Rebuild()
		m := record(f, "ue")
		instruct(f, m)
		f.Require("it is refused", f.Align(planned, 0) == keyspace.Conflicting)
		f.catch = nil
		f.Mend()
		kept()
	})
}

func TestTwoOperatorsMoveToOneGroup(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, _ func()) {
		other := f.CopyFolder()
		moveTo(f, 2)
		f.Folder = other
		f.Finish(f.Record(2, keyspace.Range{}))
		f.Require("the second's deed lacks the first's hash slot", len(leaderOf(f, 2).voter.Sessions().Ownership().Deed.HashSlots) == 1)
		f.LoseFolder()
		f.unheard, f.tamper = []int{0}, forgetRoutes
		f.Mend()
		f.Require("the new one has both", len(leaderOf(f, 2).voter.Sessions().Ownership().Deed.HashSlots) == 2)
	})
}

func TestAnOrderThatAnotherOperatorHasOvertakenIsForgotten(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		loser := f.CopyFolder()
		overtaken := f.record(loser, 1, ue)
		moveTo(f, 2)
		f.Require("the source refuses it", instruct(f, overtaken) == keyspace.Conflicting)
		f.Folder = loser
		f.Disaster(f.Groups[0], noDisks)
		f.Mend()
		servedBy(f, 2)
		kept()
	})
}

func TestAnEpochThatTwoGroupsWereGivenIsSettled(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, _ func()) {
		source := f.BackUp()
		moveTo(f, 1)
		f.LoseFolder()
		f.unheard, f.tamper = []int{1}, forgetRoutes // the plan names group 1 as a possible second owner
		f.Disaster(f.Groups[0], source)
		moveTo(f, 2)
		f.Excuse()
		servedBy(f, 1, 2)
		f.unheard = nil
		for _, group := range f.Mend() {
			f.Align(f.Rebuild(), group)
		}
		servedBy(f, 1)
	})
}

func TestARolledBackMoveDoesNotDisplaceALaterOrder(t *testing.T) {
	recordScenario(t, 3, func(f *Fleet, kept func()) {
		source, target := f.BackUp(), f.Groups[1].BackUp()
		moveTo(f, 1)
		stepper(f, f.Record(2, ue))(slices.Index(steps, stepDropped))
		f.unheard, f.tamper = []int{2}, forgetRoutes
		f.Destroy(f.Groups[1], target)
		f.Disaster(f.Groups[0], source)
		f.Recover(f.Groups[1])
		f.Run(3 * second)
		servedBy(f, 2)
		kept()
	})
}
