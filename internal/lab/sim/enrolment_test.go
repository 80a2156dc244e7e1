//go:build full

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

const migrateAdvice = "run `muster migrate`"

func enrolled(w *World) {
	w.NameWitnesses()
	w.Await("the group is enrolled", func() bool {
		if leader := w.Leader(); leader != nil {
			w.Enrol(leader)
		}
		return w.Within(second, func() bool { return !w.unenrolled })
	})
}

func migrated(w *World) {
	w.Await("the group is migrated", func() bool {
		w.Migrate(w.processes[0])
		return w.Within(3*second, func() bool { return w.Leader() != nil })
	})
}

// stoppedUnenrolled restarts every process, on a copy of a backup if there is one, and waits for the latch.
func stoppedUnenrolled(w *World, reason string, backups ...*Directory) {
	for _, p := range w.Processes() {
		if backups == nil {
			p.Restart()
		} else {
			p.RestartOn(backups[p.Slot].Copy())
		}
	}
	latched(w, w.processes[0], reason)
}

func TestRandomEnrolment(t *testing.T) {
	printIfVerbose(play(t, seedsWithWitnesses(), RandomEnrolment))
}

func TestAnEnrolmentFailsNoCallAndThenThreeDisksRestartTheGroup(t *testing.T) {
	for _, witnesses := range []int{1, 2} {
		variant(t, fmt.Sprint(witnesses, " witnesses"), func(w *World) {
			five := w.FormUnenrolled(witnesses)
			kept, stop := save(w, "before"), failNoCall(w, five[0], second)
			enrolled(w)
			stop()
			w.Require("it has a record at each witness", len(w.Roster().Records) == witnesses)
			five[3].Pause()
			five[4].Pause()
			for _, p := range five[:3] {
				p.Restart()
			}
			kept()
		})
	}
}

func TestAGroupWithoutRecordsRestartsOnlyWhenItIsMigrated(t *testing.T) {
	for _, named := range []bool{false, true} {
		variant(t, fmt.Sprint("fleet.toml has witnesses: ", named), func(w *World) {
			w.FencedRollCall = true
			w.FormUnenrolled(2)
			kept := save(w, "saved")
			if named {
				w.NameWitnesses()
			}
			stoppedUnenrolled(w, migrateAdvice)
			migrated(w)
			kept()
			w.Require("no era is written off", !w.Roster().Founding().ByOperator)
			w.Require("it has records if it could", (len(w.Roster().Records) > 0) == named)
			enrolled(w)
		})
	}
}

// A coordinator of a release without witnesses knows no such doubt.
func TestNoVoterPromisesInAnUnsignedRollCallThatNoRecordsBack(t *testing.T) {
	scenario(t, func(w *World) {
		w.FormUnenrolled(1)
		enrolled(w)
		trap := w.Catch(func(p Packet) bool {
			if prepare, ok := p.Body.(*message.Prepare); ok {
				prepare.Witnessed = false
			}
			return false
		})
		era := w.Roster().Era
		for _, p := range w.Processes() {
			p.Restart()
		}
		w.Throughout(20*second, "no era is founded", func() bool { return w.Roster().Era == era })
		trap.Lift()
	})
}

func TestRecordsThatNoEntryNamesVouchForNoDisks(t *testing.T) {
	scenario(t, func(w *World) {
		five := w.FormUnenrolled(2)
		w.NameWitnesses()
		trap := w.CatchQueries(func(e Exchange) bool { return isReply(e) && (e.Op == witness.Create || len(e.Reply.Records) > 0) })
		delayed := create(w, "delayed")
		w.Run(second)
		save(w, "with a later ID")
		w.Enrol(five[0])
		w.Await("both records are made", func() bool { return len(w.Witnesses[0].Records())+len(w.Witnesses[1].Records()) == 2 })
		w.Run(second)
		backups, kept := backUpAll(five), save(w, "answered without a receipt")
		latest := backUpAll(five)
		for _, p := range five {
			p.Pause()
		}
		trap.Lift()
		stoppedUnenrolled(w, migrateAdvice, backups...)
		stoppedUnenrolled(w, migrateAdvice, latest...)
		migrated(w)
		kept()
		w.Require("their ceilings refuse no ID", w.Do(delayed).Status == session.OK)
		w.Require("what the enrolment left is deleted", len(w.Witnesses[0].Records()) == 1)
	})
}

