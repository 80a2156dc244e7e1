package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Each of these leaves the same bytes on every disk as a power cut at an earlier moment would have.
func TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites(t *testing.T) {
	for name, c := range map[string]struct {
		holders       int
		holdersGoBack bool
	}{
		"the whole fleet goes back": {5, true},
		"the fleet has one group":   {0, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := false
			_, err := Play(Options{Seed: 1}, func(w *World) {
				holders := w.AddHolders(c.holders)
				w.Form()
				five := w.Processes()
				w.Run(5 * second)
				backups := backUpAll(five)
				var theirs [][]byte
				for _, h := range holders {
					theirs = append(theirs, h.Backup())
				}
				w.Require("the write is saved", ask(w, w.Leader(), expiring("lost", 0)).Refusal == nil)
				w.Run(3 * second)
				w.Excuse()
				restartAllOn(five, backups)
				for i, h := range holders {
					if c.holdersGoBack {
						h.Restore(theirs[i])
					}
				}
				if w.Within(10*second, five[0].Is(voter.Serving)) {
					w.Run(second)
					reply := ask(w, w.Leader(), get("lost"))
					lost = reply.Refusal == nil && reply.Status == session.NotFound
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			openbug.Shows(t, lost, "the group serves without a saved write")
		})
	}
}

// The holders have the lost write's mark, but the fleet.toml with which the group restarts does not list them.
func TestOpenBugARollbackLosesWritesWhoseHoldersAreNoLongerListed(t *testing.T) {
	t.Parallel()
	lost := false
	_, err := Play(Options{Seed: 1}, func(w *World) {
		five, holders := quietWithHolders(w, 5)
		backups := backUpAll(five)
		w.Require("the write is saved", ask(w, five[0], expiring("lost", 0)).Refusal == nil)
		w.Excuse()
		w.holders = holders[:0] // the hosts go back to a fleet of one group
		restartAllOn(five, backups)
		if w.Within(10*second, five[0].Is(voter.Serving)) {
			w.Run(second)
			reply := ask(w, w.Leader(), get("lost"))
			lost = reply.Refusal == nil && reply.Status == session.NotFound
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, lost, "the group serves without a saved write")
}

// From inside the group this honest restart looks just like a rollback of which only those two holders know.
func TestOpenBugAnHonestRestartWaitsWhileTwoVotersOfANeighbourAreDown(t *testing.T) {
	t.Parallel()
	openbug.Shows(t, !restartsBeside(t, func(h *Holder) { h.Down = true }), "the group does not restart on its own disks")
}

// restartsBeside reports whether a group comes back from a power cut while two of its fixed holders are in trouble.
func restartsBeside(t *testing.T, trouble func(*Holder)) (served bool) {
	_, err := Play(Options{Seed: 1}, func(w *World) {
		five, holders := marked(w)
		saveAndMark(w, "kept")
		trouble(holders[0])
		trouble(holders[1])
		restartAll(five)
		served = w.Within(time.Minute, five[0].Is(voter.Serving))
		holders[0].Down = false
		seated(w, five...)
	})
	if err != nil {
		t.Fatal(err)
	}
	return served
}

// A new leader cannot tell whether the last one had its receipts, and acknowledged the write, just before it went.
func TestOpenBugANewLeaderAnswersNoReadOfASessionWhoseWriteWaitsForItsMark(t *testing.T) {
	t.Parallel()
	var reads bool
	_, err := Play(Options{Seed: 1}, func(w *World) {
		five, holders := quietWithHolders(w, 10)
		holdAWrite(w, holders)
		restart(&five[0])
		seated(w, five...)
		reads = ask(w, w.Leader(), get("held")).Refusal == nil
		setDown(holders, false)
	})
	if err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, !reads, "the group answers no read of that session")
}

// The holders keep their disks and answer. But they have no mark of the lost write, or none that counts.
func TestOpenBugARollbackLosesWritesWhileMarksGiveNoProtection(t *testing.T) {
	// Each case saves "lost", and returns the disks to which the group then goes back.
	for name, write := range map[string]func(w *World, five []*Process, holders []*Holder) []*Directory{
		"the route key has just been replaced": func(w *World, five []*Process, holders []*Holder) []*Directory {
			backups := backUpAll(five)
			saveAndMark(w, "lost")
			kill(five...)
			w.Run(100 * ms) // for the marks that are on their way
			w.GroupKey = operatorKey
			for _, h := range holders {
				h.Restore(h.Backup())
			}
			return backups
		},
		// The recovered disks cover the mark of the lost write, since their recover has written off every earlier era.
		"the write was taken on disks from before a recover": func(w *World, five []*Process, holders []*Holder) []*Directory {
			old := backUpAll(five)
			saveAndMark(w, "written off")
			restartAllOn(five, old)
			allLatched(w, five)
			recoverExcused(w, five)
			w.Run(3 * second)
			recovered := backUpAll(five)
			restartAllOn(five, old)
			w.Run(20 * ms)
			for _, h := range holders {
				h.Restore(nil)
			}
			w.Await("the old disks serve", allServe(five))
			w.Run(second)
			w.Require("the write is saved", ask(w, w.Leader(), expiring("lost", 0)).Refusal == nil)
			w.Run(3 * second)
			return recovered
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			lost := false
			_, err := Play(Options{Seed: 1}, func(w *World) {
				five, holders := marked(w)
				w.Idle(time.Hour)
				w.Run(5 * second)
				w.Excuse()
				restartAllOn(five, write(w, five, holders))
				if w.Within(10*second, five[0].Is(voter.Serving)) {
					w.Run(5 * second)
					if leader := w.Leader(); leader != nil {
						reply := ask(w, leader, get("lost"))
						lost = reply.Refusal == nil && reply.Status == session.NotFound
					}
				}
			})
			if err != nil {
				t.Fatal(err)
			}
			openbug.Shows(t, lost, "the group serves without a saved write")
		})
	}
}
