//go:build full

package upgrades

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
)

// In these tests releases 6 and 7 have left a fleet in mid-upgrade, without witnesses.

func TestARecoverTakesNoHashSlotsFromAGroupThatServesWithoutRecords(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		rollBack := f.snapshot(0)
		f.MustRun("move", "--hash-slots", "0-8191", "--to", "1")
		f.save("moved")
		f.halfUpgrade()
		f.swapAll(f.ours)
		f.MustRun("migrate", "--files-only")
		f.beginCommand("up", "--witnesses-only")
		f.MustRun("form")
		rollBack()
		f.AwaitState(rig.RecoveryRequired, f.group(0)...)
		f.Await("it is refused", func() error {
			out, err := f.Run("recover", "--group", "0")
			if err == nil {
				t.Fatalf("[two-owners] there is a plan:\n%s", out)
			}
			return rig.Says(out, "--without 0")
		})
		f.Migrate("--without", "0")
		f.Await("the group is recovered", func() error { return f.Recover(0) })
		f.expectUpgraded()
	})
}

func TestAFleetThatServesWithoutWitnessesLosesNothingAndIsToldWhatToRun(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		f.save("old")
		f.MustRun("backup", "--to", f.Root+"/backup")
		f.halfUpgrade()
		drilltest.UnderLoad(t, f.Fleet, func() {
			f.swapAll(f.ours)
			f.save("new")
			f.AwaitStatus("have no witnesses", "muster migrate")
			for _, command := range []string{"upgrade", "move --hash-slots 0 --to 1", "resize --groups 1", "rotate routes", "restore --from " + f.Root + "/backup"} {
				words := strings.Fields(command)
				f.MustFail("first run `muster migrate", words[0], words[1:]...)
			}
			f.cutPower()
			f.expectLatched(f.voters, "muster migrate")
			f.MustFail("muster migrate", "recover", "--group", "0")
			f.GiveWitnesses()
		})
		f.expectUpgraded()
	})
}

func TestARollbackInMidUpgradeIsNeverServed(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		beforeTheMarks := f.snapshot(0)
		f.save("marked")
		f.halfUpgrade()
		drilltest.UnderLoad(t, f.Fleet, func() {
			f.swapAll(f.ours)
			inTheWindow := f.snapshot(0)
			f.save("unmarked")
			rig.Kill(f.group(0)...)
			latest := f.snapshot(0)

			inTheWindow()
			f.expectLatched(f.group(0), "muster migrate")
			beforeTheMarks()
			f.MustFail("group 0: it has been rolled back", "migrate")
			latest()
			f.GiveWitnesses()
			f.save("enrolled")

			rig.Kill(f.group(0)...)
			latest = f.snapshot(0)
			inTheWindow()
			f.expectLatched(f.group(0), "the witnesses have recorded")
			f.MustFail("the witnesses have recorded", "migrate")
			latest()
		})
		f.expectUpgraded()
	})
}

func TestAFleetThatWasRecoveredPastAMoveIsUpgraded(t *testing.T) {
	withOlderFleet(t, "--groups 3", func(f *older) {
		f.boot()
		rollBack := f.snapshot(1)
		f.MustRun("move", "--hash-slots", "0-999", "--to", "1")
		f.MustRun("move", "--hash-slots", "6000-6999", "--to", "2")
		rollBack()
		f.Await("the old release has recovered the group", func() error {
			plan, _ := f.Run("recover", "--group", "1", "--dead", "g1")
			args := regexp.MustCompile(`--group 1 .*--confirm .*`).FindString(plan)
			if args == "" {
				return errors.New(plan)
			}
			_, err := f.Run("recover", strings.Fields(args)...)
			return err
		})
		f.save("old")
		f.halfUpgrade()
		f.swapAll(f.ours)
		f.GiveWitnesses() // while it serves
		f.MustRun("move", "--hash-slots", "0-6999", "--to", "0")
		f.expectUpgraded()
	})
}