// enrolledByADeposedLeader leaves both records, and an entry that names them in the first log only.
func enrolledByADeposedLeader(w *World) []*Process {
	five := w.FormUnenrolled(2)
	w.NameWitnesses()
	w.AwaitWrite()
	w.Isolate(five[0])
	w.Enrol(five[0])
	w.Await("another leads", func() bool { return w.Leader() != nil && w.Leader() != five[0] })
	return five
}

func TestAnEnrolmentThatNeverCommittedDoesNotOutrankLaterWrites(t *testing.T) {
	scenario(t, func(w *World) {
		five := enrolledByADeposedLeader(w)
		w.Require("the records were made", len(w.Witnesses[1].Records()) == 1)
		kept := save(w, "later")
		five[0].Restart()
		for _, p := range five[1:] {
			p.Restart()
		}
		w.Heal()
		migrated(w)
		kept()
	})
}

func TestOldDisksOfAnEnrolledGroupAreNeitherMigratedNorEnrolled(t *testing.T) {
	scenario(t, func(w *World) {
		five := w.FormUnenrolled(2)
		w.AwaitWrite()
		old := backUpAll(five)
		enrolled(w)
		stoppedUnenrolled(w, "the witnesses have recorded", old...)
		era, p := w.Roster().Era, w.processes[0]
		w.Migrate(p)
		w.Run(3 * second)
		w.Survey(p, func(plan orders.Plan) { // as if the plan had been made before the first receipt
			w.Require("there is no plan for it", plan.Migration == nil)
			order, err := plan.Order(orders.Migrate, epoch.Add(w.now))
			w.Require("there is an order", err == nil)
			w.give(p, order)
		})
		w.Throughout(10*second, "no era is founded", func() bool { return w.Roster().Era == era })
		w.Require("the order was obeyed", w.Count("operator: migrate") == 1)

		w.Excuse() // with an old fleet.toml too, nothing stops an operator
		w.Configured = nil
		w.Await("it seems to be unenrolled", func() bool { return slices.Contains(w.processes[0].Status().Doubts, evidence.Unenrolled) })
		migrated(w)
		w.NameWitnesses()
		w.AwaitWrite()
		before := w.Witnesses[0].Records()[0].ID
		w.CatchQueries(func(e Exchange) bool {
			w.Require("it does not even try to replace a record", e.Op != witness.Delete && e.Op != witness.Create)
			return false
		})
		w.Enrol(w.Leader())
		w.Throughout(5*second, "its record stays", func() bool { return len(w.Witnesses[0].Records()) == 1 && w.Witnesses[0].Records()[0].ID == before })
	})
}

func TestTheNextLeaderDeletesWhatAnEnrolmentLeft(t *testing.T) {
	scenario(t, func(w *World) {
		enrolledByADeposedLeader(w)
		left := w.Witnesses[0].Records()[0].ID
		enrolled(w)
		w.Require("only the new record is there", len(w.Witnesses[0].Records()) == 1 && !w.Roster().Records.Has(left))
	})
}

func TestAFounderFindsTheKeyForTailsInAnEnrolmentThatItHasYetToApply(t *testing.T) {
	scenario(t, func(w *World) {
		five := w.FormUnenrolled(1)
		w.NameWitnesses()
		w.Idle(time.Hour)
		w.Run(3 * second)
		w.Enrol(five[0])
		w.Await("the entry is committed", func() bool { return len(w.Roster().Records) > 0 })
		backups, base := backUpAll(five), five[0].Status().Applied
		notes := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && e.Base.Index > base })
		kept := save(w, "in the tail")
		restartAllOn(five, backups)
		notes.Lift()
		seated(w, five...)
		kept()
	})
}

