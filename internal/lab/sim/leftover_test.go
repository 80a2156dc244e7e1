//go:build full

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
)

// These show what is left of release 7's known failures. See journal/the-known-failures-of-release-7.md.

func TestOpenBugThreeFastClocksEndSessionsEarly(t *testing.T) {
	showsOpenBug(t, "the date by which sessions expire is an hour ahead", func(w *World) bool {
		return dateFollowsFastClocks(w, atRestWithWitnesses(w, 2)[:3])
	})
}

func TestAFleetWhoseClocksAreAllAheadEndsSessionsEarly(t *testing.T) {
	showsLimit(t, "the date by which sessions expire is an hour ahead", func(w *World) bool {
		all := atRestWithWitnesses(w, 2)
		for _, x := range w.Witnesses {
			all = slices.Concat(all, x.Processes())
		}
		return dateFollowsFastClocks(w, all)
	})
}

// dateFollowsFastClocks sets some clocks an hour ahead. The first is the leader's.
func dateFollowsFastClocks(w *World, fast []*Process) bool {
	for _, p := range fast {
		p.clock.wall = time.Hour
	}
	return w.Within(patience, func() bool { return fast[0].voter.ExpiryDate().Sub(epoch.Add(w.now)) > time.Hour-second })
}

func TestOpenBugATTLStandsStillWhileVotersRunWithoutALeader(t *testing.T) {
	showsOpenBug(t, "a session of 20 s outlives a minute that three voters' clocks have measured", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		write := create(w, "session")
		write.TTL = 20 * second
		w.Do(write)
		kill(five[3:]...)
		w.Isolate(five[0])
		w.Run(time.Minute)
		w.Heal()
		return w.Do(get("session")).Status == session.OK
	})
}

func TestOpenBugALeadersFastMonotonicClockShortensTTLs(t *testing.T) {
	showsOpenBug(t, "a session of 20 s has gone after 17 s, though four clocks are right", func(w *World) bool {
		atRestWithWitnesses(w, 2)
		write := create(w, "session")
		write.TTL = 20 * second
		w.Do(write)
		w.Excuse()
		for range 1700 {
			w.Leader().clock.offset += 3 * ms
			w.Run(10 * ms)
		}
		return w.Do(get("session")).Status == session.NotFound
	})
}

func TestOpenBugAFalseWordOnSharedHostsLosesWrites(t *testing.T) {
	showsOpenBug(t, "the group serves old data, and has not latched", func(w *World) bool {
		x, keepers := sharingWitness(w)
		five := w.Processes()
		kill(five[3], five[4], keepers[3], keepers[4])
		w.Run(10 * second)
		backups, records := backUpAll(five), backUpAll(keepers)
		save(w, "lost")
		kill(five[0], five[1], five[2], keepers[0], keepers[1], keepers[2])
		w.Run(2 * second) // for the notes that are on their way
		x.Excuse()
		w.Excuse()
		restartAllOn(keepers[:3], records)
		restartAll(keepers[3:])
		restartAllOn(five[:3], backups)
		restartAll(five[3:])
		latched(x, keepers[0], "it shares its groups' hosts")
		survey := plan(x, keepers[0])
		survey.SharedHosts = false // as --not-restored does
		w.Require("the plan is confirmed", x.Confirm(orders.Recover, keepers[0], survey) == nil)
		return w.Within(patience, allServe(five)) && !hasKey(w, five, "lost")
	})
}

func TestOpenBugAMigrationOnRestoredDisksLosesWrites(t *testing.T) {
	showsOpenBug(t, "the migrated group lacks a saved write", func(w *World) bool {
		five := w.FormUnenrolled(2)
		w.Idle(time.Hour)
		old := backUpAll(five)
		save(w, "lost")
		w.Excuse()
		stoppedUnenrolled(w, migrateAdvice, old...)
		migrated(w)
		return !hasKey(w, w.Processes(), "lost")
	})
}

func TestOpenBugALossyRecoverUndoesABar(t *testing.T) {
	showsOpenBug(t, "a barred owner writes", func(w *World) bool {
		five, owner := atRestWithWitnesses(w, 2), []byte("barred")
		createAsOwner := func() session.Status {
			return w.do(session.Op{Kind: session.Create, Key: []byte("its"), Owner: owner, ID: w.newID()}).Status
		}
		backups := backUpAll(five)
		w.Do(session.Op{Kind: session.FenceOwner, Fence: session.AnyAnchor, Key: owner})
		w.Require("the owner is barred", createAsOwner() == session.Fenced)
		loseAllSince(w, five, backups)
		return createAsOwner() == session.OK
	})
}

