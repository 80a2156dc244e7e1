//go:build full

package main_test

import (
	"slices"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

// In these tests every record is lost, and the disks are from before a move.

func TestHashSlotsHaveAnOwnerThoughTheirTargetIsRecoveredFirstWithoutThem(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack()
	f.loseWitnesses(func(*rig.Process) {}, 0, 1)
	f.recoverAll()
	rig.Kill(f.voters[0]...)
	f.recoverWithoutRepair(1)
	rig.RestartAll(f.voters[0])
	wantText(t, f.recover(0), "Start empty")
	f.expectLossOf(keyspace.Range{Last: 4095})
}

func TestAGroupThatIsRecoveredAloneTakesNothingThatAnothersLogHas(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack()
	f.loseWitnesses(func(*rig.Process) {}, 0, 1)
	f.recoverAll()
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.awaitPlan(0, "Deleted: hash slots 0-4095")
	f.recoverWithoutRepair(0)
	f.recover(1)
	f.expectLossOf()
}

func TestABackupIsRestoredOverDisksFromBeforeAShrink(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1)
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(f.voters[2]...)
	f.voters = f.voters[:2]
	f.Reload()
	from := f.backUp()
	rollBack()
	f.loseWitnesses(func(*rig.Process) {}, 0, 1)
	f.recoverAll()
	f.MustRun("restore", f.planRestore(from)...)
	f.expectLossOf()
}

// Group 2's voters stay up, and remember the target's route.
func TestClientsFindHashSlotsThatAGroupHasYielded(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.awaitHealth()
	rollBack()
	two := &movingFleet{f.Fleet, t, f.voters[:2]}
	two.loseWitnesses(func(*rig.Process) {}, 0, 1)
	f.recoverAll()
	rig.Kill(f.voters[1]...)
	f.recoverWithoutRepair(0)
	rig.RestartAll(f.voters[1])
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters[1:]...)...)
	wantText(t, f.recoverAll(), "Deleted: hash slots 0-4095")
	f.expectLossOf()
}
