//go:build full

package main_test

import (
	"slices"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

// The fleet restarts just before a shrink retires group 2. Group 0 then never hears that group 1 has the rest of group 2's hash slots.
func TestAVoterThatRestartsAtTheEndOfAShrinkSavesNoWriteOnTheWordOfGroup2(t *testing.T) {
	if testing.Short() {
		t.Skip("it shrinks a fleet, and waits for a write to time out")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	resize := startDaemon(t, f.Fleet, "resize", "--dir", f.Config.Dir, "--groups", "2", "--linger", "1h")
	resize.await("go on redirecting clients")
	resize.stop(syscall.SIGKILL)
	f.requireWritesToNeedGroup1()
}

// A restarted voter's routing hints begin by giving group 0 every hash slot, and learn nothing from a log that has a frozen move.
func TestAGroupThatWasOnceAloneSavesNoUnmarkedWriteWhileAMoveIsFrozen(t *testing.T) {
	if testing.Short() {
		t.Skip("it grows a fleet, and waits for a write to time out")
	}
	f := newMovingFleet(t, rig.Options{Groups: 1})
	f.voters = append(f.voters, f.Enlarge(2)...)
	f.MustRun("form")
	f.awaitHealth()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	moves, err := f.Config.Moves()
	must(t, err)
	f.latchAndWait(1, 2)
	f.freeze(moves.Finished, keyspace.Range{First: 4096, Last: 4096})
	f.requireWritesToNeedGroup1()
}

// requireWritesToNeedGroup1 restarts the fleet with group 1 latched, so that it sends no routing hints, and then stops that group.
func (f *movingFleet) requireWritesToNeedGroup1() {
	f.restart(func(p *rig.Process) {
		if p.Group == 1 && p.Slot < 2 {
			f.Wipe(p.Data)
		}
	}, []int{0, 1, 2}[:len(f.voters)]...)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.AwaitReady(slices.Concat(slices.Concat(f.voters[2:]...), f.voters[0])...)
	write := f.NewClientIsServed(f.voters[0][0].Addr(), 0)
	f.Await("a write is saved while group 1's voters store its mark", write)

	rig.Kill(f.voters[1]...)
	f.Await("a write waits for its mark", func() error {
		err := write()
		if err == nil {
			f.t.Fatal("a write was saved, and no group that is to remain has its mark")
		}
		return rig.Says(err.Error(), "this group's mark")
	})
}
