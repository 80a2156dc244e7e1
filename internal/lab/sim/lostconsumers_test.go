package sim

import (
	"fmt"
	"testing"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// isTold subscribes a consumer, and reports whether it begins with a gap.
func isTold(w *World, name string) bool {
	w.Do(session.Op{Kind: session.Subscribe, Flags: session.Selective, Key: []byte(name), Delta: int64(session.Fired)})
	cursor, end, _ := w.Leader().voter.Sessions().Unacknowledged([]byte(name), session.Selective)
	return end > cursor
}

func tellsJustTheLost(w *World) {
	w.Require("a new consumer is told of nothing", !isTold(w, "new"))
	w.Require("the lost one is told", isTold(w, "lost"))
}

func restoreFleet(f *Fleet, b *Backup) {
	f.expectLoss()
	f.excuse()
	plan, err := f.PlanRestore(b)
	f.Require("there is a plan", err == nil)
	finished, _ := f.Restore(b, plan, func(rescue.Stage) bool { return false })
	f.Require("the restore finishes", finished)
}

func TestARecoverTellsJustTheConsumersThatItHasLost(t *testing.T) {
	for _, disks := range []string{"old", "empty"} {
		t.Run(disks, func(t *testing.T) {
			ownersScenario(t, 1, func(f *Fleet, _ func()) {
				var before [roster.DataSlots]*Directory
				if disks == "old" {
					before = f.BackUp()
				}
				isTold(f.World, "lost")
				isTold(f.World, "lost twice")
				pastTails(f.World)
				f.Disaster(f.World, before)
				tellsJustTheLost(f.World)
				pastTails(f.World)
				f.Disaster(f.World, before)
				f.Require("another new one is told of nothing", !isTold(f.World, "newer"))
				f.Require("one that has stayed away is told", isTold(f.World, "lost twice"))
			})
		})
	}
}

func TestARestoreInPlaceTellsJustTheConsumersThatItHasLost(t *testing.T) {
	for _, disks := range []string{"latest", "empty"} {
		t.Run(disks, func(t *testing.T) {
			ownersScenario(t, 1, func(f *Fleet, _ func()) {
				b := new(Backup)
				b.Formations = f.awaitCensus().Formations()
				f.Require("it is cut", b.Cut(f.Leader()) == nil)
				isTold(f.World, "lost")
				if disks == "empty" {
					f.Destroy(f.World, noDisks)
					staysLatched(f.World)
				}
				restoreFleet(f, b)
				tellsJustTheLost(f.World)
			})
		})
	}
}

func TestARestoreOfAnotherFormationsBackupTellsEveryNewConsumer(t *testing.T) {
	ownersScenario(t, 1, func(f *Fleet, _ func()) {
		b := new(Backup)
		b.Formations = []witness.Formation{{1}}
		f.Require("it is cut", b.Cut(f.Leader()) == nil)
		restoreFleet(f, b)
		f.Require("one that only the other had is told", isTold(f.World, "theirs"))
	})
}

func TestAWitnessOfTheLastReleaseIsSentNoConsumers(t *testing.T) {
	trialScenario(t, func(w *World) {
		withholdInvitations(w)
		f := NewFleet(w, 1, 1)
		f.FormAll()
		f.Require("the group has the newest level", f.Leader().voter.Sessions().Level() == session.NewestLevel)
		sent := 0
		w.CatchQueries(func(e Exchange) bool {
			sent += len(e.Ceilings.Consumers)
			return false
		})
		isTold(f.World, "lost")
		pastTails(f.World)
		f.Disaster(f.World, noDisks)
		f.Require("the lost consumer is told all the same", isTold(f.World, "lost"))
		f.Require(fmt.Sprint("no bytes of them were sent, and not ", sent), sent == 0)
	})
}

// withholdInvitations makes the witnesses answer notes as one of release 7 does while its log is at level 6.
func withholdInvitations(w *World) {
	w.CatchQueries(func(e Exchange) bool {
		if e.Reply != nil && e.Reply.KeepsConsumers() {
			e.Reply.Ticket = 0
		}
		return false
	})
}
