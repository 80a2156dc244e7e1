//go:build full

package upgrades

import (
	"errors"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
)

// In these fleets something other than `muster up` runs the voters.

func TestAnUpgradeWaitsWhileVotersAreRestartedByHand(t *testing.T) {
	withOlderFleet(t, "--groups 3", func(f *older) {
		f.boot()
		f.save("old")
		f.Binary = f.ours
		drilltest.UnderLoad(t, f.Fleet, func() {
			upgrade := f.beginCommand("upgrade").await("Restart them on the old binary")
			f.swapAll(f.theirs)
			upgrade.await("Restart them on the new binary")
			f.beginCommand("up", "--witnesses-only")
			for slot := range 5 {
				f.swap(slot)
				f.AwaitReady(f.voters...)
				f.save(strings.Repeat("mixed", 1+slot))
			}
			upgrade.await("Done")
		})
		f.expectUpgraded()
	})
}

func TestWhoeverOnlySwapsTheBinaryLosesNothingAndIsToldWhatToRun(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		f.save("old")
		f.MustRun("backup", "--to", f.Root+"/backup")
		f.Binary = f.ours
		drilltest.UnderLoad(t, f.Fleet, func() {
			for slot := range 5 {
				f.swap(4 - slot) // so that the last release still leads when too few voters store its marks
				f.MustRun("status", "--wait", f.Patience.String())
			}
			f.save("new")
			f.AwaitStatus("have no witnesses", "muster upgrade")
			for _, command := range []string{"move --hash-slots 0 --to 1", "resize --groups 1", "rotate routes", "restore --from " + f.Root + "/backup"} {
				words := strings.Fields(command)
				f.MustFail("first run `muster upgrade", words[0], words[1:]...)
			}
			f.cutPower()
			f.expectLatched(f.voters, "muster migrate")
			f.MustFail("muster migrate", "recover", "--group", "0")
			f.GiveWitnesses("migrate")
		})
		f.expectUpgraded()
	})
}

func TestARollbackInMidUpgradeIsNeverServed(t *testing.T) {
	withOlderFleet(t, "--groups 2", func(f *older) {
		f.boot()
		beforeTheMarks := f.snapshot(0)
		f.save("marked")
		f.Binary = f.ours
		drilltest.UnderLoad(t, f.Fleet, func() {
			f.MustRun("upgrade", "--files-only", "hold")
			f.MustFail("must first restart", "upgrade", "--files-only", "waive")
			f.swapAll(f.theirs)
			f.MustRun("upgrade", "--files-only", "waive")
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
			f.GiveWitnesses("migrate")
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
		f.Await("the last release has recovered the group", func() error {
			plan, _ := f.Run("recover", "--group", "1", "--dead", "g1")
			args := regexp.MustCompile(`--group 1 .*--confirm .*`).FindString(plan)
			if args == "" {
				return errors.New(plan)
			}
			_, err := f.Run("recover", strings.Fields(args)...)
			return err
		})
		f.save("old")
		f.Binary = f.ours
		f.swapAll(f.ours)
		f.GiveWitnesses("upgrade")
		f.MustRun("move", "--hash-slots", "0-6999", "--to", "0")
		f.expectUpgraded()
	})
}

func TestAnAliasWithItsKeysHashTagIsAddedAtEveryStepOfAnUpgrade(t *testing.T) {
	withOlderFleet(t, "--groups 1", func(f *older) {
		f.boot()
		f.Binary = f.ours
		for slot := range 6 {
			f.eachKey(strings.Repeat("a", 1+slot), func(s *client.Store[[]byte], key string) error {
				_, creating := s.Create(f.patiently(), key, "smf", nil, client.Alias("{"+key+"}ip"))
				_, finding := s.Lookup(f.patiently(), "{"+key+"}ip")
				return errors.Join(creating, finding)
			})
			f.swap(slot)
			f.AwaitReady(f.voters...)
		}
		f.AwaitStatus("rollback open")
	})
}
