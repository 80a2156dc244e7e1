//go:build full

package test

import (
	"bytes"
	"cmp"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

var against = flag.String("against", "", "the `commit` to mix with this tree (default: the last release)")

// newOlderFleet returns a fleet whose voters and commands are of the other build, and this tree's program.
func newOlderFleet(t *testing.T, groups int) (f *rig.Fleet, ours string) {
	t.Parallel()
	theirs := rigtest.Release(t, cmp.Or(*against, rigtest.FloorCommit))
	return rigtest.NewOf(t, theirs, rigtest.Dir(t), groups), rigtest.Binary(t)
}

// Two real builds share a group under load, and a drill's checker judges what the clients saw.
func TestMixedBuildsServeUnderLoad(t *testing.T) {
	f, ours := newOlderFleet(t, 1)
	theirs := f.Binary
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
			for _, voters := range f.Witnesses {
				voters[slot].Term()
				f.Binary = build
				voters[slot], f.Binary = f.Start(voters[slot].Place), ours
				f.AwaitReady(voters...)
			}
		}
	}
	crash := func(slots ...int) {
		for _, slot := range slots {
			g.voters[slot].Kill()
		}
		for _, slot := range slots {
			start(slot)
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
		f.AwaitStatus("rollback open to builds of feature level " + strconv.Itoa(session.FloorLevel))
		// Back again, on the disks that this tree has written, and then forward for good.
		change(theirs, 0, 1, 2, 3, 4)
		change(ours, 4, 3, 2, 1, 0)
		// The folder of a host that will not hear of the finish, so that only its disk can tell the old build.
		current, stale := f.Config, *f.Config
		stale.Dir = f.EmptyDir()
		g.must(os.CopyFS(filepath.Join(stale.Dir, "credentials"), os.DirFS(filepath.Join(current.Dir, "credentials"))))
		for _, name := range []string{"fleet.toml", "routes.pub"} {
			g.must(os.WriteFile(filepath.Join(stale.Dir, name), require.File(t, current.Dir, name), 0o600))
		}
		finishUpgrade(t, f)
		out, _ := rig.CombinedOutput(exec.Command(theirs, "status", "--dir", current.Dir))
		g.must(rig.Says(out, `unknown setting "feature_level"`))

		g.voters[4].Term()
		builds[4], f.Config = theirs, &stale
		start(4)
		f.Config = current
		g.Await("it is too late to go back", func() error { return rig.Says(g.status(g.voters[4]).Reason, "newer") })
		change(ours, 4)
	})
	must(t, f.Crashes())
}

func finishUpgrade(t *testing.T, f *rig.Fleet) {
	f.Await("the upgrade is finished", func() error {
		out, err := f.Run("upgrade", "--finish", "--force")
		return cmp.Or(err, rig.Says(out, "nothing to finish"))
	})
	if out := f.MustRun("status", "--wait", f.Patience.String()); strings.Contains(out, "rollback open") || strings.Contains(out, "not finished") {
		t.Errorf("the status says:\n%s", out)
	}
}

// The builds must also mix across groups. A fleet may
// be upgraded, and rolled back, either one slot of every group at a time or one group at a time.
func TestMixedBuildsSurviveAPowerCutAtEveryStep(t *testing.T) {
	t.Parallel()
	for name, stepOf := range map[string]func(i int) int{
		"slot by slot":   func(i int) int { return i % fleet.Slots },
		"group by group": func(i int) int { return i / fleet.Slots },
	} {
		t.Run(name, func(t *testing.T) {
			f, ours := newOlderFleet(t, 3)
			theirs := f.Binary
			all := slices.Concat(f.Boot()...)
			all = append(all, slices.Concat(f.Witnesses...)...)
			builds := slices.Repeat([]string{theirs}, len(all))
			start := func(i int) {
				f.Binary = builds[i]
				all[i] = f.Start(all[i].Place)
				f.Binary = ours
			}
			roll := func(build string) {
				for step := range stepOf(len(all)-1) + 1 {
					for i := range all {
						if stepOf(i) == step {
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
					f.AwaitReady(all...)
				}
			}
			underLoad(t, f, func() {
				roll(ours)
				roll(theirs)
			})
			must(t, f.Crashes())
		})
	}
}

func TestAnUpgradeThatSkipsAReleaseStopsAtItsFirstVoterAndChangesNothing(t *testing.T) {
	t.Parallel()
	for _, release := range []string{rigtest.MarkedRelease, "85a9e87a", rigtest.SixthRelease} {
		t.Run(release, func(t *testing.T) {
			t.Parallel()
			f := rigtest.NewOf(t, rigtest.Release(t, release), rigtest.Dir(t), 1)
			g, theirs := bootGroup(t, f), f.Binary
			backup, settings := filepath.Join(f.Root, "backup"), filepath.Join(f.Config.Dir, "fleet.toml")
			f.MustRun("backup", "--to", backup)
			before := require.File(t, settings)

			f.Binary = rigtest.Binary(t)
			for _, command := range [][]string{
				{"upgrade"}, {"migrate"}, {"restore", "--from", backup}, {"recover", "--all"}, {"recover", "--all", "--aliases"},
				{"resize", "--groups", "2", "--hosts", "127.0.0.2", "--allow-crowding"},
			} {
				f.MustFail(session.FloorRelease+" or later", command[0], command[1:]...)
			}
			if after := require.File(t, settings); !bytes.Equal(before, after) {
				t.Errorf("fleet.toml became:\n%s", after)
			}
			g.voters[4].Term()
			first := g.start(g.voters[4].Place)
			g.Await("it says why it waits", func() error {
				return rig.Says(g.status(first).Reason, "upgrade every voter to "+session.FloorRelease)
			})
			g.Throughout(time.Second, "it is not ready", rig.NoneReady(first))

			f.Binary = theirs
			first.Term()
			g.start(first.Place)
			g.expectWhole()
		})
	}
}
