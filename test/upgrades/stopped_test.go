//go:build full

package upgrades

import (
	"bytes"
	"net"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

func TestUpOpensAFleetThatHasGrownAndShrunkAndWhosePortsAreHemmedIn(t *testing.T) {
	withOlderFleet(t, "--groups 1 --base-port 1030", func(f *older) {
		up := f.beginCommand("up").await("Ready")
		f.save("first")
		f.MustRun("resize", "--groups", "3")
		f.save("grown")
		f.MustRun("resize", "--groups", "2")
		up.stop(syscall.SIGTERM)
		neighbour, err := net.Listen("tcp", "127.0.0.1:29995")
		must(t, err)
		defer neighbour.Close()

		f.Binary = f.ours
		for _, step := range []string{"Adding", "Calling the roll", "Ready"} {
			f.beginCommand("up").await(step).stop(syscall.SIGKILL)
		}
		f.beginCommand("up").await("Ready")
		f.expectUpgraded()
		f.MustRun("resize", "--groups", "3")
		f.expectSaved()
	})
}

func TestUpLeavesAGroupThatHasServedWithoutMarksToAnOperator(t *testing.T) {
	withOlderFleet(t, "--groups 1", func(f *older) {
		f.boot()
		f.Binary = rigtest.Release(t, rigtest.SixthRelease)
		f.swap(0)
		f.AwaitReady(f.voters...)
		f.save("unmarked")
		rig.Kill(f.voters...)
		f.Binary = f.ours
		up := f.beginCommand("up").await("muster migrate", "has served on a release without marks")
		f.MustFail("Group 0 could lose any write after entry", "migrate")
		f.MustFail("Nothing has been changed", "migrate", "--confirm", "another")
		f.Migrate()
		up.await("Ready")
		f.expectUpgraded()
	})
}

func TestMigrateAsksAboutDisksFromBeforeMarksWereWaived(t *testing.T) {
	withOlderFleet(t, "--groups 1", func(f *older) {
		f.boot()
		f.save("marked")
		f.Binary = rigtest.Release(t, rigtest.SixthRelease)
		f.MustRun("upgrade", "--files-only", "hold")
		f.swapAll(f.theirs)
		f.MustRun("upgrade", "--files-only", "waive")
		rig.Kill(f.voters...)
		f.Binary = f.ours
		f.MustFail("Group 0 could lose any write after entry", "migrate")
	})
}

func TestMigrateStartsAStoppedFleetAndItsUnfinishedMoveEnds(t *testing.T) {
	withOlderFleet(t, "--groups 3", func(f *older) {
		f.boot()
		f.save("old")
		rig.Kill(f.group(1)...)
		f.freeze(keyspace.Range{Last: 4999, Group: 1, Epoch: 1})
		rig.Kill(f.voters...)

		f.Binary = f.ours
		must(t, rig.Says(f.Migrate(), "Every group is enrolled"))
		f.beginCommand("up").await("Ready")
		f.expectUpgraded()
	})
}

func TestMigrateRefusesARolledBackGroupWhichCanThenBeRecovered(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		f.save("kept")
		rollBack := f.snapshot(1)
		f.save("lost")
		f.Binary = f.ours
		f.cutPower()
		rollBack()
		before := require.File(t, f.Config.Dir, "fleet.toml")
		f.MustFail("group 1: it has been rolled back", "migrate")
		if !bytes.Equal(before, require.File(t, f.Config.Dir, "fleet.toml")) {
			t.Fatal("the way back has been closed")
		}

		f.GiveWitnesses("--without", "1")
		for range 2 { // the marks outlast the directories that they were written in
			f.cutPower()
			f.AwaitReady(f.group(0)...)
		}
		f.MustFail("group 1: it has been rolled back", "migrate")
		f.Await("the group is recovered", func() error { return f.Recover(1) })
		f.saved = f.saved[:1]
		f.expectUpgraded()
	})
}

// The marks go back with the disks, so only moves.json can tell.
func TestMigrateRefusesAWholeFleetFromBeforeAMove(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		f.save("old")
		rig.Kill(f.voters...)
		data := filepath.Join(f.Config.Dir, "data")
		old := f.Copy(data)
		f.cutPower()
		f.AwaitReady(f.voters...)
		f.MustRun("move", "--hash-slots", "0-999", "--to", "1")
		rig.Kill(f.voters...)
		f.Swap(data, old)
		f.Binary = f.ours
		f.MustFail("as it was before a move to group 1", "migrate")
		f.Swap(data, old)
		f.beginCommand("up").await("Ready")
		f.expectUpgraded()
	})
}

func TestMigrateAsksAboutDisksFromBeforeAnEnrolmentWhoseRecordsAreLost(t *testing.T) {
	withOlderFleet(t, "--groups 1", func(f *older) {
		f.boot()
		f.save("kept")
		rollBack := f.snapshot(0)
		f.Binary = f.ours
		f.cutPower()
		f.GiveWitnesses()
		f.save("lost")

		rig.Kill(f.voters...)
		f.loseRecords()
		rollBack()
		f.MustFail("Group 0 could lose any write after entry", "migrate")
	})
}

func TestTheRestoreOfAnOlderReleaseIsRefused(t *testing.T) {
	withFleetOf(t, rigtest.Release(t, "85a9e87a"), "--groups 2", func(f *older) {
		f.boot()
		backup := filepath.Join(f.Root, "backup")
		f.MustRun("backup", "--to", backup)
		f.save("later")
		f.voters = slices.Concat(f.voters, slices.Concat(f.Witnesses...))
		f.Binary = f.ours
		f.cutPower()
		f.expectUpgraded()

		f.Binary = f.theirs
		plan, _ := f.Run("restore", "--from", backup)
		f.MustFail("restore with the muster that the voters run", "restore", "--from", backup, "--confirm", rig.PlanIn(plan), "--timeout", "10s")
		f.Binary = f.ours
		f.expectUpgraded()
	})
}
