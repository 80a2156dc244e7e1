//go:build full

package test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

// -against finds what only two builds together get wrong. It is off because it needs the other build. Set it after
// changing a format or a message. See journal/upgrades.md.
var against = flag.String("against", "", "the `commit`, or the path of a muster program, to mix with this tree's")

// Two builds share a group under load, and a drill's checker judges what the clients saw:
//
//	go test -tags full ./test -run Mixed -against 6876a3c
//
// The rollback to the first release, 47451f2, needs MUSTER_FEATURE_LEVEL=1 in the environment.
// Without -against both builds are this tree's, which tests only the test.
func TestMixedBuildsServeUnderLoad(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	ours, theirs := f.Binary, otherBuild(t, f)
	f.Binary = theirs
	g := bootGroup(t, f)
	builds := [...]string{theirs, theirs, theirs, theirs, theirs}
	start := func(slot int) {
		f.Binary = builds[slot]
		g.start(g.voters[slot].Place)
	}
	change := func(slot int, build string) {
		g.voters[slot].Term()
		builds[slot] = build
		start(slot)
		g.expectWhole()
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
		change(4, ours)
		change(3, ours)
		rebuild(3)
		crash(0, 1, 2, 3, 4) // a roll call
		change(0, ours)
		crash(0, 1, 2, 3, 4)
		rebuild(1)
		change(1, ours)
		change(2, ours)
		// And back again, on the disks that this tree has written.
		for slot := range builds {
			change(slot, theirs)
		}
	})
}

// The first release checks no level, and a roll call asks for none. Each slot takes a turn at being
// the old build, so that it both receives a founding and is asked to make one.
func TestMixedBuildsNeverServeFromTheFirstReleaseAtALaterLevel(t *testing.T) {
	t.Parallel()
	if *against == "" {
		t.Skip("it needs -against 47451f2")
	}
	f := rigtest.New(t, rig.Options{})
	ours, theirs := f.Binary, otherBuild(t, f)
	if exec.Command(theirs, "version").Run() == nil {
		t.Skip("the other build is not the first release")
	}
	g := bootGroup(t, f)
	g.must(direct(t, g.Leader(g.voters...)).Do(t.Context(), "EXPIRED.SUBSCRIBE", "key", "billing").Err())
	for slot := range g.voters {
		rig.Kill(g.voters...)
		for _, p := range slices.Clone(g.voters) {
			if f.Binary = ours; p.Slot == slot {
				f.Binary = theirs
			}
			g.start(p.Place)
		}
		g.voters[slot].MayPanicWith = fmt.Sprintf("session: the log holds a write of kind %d,", session.Raise)
		for end := time.Now().Add(5 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
			if g.voters[slot].Ready() == nil {
				t.Fatalf("the first release is ready in slot %d", slot)
			}
		}
		g.voters[slot].Kill()
		f.Binary = ours
		g.start(g.voters[slot].Place)
		g.expectWhole()
	}
}

// otherBuild returns the program that -against names, building it if need be.
func otherBuild(t *testing.T, f *rig.Fleet) string {
	if *against == "" {
		return f.Binary
	}
	if filepath.IsAbs(*against) {
		return *against
	}
	tree := t.TempDir()
	const script = `git -C .. archive -o "$1/tree.tar" "$2" && cd "$1" && tar xf tree.tar && go build -trimpath ./cmd/muster`
	rigtest.Output(t, exec.Command("sh", "-c", script, "sh", tree, *against))
	return filepath.Join(tree, "muster")
}

// Groups wait for each other's holders, so the builds must also mix across groups. A fleet may
// be upgraded, and rolled back, either one slot of every group at a time or one group at a time.
func TestMixedBuildsHoldEachOthersMarks(t *testing.T) {
	if *against == "" {
		t.Skip("it needs -against")
	}
	t.Parallel()
	for name, stepOf := range map[string]func(rig.Place) int{
		"slot by slot":   func(p rig.Place) int { return p.Slot },
		"group by group": func(p rig.Place) int { return p.Group },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 3})
			ours, theirs := f.Binary, otherBuild(t, f)
			if exec.Command(theirs, "version").Run() != nil {
				t.Skip("the first release holds no marks")
			}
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
					f.MustRun("status", "--wait", f.Patience.String(), "--only", "marks")
					time.Sleep(markTime)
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
		})
	}
}
