package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// Each of these leaves the same bytes on every disk as a power cut at an earlier moment would have.
func TestOpenBugARollbackThatNoMarkShowsLosesSavedWrites(t *testing.T) {
	for name, c := range map[string]struct {
		holders               int
		marked, holdersGoBack bool
	}{
		"the whole fleet goes back":          {5, true, true},
		"the fleet has one group":            {0, true, false},
		"five disks go back within one mark": {5, false, false},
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
				setDown(holders, !c.marked) // as if the mark had yet to leave
				w.Require("the write is saved", ask(w, w.Leader(), expiring("lost", 0)).Refusal == nil)
				if c.marked {
					w.Run(3 * second)
				}
				w.Excuse()
				restartAllOn(five, backups)
				for i, h := range holders {
					if c.holdersGoBack {
						h.Restore(theirs[i])
					}
				}
				setDown(holders, false)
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

// A receipt is authenticated only by hints.key, which every voter of the fleet has.
func TestOpenBugForgedReceiptsLetUnmarkedWritesGoOn(t *testing.T) {
	t.Parallel()
	saved := false
	_, err := Play(Options{Seed: 1}, func(w *World) {
		_, holders := marked(w)
		setDown(holders, true)
		for range 40 {
			leader := w.Leader()
			applied := leader.Status().Applied
			leader.input(func(now time.Duration) {
				for i := range 2 {
					leader.voter.HolderReplied(now, marks.Message{Holder: w.placeOf(i), Nonce: applied, Parts: 1})
				}
			})
			w.Run(500 * ms)
			w.Await("there is a leader", func() bool { return w.Leader() != nil })
		}
		saved = savesWrites(w)
	})
	if err != nil {
		t.Fatal(err)
	}
	openbug.Shows(t, saved, "a write is saved, though no mark has been stored for 20 s")
}

// From inside the group this honest restart looks just like a rollback of which only those two holders know.
func TestOpenBugAnHonestRestartWaitsWhileTwoVotersOfANeighbourAreDown(t *testing.T) {
	t.Parallel()
	openbug.Shows(t, !restartsBeside(t, func(h *Holder) { h.Down = true }), "the group does not restart on its own disks")
}

// An older build's answer looks just like one that a thief of hints.key has forged.
func TestOpenBugAGroupDoesNotRestartBesideHoldersThatWereDowngraded(t *testing.T) {
	t.Parallel()
	openbug.Shows(t, !restartsBeside(t, func(h *Holder) { h.Unsigned = true }), "the group does not restart, though every holder answers")
}

// restartsBeside reports whether a group comes back from a power cut while two of its fixed holders are in trouble.
func restartsBeside(t *testing.T, trouble func(*Holder)) (served bool) {
	_, err := Play(Options{Seed: 1}, func(w *World) {
		five, holders := marked(w)
		w.Await("the group learns that its holders sign", func() bool { return w.Roster().HoldersSign })
		saveAndMark(w, "kept")
		trouble(holders[0])
		trouble(holders[1])
		restartAll(five)
		served = w.Within(time.Minute, five[0].Is(voter.Serving))
		holders[0].Down, holders[0].Unsigned = false, false
		seated(w, five...)
	})
	if err != nil {
		t.Fatal(err)
	}
	return served
}
