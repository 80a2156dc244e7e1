package main_test

import (
	"fmt"
	"slices"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/rig"
)

// The fleet restarts just before a shrink retires group 2. Group 1 stays latched, so group 0 never hears that it has the rest of group 2's hash slots.
func TestAVoterThatRestartsAtTheEndOfAShrinkSavesNoWriteOnTheWordOfGroup2(t *testing.T) {
	if testing.Short() {
		t.Skip("it shrinks a fleet, and waits for a write to time out")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	resize := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "2", "--linger", "1h")
	resize.await("go on redirecting clients")
	resize.stop(syscall.SIGKILL)
	f.restart(func(p *rig.Process) {
		if p.Group == 1 && p.Slot < 2 {
			f.Wipe(p.Data)
		}
	}, 0, 1, 2)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.AwaitReady(slices.Concat(f.voters[0], f.voters[2])...)
	f.Await("a write is saved while group 1's voters store its mark", f.NewClientIsServed(f.voters[0][0].Addr(), 0))

	rig.Kill(f.voters[1]...)
	f.Await("a write waits for its mark", func() error {
		err := f.NewClientIsServed(f.voters[0][0].Addr(), 0)()
		if err == nil {
			t.Fatal("a write was saved, and only the group that is about to be retired has its mark")
		}
		return rig.Says(fmt.Sprint(err), "this group's mark")
	})
}
