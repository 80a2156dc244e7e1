//go:build full

package upgrades

import (
	"cmp"
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/session"
)

func TestAFleetWithWitnessesIsUpgradedUnderLoadToTheNewestLevel(t *testing.T) {
	theirs, err := rig.BuildRelease("85a9e87a")
	must(t, err)
	withFleetOf(t, theirs, "--groups 2", func(f *older) {
		f.boot()
		f.save("old")
		drilltest.UnderLoad(t, f.Fleet, func() {
			f.Binary = f.ours
			f.voters = slices.Concat(f.voters, slices.Concat(f.Witnesses...))
			f.swapAll(f.ours)
			f.AwaitStatus("rollback open to builds of feature level 5", "The upgrade is not finished")
			f.Await("the upgrade is finished", func() error {
				out, err := f.Run("upgrade", "--finish")
				return cmp.Or(err, rig.Says(out, "nothing to finish"))
			})
		})
		f.cutPower()
		f.expectUpgraded()
	})
}

func TestNoGrowWritesAFileThatTheVotersCannotRead(t *testing.T) {
	theirs, err := rig.BuildRelease("85a9e87a")
	must(t, err)
	withFleetOf(t, theirs, "--groups 1", func(f *older) {
		f.boot()
		f.Binary = f.ours
		f.MustFail("needs feature level 6", "resize", "--groups", "2", "--dry-run")
	})
}

func (f *older) awaitWitnessesAt(level int) {
	f.Await(fmt.Sprint("the witnesses are at level ", level), func() error {
		for _, w := range admin.NewClient(f.Config).Look(f.t.Context(), f.Config.WitnessGroups()...) {
			if w.Roster.Level != level {
				return fmt.Errorf("one is at %d", w.Roster.Level)
			}
		}
		return nil
	})
}

func TestAnUpgradeIsFinishedOnlyWithItsWitnesses(t *testing.T) {
	theirs, err := rig.BuildRelease("85a9e87a")
	must(t, err)
	withFleetOf(t, theirs, "--groups 1", func(f *older) {
		f.boot()
		f.Binary = f.ours
		f.swapAll(f.ours)
		f.MustFail("witness 0", "upgrade", "--finish")
		f.voters = slices.Concat(f.Witnesses...)
		f.swapAll(f.ours)
		f.awaitWitnessesAt(session.WitnessLevel)
		f.AwaitStatus("The upgrade is not finished", "of the witnesses")
		f.Await("the upgrade is finished", func() error {
			_, err := f.Run("upgrade", "--finish")
			return err
		})
		f.awaitWitnessesAt(session.NewestLevel)
	})
}

func TestANewFleetsWitnessesBeginAtTheNewestLevel(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 1", func(f *older) {
		f.boot()
		f.awaitWitnessesAt(session.NewestLevel)
	})
}