func TestAGroupThatStopsBetweenItsRecordsFirstNotesRestartsByItself(t *testing.T) {
	scenario(t, func(w *World) {
		five := w.FormUnenrolled(2)
		w.NameWitnesses()
		w.AwaitWrite()
		old := backUpAll(five)
		notes := w.CatchQueries(func(e Exchange) bool { return e.Op == witness.Note && e.Witness == 1 })
		save(w, "before the enrolment")
		w.Enrol(five[0])
		w.Await("the entry is committed", func() bool { return len(w.Roster().Records) > 0 })
		kept := save(w, "on one record's receipt")
		w.Require("the other has had no note", !w.Witnesses[1].Records()[0].Noted)
		for _, p := range five {
			p.Pause()
		}
		latest := backUpAll(five)
		stoppedUnenrolled(w, "the witnesses have recorded", old...)
		notes.Lift()
		five = w.Processes()
		restartAllOn(five, latest)
		seated(w, five...)
		kept()
	})
}

func TestTheRecordOfAnInterruptedRecoverIsNotTakenForAnEnrolments(t *testing.T) {
	for made := 1; made <= 2; made++ {
		variant(t, fmt.Sprint(made, " made"), func(w *World) {
			five := atRestWithWitnesses(w, 2)
			kill(five...)
			for _, x := range w.Witnesses {
				x.LoseRecords()
			}
			restartAll(five)
			latched(w, five[0], "have no record of it")
			trap := w.CatchQueries(func(e Exchange) bool {
				return e.Op == witness.Create && (isReply(e) || e.Witness >= made) || isReply(e) && len(e.Reply.Records) > 0
			})
			w.Await("the records are made", func() bool {
				w.Order(orders.Recover, five[0])
				return w.Within(second, func() bool { return len(w.Witnesses[0].Records()) > 0 && len(w.Witnesses[made-1].Records()) > 0 })
			})
			restartAll(five)
			trap.Lift()
			latched(w, five[0], []string{"has lost its record", "of another founding"}[made-1])
			w.Migrate(five[0])
			noRollCall(w, 3*second)
			recoverGroup(w, five[0])
		})
	}
}

func TestAMigrationWhoseFounderLosesItsDiskCanBeRepeated(t *testing.T) {
	scenario(t, func(w *World) {
		w.FormUnenrolled(2)
		kept, notes := save(w, "saved"), w.CatchQueries(isRequest(witness.Note))
		w.NameWitnesses()
		w.Enrol(w.Leader())
		w.Await("its log names records", func() bool { return len(w.Roster().Records) == 2 })
		stoppedUnenrolled(w, migrateAdvice)
		notes.Lift()
		chunks := w.Catch(is[message.Chunk])
		w.Migrate(w.processes[0])
		w.Await("an era is founded", func() bool { return len(chunks.Caught) > 0 })
		for _, p := range w.Processes() {
			if p.voter.IsMember() {
				p.RestartOn(w.NewDirectory())
			} else {
				p.Restart()
			}
		}
		chunks.Lift()
		latched(w, w.processes[0], migrateAdvice)
		migrated(w)
		kept()
	})
}

// The refusal leaves when the turn ends, by when the group has a record. Seed 930009490 of TestRandomEnrolment met this.
func TestARefusalFromBeforeTheFirstRecordNeedsNoReceipt(t *testing.T) {
	scenario(t, func(w *World) {
		five := w.FormUnenrolled(1)
		leader := five[0]
		old := supersede(w, &five[4])
		w.Idle(100 * time.Hour)
		w.Run(second)
		claims := w.Catch(is[message.Claim])
		twin := five[4].Twin(old)
		w.Await("the copy claims", func() bool { return slices.ContainsFunc(claims.Caught, func(p Packet) bool { return p.To == leader }) })
		applied := leader.Status().Applied
		acks := w.Catch(func(p Packet) bool {
			return p.holds(pb.MsgAppResp) && p.Body.(*message.Raft).Message.GetIndex() > applied
		})
		w.NameWitnesses()
		w.Enrol(leader)
		w.Await("the first record is stored", func() bool { return len(acks.Caught) >= 3 })
		leader.Pause()
		for _, trap := range []*Trap{claims, acks} {
			trap.Lift()
			trap.Release(leader)
			w.Run(5 * ms)
		}
		leader.Resume()
		refused(w, twin, evidence.SupersededStorage)
		enrolled(w)
	})
}
