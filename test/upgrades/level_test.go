//go:build full

package upgrades

import (
	"cmp"
	"slices"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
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
