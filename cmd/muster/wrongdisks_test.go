//go:build full

package main_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
)

// afterATracelessMove moves hash slots to group 1, and then loses the record and puts every disk back to before the move.
// Group 0 has two empty disks, and group 1 so many. It returns a way to start group 1 on its own disks again.
func afterATracelessMove(t *testing.T, emptied int) (f *movingFleet, ownDisks func()) {
	f = newMovingFleet(t, rig.Options{Groups: 2})
	old, own := map[string]string{}, map[string]string{}
	f.restart(func(p *rig.Process) { old[p.Data] = f.Copy(p.Data) }, 0, 1)
	f.awaitAll()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.restart(func(p *rig.Process) {
		own[p.Data] = f.Copy(p.Data)
		f.Restore(p.Data, old[p.Data])
		if p.Slot < []int{2, emptied}[p.Group] {
			f.Wipe(p.Data)
		}
	}, 0, 1)
	must(t, os.Remove(filepath.Join(f.Config.Dir, "moves.json")))
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	return f, func() { f.restart(func(p *rig.Process) { f.Restore(p.Data, own[p.Data]) }, 1) }
}

func TestRecoverBesideAGroupOnEmptyDisksWaitsForItsOwn(t *testing.T) {
	f, ownDisks := afterATracelessMove(t, 5)
	f.Await("the plan is refused", func() error {
		out, _ := f.Run("recover", "--group", "0")
		if strings.Contains(out, "--confirm") {
			t.Fatalf("there is a plan, though group 1's own disks may have its hash slots:\n%s", out)
		}
		return rig.Says(out, "group 1 may be on the wrong disks", "g1\n")
	})
	ownDisks()
	f.awaitPlan(0, "Deleted: hash slots 0-4095")
	f.recover(0)
	f.awaitAll()
	readCanaries(t, f.Fleet)
}

func TestAGroupWithThreeEmptyDisksIsNamedAsDeadOrRecoveredInTheSamePlan(t *testing.T) {
	f, _ := afterATracelessMove(t, 3)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.refusedUntilNamed("g1", "recover", "--group", "0")
	f.Await("one plan recovers both", func() error {
		plan, err := f.Run("recover", "--all")
		if words := strings.Fields(plan); err == nil {
			_, err = f.Run("recover", "--all", "--confirm", words[len(words)-1])
		}
		return err
	})
	f.awaitAll()
	readCanaries(t, f.Fleet)
}

func TestRecoverBesideAGroupThatIsBehindAMarkIsRefusedUntilThatIsNamedAsDead(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.Await("group 0 would notice a rollback", func() error { return health.AwaitNoted(t.Context(), admin.NewClient(f.Config), 1) })
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.latch(0, 2)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.refusedUntilNamed("g1", "recover", "--group", "0")
}

// Group 1's marks went back with group 0's disks, so its copies look like its own.
func TestOpenBugARecoverBelievesOldCopiesThatNoMarkShows(t *testing.T) {
	f, ownDisks := afterATracelessMove(t, 2)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.Await("a plan is confirmed, with nobody named as dead", func() error {
		plan, err := f.Run("recover", "--group", "0")
		if words := strings.Fields(plan); err == nil {
			_, err = f.Run("recover", "--group", "0", "--confirm", words[len(words)-1])
		}
		return err
	})
	ownDisks()
	f.awaitAll()
	var owners []int
	for group, voters := range f.voters {
		f.WithLeader(voters, func(leader *rig.Process) error {
			var s adminapi.Status
			body, _ := f.Get(leader.Addr(), adminapi.StatusPath)
			if err := json.Unmarshal(body, &s); err != nil {
				return err
			}
			owns := s.HashSlots == nil && group == 0
			for _, r := range s.HashSlots {
				owns = owns || r.First == 0 && r.Group == group
			}
			if owns {
				owners = append(owners, group)
			}
			return nil
		})
	}
	openbug.Shows(t, slices.Equal(owners, []int{0, 1}), "two groups serve hash slot 0")
}
