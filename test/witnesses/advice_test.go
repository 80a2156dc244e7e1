//go:build full

package witnesses

import (
	"fmt"
	"testing"

	"example.com/muster/internal/lab/rig"
)

// These tests end known outages with just the commands that status prints.

func (f *witnessed) obey(words string) {
	f.t.Helper()
	f.confirmBetweenElections(func() error {
		_, err := f.Obey(words)
		return err
	})
}

// moveThree starts three voters at new addresses. Their old processes are frozen, so nothing shows that they have ended.
func (f *witnessed) moveThree(voters []*rig.Process) (moved []*rig.Process) {
	rig.Pause(voters[:3]...)
	for _, p := range voters[:3] {
		moved = append(moved, f.Start(f.Beside(p.Place).On(p.Backup())))
	}
	f.AwaitStatus("could still be a quorum", "make sure that the old voters have stopped")
	return moved
}

func TestStatusEndsTheLatchOfThreeVotersAtNewAddresses(t *testing.T) {
	f := boot(t, 2)
	for _, voters := range [][]*rig.Process{f.groups[0], f.Witnesses[0]} {
		moved := f.moveThree(voters)
		f.obey("recover")
		f.AwaitReady(moved...)
		f.expectServing(0)
		f.expectServing(1)
	}
}

func TestStatusEndsTheWaitOfAGroupWhoseOtherWitnessHasReturned(t *testing.T) {
	f := boot(t, 2)
	rig.Kill(f.Witnesses[1]...)
	for _, voters := range f.groups {
		f.Await("its record is dropped", func() error {
			if records := f.status(voters[0]).Roster.Records; len(records) > 1 {
				return fmt.Errorf("it has %v", records)
			}
			return nil
		})
	}
	rig.Kill(f.Witnesses[0]...)
	rig.RestartAll(f.Witnesses[1])
	f.AwaitReady(f.Witnesses[1]...)
	f.AwaitStatus("the record at the other was dropped", "waited for a minute", "--all --dead w0")
	// Each group has its own minute. A plan that is made between their ends covers one group, and lapses at the second.
	f.Await("both groups have waited long enough", func() error {
		out, _ := f.Run("recover", "--all", "--dead", "w0")
		err := rig.Says(out, "Group 0 would seat", "Group 1 would seat")
		if err != nil {
			must(t, rig.Says(out, "once it has waited for a minute"))
		}
		return err
	})
	f.obey("recover")
	f.expectServing(0)
	f.expectServing(1)
}