func TestALossyRecoverBringsBackADeletedSession(t *testing.T) {
	showsLimit(t, "a client reads a deleted session", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		created := w.Do(create(w, "deleted"))
		w.Run(second)
		backups := backUpAll(five)
		deleted := w.Do(session.Op{Kind: session.Delete, Key: []byte("deleted"), Fence: created.Fence})
		w.Require("it is deleted", deleted.Status == session.OK)
		loseAllSince(w, five, backups)
		return w.Do(get("deleted")).Status == session.OK
	})
}

func TestASalvageBringsBackADeletedSession(t *testing.T) {
	showsLimit(t, "a session is back that was deleted after its hash slot had moved", func(w *World) bool {
		f := twoGroupsWithASession(w)
		rollBackAcross(f, func() {
			moveTo(f, 1)
			bar(f)
			deleted := askGroup(f, 1, session.Op{Kind: session.Delete, Key: []byte("ue"), Fence: answerOf(f, 1, get("ue")).Fence, ID: w.newID()})
			f.Require("it is deleted", deleted.Refusal == nil && deleted.Status == session.OK)
		})
		recoverAllLosingNoHashSlot(f)
		servedBy(f, 1)
		return answerOf(f, 1, get("ue")).Status == session.OK
	})
}

func TestOpenBugABackupHasEachGroupAtItsOwnInstant(t *testing.T) {
	showsOpenBug(t, "a restore has a write, and lacks one that was confirmed before it", func(w *World) bool {
		f, b := NewFleet(w, 3, 3), new(Backup)
		f.FormAll()
		var keys [3]string
		for i := 0; keys[0] == "" || keys[1] == "" || keys[2] == ""; i++ {
			keys[ownerOf(f, get(fmt.Sprint(i))).group] = fmt.Sprint(i)
		}
		for group, g := range f.Groups {
			if group == 1 {
				for owner, key := range keys {
					write := create(w, key)
					write.TTL = time.Hour
					f.Groups[owner].Do(write)
				}
			}
			f.Await("a group is backed up", func() bool { return g.Leader() != nil && b.Cut(g.Leader()) == nil })
		}
		plan, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		finished, _ := f.Restore(b, plan, func(rescue.Stage) bool { return false })
		f.Require("it ends", finished)
		return f.Groups[0].Do(get(keys[0])).Status == session.NotFound && f.Groups[1].Do(get(keys[1])).Status == session.OK
	})
}

func TestOpenBugAGroupThatIsDownWhenARecordIsLostLatches(t *testing.T) {
	showsOpenBug(t, "five voters on their own disks do not restart", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		kill(five...)
		w.Witnesses[0].LoseRecords()
		restartAll(five)
		return !w.Within(patience, allServe(five))
	})
}

func twoGroupsWithASession(w *World) *Fleet {
	f := NewFleet(w, 1, 2)
	f.FormAll()
	f.StartLoad(time.Hour)
	save(f.World, "ue")
	f.Run(second)
	return f
}

func TestOpenBugAMoveToADeadGroupCannotBeTakenBack(t *testing.T) {
	showsOpenBug(t, "the source does not serve a hash slot that no other group has seen", func(w *World) bool {
		f := twoGroupsWithASession(w)
		freeze(f, "ue")
		kill(f.Groups[1].Processes()...)
		back := f.Move(0, ue)
		f.Within(30*second, func() bool { return back.Ended })
		return askGroup(f, 0, get("ue")).Refusal != nil
	})
}

func TestOpenBugEachMoveMakesAListingOfItsGroupsBeginAgain(t *testing.T) {
	showsOpenBug(t, "a listing that began before a move is refused after it", func(w *World) bool {
		f := twoGroupsWithASession(w)
		began := anchorsOf(f.Owners)[0]
		lists := func() (ok bool) {
			f.await("the listing ends", func(then func()) {
				f.listGroup(began, 0, map[string]bool{}, func(listed bool) { ok = listed; then() })
			})
			return ok
		}
		f.Require("the listing works at first", lists())
		moveTo(f, 1)
		return !lists()
	})
}

func TestOpenBugAZoneWithThreeVotersTakesSavedWritesWithIt(t *testing.T) {
	showsOpenBug(t, "a write that three voters saved is lost with them", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		kill(five[3:]...)
		savePastTails(w, "lost")
		w.Excuse()
		restartAllOn(five[:3], []*Directory{w.NewDirectory(), w.NewDirectory(), w.NewDirectory()})
		restartAll(five[3:])
		allLatched(w, five)
		recoverGroup(w, five[3])
		return w.Do(get("lost")).Status == session.NotFound
	})
}
