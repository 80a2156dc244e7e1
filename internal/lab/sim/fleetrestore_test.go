package sim

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

const restoredKeys = 12

// backedUpFleet returns three groups, and a backup of their sessions.
func backedUpFleet(w *World) (*Fleet, *Backup) {
	f, b := NewFleet(w, 3, 3), new(Backup)
	f.FormAll()
	for i := range restoredKeys {
		op := create(w, fmt.Sprint("key", i))
		op.TTL = time.Hour
		ownerOf(f, op).Do(op)
	}
	for _, g := range f.Groups {
		f.Await("a group is backed up", func() bool { return g.Leader() != nil && b.Cut(g.Leader()) == nil })
	}
	return f, b
}

func ownerOf(f *Fleet, op session.Op) *World { return f.Groups[keyspace.Even(3).OwnerOfKey(op.Key)] }

func TestAConfirmationLapsesIfAGroupRestartsBeforeItIsEmptied(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f, b := backedUpFleet(w)
		first, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		late := f.Groups[2]
		deaf := late.Catch(func(p Packet) bool { _, is := p.Body.(*message.Prepare); return is })
		_, _ = f.Restore(b, first, func(rescue.Stage) bool { return first.HasEmptied(f.look()) })
		restartAll(late.Processes())
		deaf.Lift()
		f.Await("it serves again", late.allReady)
		next, err := f.PlanRestore(b)
		f.Require("the operator is asked again", err == nil && !next.Resumes && next.ID != first.ID)
	})
}

func TestARestoreResumesAfterAMoveBetweenTheGroupsThatItHasOpened(t *testing.T) {
	t.Parallel()
	play(t, scriptSeeds(), func(w *World) {
		f, b := backedUpFleet(w)
		first, err := f.PlanRestore(b)
		f.Require("there is a plan", err == nil)
		opened := -1 // the first question comes before the stage
		_, _ = f.Restore(b, first, func(stage rescue.Stage) bool {
			if stage == rescue.Open {
				opened++
			}
			return opened == 2
		})
		f.Run(rescue.HorizonLead)
		later := create(w, "later")
		for ownerOf(f, later) != f.Groups[0] {
			later = create(w, string(later.Key)+"r")
		}
		later.TTL = time.Hour
		f.Groups[0].Do(later)
		f.Move(1, keyspace.Range{First: keyspace.HashSlot(later.Key), Last: keyspace.HashSlot(later.Key)}).Succeed()

		next, err := f.PlanRestore(b)
		f.Require("the plan resumes", err == nil && next.Resumes && next.ID == first.ID)
		finished, _ := f.Restore(b, next, func(rescue.Stage) bool { return false })
		f.Require("it ends", finished)
		f.Require("the later write is kept", f.Groups[1].Do(get(string(later.Key))).Status == session.OK)
		for i := range restoredKeys {
			kept := get(fmt.Sprint("key", i))
			f.Require("a session is back", ownerOf(f, kept).Do(kept).Status == session.OK)
		}
	})
}

// Commands are killed, and voters restart, at random. The operator confirms a new plan only until some group has been opened.
func TestRandomRestores(t *testing.T) {
	t.Parallel()
	play(t, 4*scriptSeeds(), func(w *World) {
		f, b := backedUpFleet(w)
		var oldest uint64 // that a fence from after the restore can be
		for i := range restoredKeys {
			op := create(w, fmt.Sprint("lost", i))
			oldest = max(oldest, ownerOf(f, op).Do(op).Fence+1)
		}
		var saved []session.Op
		strike := func() {
			if g := pick(w.rng, f.Groups...); w.rng.chance(0.02) {
				w.After(w.rng.upTo(40*ms), func() { restartAll(g.Processes()[:1+w.rng.IntN(roster.DataSlots)]) })
			}
		}
		confirmed, finished := "", false
		for attempts := 0; !finished; attempts++ {
			f.Require("the restore ends", attempts < 200)
			f.Run(w.rng.upTo(second))
			plan, err := f.PlanRestore(b)
			if err != nil {
				continue
			} else if confirmed != "" && plan.HasFinished(confirmed) {
				break
			} else if plan.ID != confirmed && len(saved) > 0 {
				continue // some group is restarting
			}
			confirmed = plan.ID
			fatal := pick(w.rng, rescue.Empty, rescue.Drain, rescue.Load, rescue.Load, rescue.Open, rescue.Open)
			finished, _ = f.Restore(b, plan, func(stage rescue.Stage) bool {
				strike()
				return stage == fatal && w.rng.chance(0.4)
			})
			op := create(w, fmt.Sprint("new", attempts))
			op.TTL = time.Hour
			if g := ownerOf(f, op); plan.HasEmptied(g.look()) && g.Leader() != nil {
				if reply := ask(g, g.Leader(), op); reply.Refusal == nil {
					f.Run(rescue.HorizonLead)
					op.ID = create(w, "").ID
					g.Do(op)
					saved = append(saved, op)
				}
			}
		}
		f.Run(second)
		floors := map[uint64]bool{}
		for _, g := range f.Groups {
			f.Await("five voters are ready", g.allReady)
			floors[g.Leader().Status().Restore.Floor] = true
		}
		f.Require("the groups have one floor", len(floors) == 1)
		for i := range restoredKeys {
			kept, lost := get(fmt.Sprint("key", i)), get(fmt.Sprint("lost", i))
			f.Require("a session is back, with a new fence", ownerOf(f, kept).Do(kept).Fence >= oldest)
			f.Require("a later one is gone", ownerOf(f, lost).Do(lost).Status == session.NotFound)
		}
		for _, op := range saved {
			f.Require("an opened group keeps its writes", ownerOf(f, op).Do(get(string(op.Key))).Status == session.OK)
		}
	})
}
