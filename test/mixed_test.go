//go:build full

package test

import (
	"bytes"
	"cmp"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

var against = flag.String("against", "", "the `commit` to mix with this tree (default: the last release)")

// newOlderFleet returns a fleet whose voters and commands are of the other build, and this tree's program.
func newOlderFleet(t *testing.T, groups int) (f *rig.Fleet, ours string) {
	t.Parallel()
	f = rigtest.New(t, rig.Options{Groups: groups, Unenrolled: true})
	theirs, err := rig.BuildRelease(cmp.Or(*against, session.FloorRelease))
	must(t, err)
	ours, f.Binary = f.Binary, theirs
	return f, ours
}

// Two real builds share a group under load, and a drill's checker judges what the clients saw.
func TestMixedBuildsServeUnderLoad(t *testing.T) {
	f, ours := newOlderFleet(t, 1)
	theirs := f.Binary
	oldFolder := f.Copy(f.Config.Dir) // the last release cannot read one that has witnesses
	g := bootGroup(t, f)
	builds := [...]string{theirs, theirs, theirs, theirs, theirs}
	start := func(slot int) {
		f.Binary = builds[slot]
		g.start(g.voters[slot].Place)
		f.Binary = ours
	}
	change := func(build string, slots ...int) {
		for _, slot := range slots {
			g.voters[slot].Term()
			builds[slot] = build
			start(slot)
			g.expectWhole()
		}
	}
	crash := func(slots ...int) {
		for _, slot := range slots {
			g.voters[slot].Kill()
		}
		for _, slot := range slots {
			start(slot)
		}
		if len(slots) == len(builds) {
			f.AwaitStarted()
			f.Migrate()
		}
		g.expectWhole()
	}
	// rebuild has a voter take a snapshot from the leader.
	rebuild := func(slot int) {
		g.voters[slot].Kill()
		g.must(os.RemoveAll(g.voters[slot].Data))
		crash(slot)
	}

	underLoad(t, f, func() {
		// An upgrade. Slot 0 is the preferred leader, so both builds come to lead the other.
		change(ours, 4, 3)
		rebuild(3)
		crash(0, 1, 2, 3, 4) // a roll call
		change(ours, 0)
		crash(0, 1, 2, 3, 4)
		rebuild(1)
		f.MustFail("upgrade every voter first", "upgrade", "--finish", "--force")
		change(ours, 1, 2)
		f.AwaitStatus("rollback open to builds of feature level 4")
		// Back again, on the disks that this tree has written, and then forward for good.
		change(theirs, 0, 1, 2, 3, 4)
		change(ours, 4, 3, 2, 1, 0)
		f.GiveWitnesses("upgrade")
		finishUpgrade(f)

		g.voters[4].Term()
		builds[4] = theirs
		f.Config.Dir, oldFolder = oldFolder, f.Config.Dir
		start(4)
		f.Config.Dir = oldFolder
		g.Await("it is too late to go back", func() error { return rig.Says(g.status(g.voters[4]).Reason, "newer") })
		change(ours, 4)
	})
}

func finishUpgrade(f *rig.Fleet) {
	f.Await("the upgrade is finished", func() error {
		_, err := f.Run("upgrade", "--finish", "--force")
		return err
	})
	f.AwaitStatus("rollback closed to builds below feature level " + strconv.Itoa(session.NewestLevel))
}

// The builds must also mix across groups. A fleet may
// be upgraded, and rolled back, either one slot of every group at a time or one group at a time.
func TestMixedBuildsSurviveAPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, stepOf := range map[string]func(rig.Place) int{
		"slot by slot":   func(p rig.Place) int { return p.Slot },
		"group by group": func(p rig.Place) int { return p.Group },
	} {
		t.Run(name, func(t *testing.T) {
			f, ours := newOlderFleet(t, 3)
			theirs := f.Binary
			f.Binary, f.Env = ours, []string{"MUSTER_FEATURE_LEVEL=4"} // which keeps the way back open
			f.MustRun("upgrade", "--files-only", "hold")
			f.MustRun("upgrade", "--files-only", "waive")
			f.Binary = theirs
			all := slices.Concat(f.Boot()...)
			builds := slices.Repeat([]string{theirs}, len(all))
			start := func(i int) {
				f.Binary = builds[i]
				all[i] = f.Start(all[i].Place)
				f.Binary = ours
			}
			roll := func(build string) {
				for step := range stepOf(all[len(all)-1].Place) + 1 {
					for i := range all {
						if stepOf(all[i].Place) == step {
							all[i].Term()
							builds[i] = build
							start(i)
							f.AwaitReady(all...)
						}
					}
					t.Logf("a power cut after step %d of the change to %s", step, build)
					rig.Kill(all...)
					for i := range all {
						start(i)
					}
					f.AwaitStarted()
					f.Migrate("--unchecked=" + strconv.FormatBool(name == "group by group"))
					f.AwaitReady(all...)
				}
			}
			underLoad(t, f, func() {
				roll(ours)
				roll(theirs)
			})
		})
	}
}

func TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Unenrolled: true})
	update := rigtest.Outdate(t, f)
	g := bootGroup(t, f)
	backup, settings := filepath.Join(f.Root, "backup"), filepath.Join(f.Config.Dir, "fleet.toml")
	f.MustRun("backup", "--to", backup)
	before := require.File(t, settings)

	update()
	f.MustFail(session.FloorRelease+" or later", "upgrade")
	f.MustFail(session.FloorRelease+" or later", "migrate")
	for _, command := range [][]string{
		{"restore", "--from", backup}, {"recover", "--all", "--aliases"},
		{"resize", "--groups", "2", "--hosts", "127.0.0.2", "--allow-crowding"},
	} {
		f.MustFail("first run `muster upgrade", command[0], command[1:]...)
	}
	if after := require.File(t, settings); !bytes.Equal(before, after) {
		t.Errorf("fleet.toml became:\n%s", after)
	}
	g.voters[4].Term()
	first := g.start(g.voters[4].Place)
	g.Await("it says why it waits", func() error {
		return rig.Says(g.status(first).Reason, "upgrade every voter to release "+session.FloorRelease)
	})
	g.Throughout(time.Second, "it is not ready", rig.NoneReady(first))

	rigtest.Outdate(t, f)
	first.Term()
	g.start(first.Place)
	g.expectWhole()
}
