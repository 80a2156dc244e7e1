//go:build full

package upgrades

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func (f *older) finish() {
	f.Await("the upgrade is finished", func() error {
		out, err := f.Run("upgrade", "--finish")
		return cmp.Or(err, rig.Says(out, "nothing to finish"))
	})
}

// Its voters run the last release, but its logs are still at level 6.
func TestAFleetWhoseLastUpgradeWasNeverFinishedIsUpgradedUnderLoad(t *testing.T) {
	withFleetOf(t, rigtest.Release(t, rigtest.SixthRelease), "--groups 2", func(f *older) {
		f.boot()
		f.save("old")
		f.voters = slices.Concat(f.voters, slices.Concat(f.Witnesses...))
		last := rigtest.LastRelease(t)
		f.swapAll(last)
		f.Binary = f.ours
		drilltest.UnderLoad(t, f.Fleet, func() {
			f.swapAll(f.ours)
			f.AwaitStatus("rollback open to builds of feature level 7", "The upgrade is not finished")
			f.swapAll(last)
			f.swapAll(f.ours)
			f.finish()
		})
		f.cutPower()
		f.expectUpgraded()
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
	withFleetOf(t, rigtest.LastRelease(t), "--groups 1", func(f *older) {
		f.boot()
		f.Binary = f.ours
		f.swapAll(f.ours)
		f.MustFail("witness 0", "upgrade", "--finish")
		f.voters = slices.Concat(f.Witnesses...)
		f.swapAll(f.ours)
		f.awaitWitnessesAt(session.FloorLevel)
		f.AwaitStatus("The upgrade is not finished", "of the witnesses")
		f.finish()
		f.awaitWitnessesAt(session.NewestLevel)
	})
}

func TestANewFleetsWitnessesBeginAtTheNewestLevel(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 1", func(f *older) {
		f.boot()
		f.awaitWitnessesAt(session.NewestLevel)
	})
}

func TestAParcelOfTheLastReleaseReachesAnUpgradedGroup(t *testing.T) {
	for name, flags := range map[string]string{"open": "", "secured": " --client-tls required --client-password required"} {
		t.Run(name, func(t *testing.T) {
			withFleetOf(t, rigtest.LastRelease(t), "--groups 2"+flags, func(f *older) {
				f.boot()
				f.save("old")
				rig.Kill(f.group(1)...)
				f.freeze(keyspace.Range{Last: 4999, Group: 1, Epoch: 1})
				f.Binary = f.ours
				rig.RestartAll(f.group(1))
				f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters,hash-slots")
				f.expectSaved()
			})
		})
	}
}

func TestAGroupThatIsRecoveredFromEmptyDisksHasItsFleetsLevel(t *testing.T) {
	withFleetOf(t, rigtest.Binary(t), "--groups 2", func(f *older) {
		f.boot()
		rig.Kill(f.voters...)
		f.loseRecords() // which would show the level too
		for _, p := range f.group(1) {
			must(t, os.RemoveAll(p.Data))
		}
		rig.RestartAll(f.voters)
		for group := range 2 {
			f.Await("the group is recovered", func() error { return f.Recover(group) })
		}
		f.AwaitReady(f.voters...)
		must(t, rig.Says(f.MustRun("upgrade", "--finish", "--dry-run"), "nothing to finish"))
	})
}
