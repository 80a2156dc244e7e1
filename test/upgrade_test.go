//go:build full

package test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/session"
)

// A voter with --feature-level stands in for the previous build. TestMixedBuildsServeUnderLoad runs a real one.
func TestARollingUpgradeAndARollbackUnderLoad(t *testing.T) {
	t.Parallel()
	for level, command := range map[int][]any{
		2: {"MSET", "{u}a", 1, "{u}b", 2},
		3: {"HSET", "{u}a", "field", 1},
	} {
		t.Run(fmt.Sprint("to level ", level), func(t *testing.T) { upgradeAndRollBack(t, level, command) })
	}
}

// upgradeAndRollBack takes a group from the level before newer, which command needs.
func upgradeAndRollBack(t *testing.T, newer int, command []any) {
	t.Parallel()
	older := newer - 1
	f := rigtest.New(t, rig.Options{})
	offerLevel(f, older)
	g := bootGroup(t, f)
	roll := func(level int, slots ...int) { rollToLevel(g, level, slots...) }
	useNewFeature := func() error { return direct(t, g.Leader(g.voters...)).Do(t.Context(), command...).Err() }

	underLoad(t, f, func() {
		roll(newer, 0, 1, 2, 3)
		g.Await("a new feature is refused while one voter lacks it", func() error {
			err := useNewFeature()
			if err == nil {
				t.Fatal(command, "was accepted")
			}
			return rig.Says(err.Error(), "upgraded")
		})
		if older > session.FirstLevel { // five voters that can leave the first level do so at once
			roll(newer, 4)
		}
		roll(older, 4, 3, 2, 1, 0)
		roll(newer, 0, 1, 2, 3, 4)
		if older == session.FirstLevel {
			g.Await("status says that the way back has closed, though no client has used anything new", func() error {
				out, _ := f.Run("status")
				return rig.Says(out, "rollback closed")
			})
		}
		g.Await("it works once all have it", useNewFeature)

		offerLevel(f, older)
		g.voters[4].Term()
		old := g.start(g.voters[4].Place)
		g.Await("it is too late to go back", func() error { return rig.Says(g.status(old).Reason, "newer") })
		roll(newer, 4)
	})
}

// The newest level has no command of its own, and nothing that a healthy group does may need it.
func TestOrdinaryLoadLeavesTheRollbackFromTheNewestLevelOpen(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	offerLevel(f, session.NewestLevel-1)
	g := bootGroup(t, f)
	underLoad(t, f, func() {
		rollToLevel(g, session.NewestLevel, 0, 1, 2, 3, 4)
		rollToLevel(g, session.NewestLevel-1, 4, 3, 2, 1, 0)
	})
}

func offerLevel(f *rig.Fleet, level int) {
	f.Env = []string{fmt.Sprint("MUSTER_FEATURE_LEVEL=", level)}
}

// rollToLevel restarts voters one at a time, as builds of a level.
func rollToLevel(g *group, level int, slots ...int) {
	offerLevel(g.Fleet, level)
	for _, slot := range slots {
		g.voters[slot].Term()
		g.start(g.voters[slot].Place)
		g.expectWhole()
	}
}

// A resize used to rewrite fleet.toml first, which the first release then refused, and a restore used to stop a serving group.
func TestResizeAndRestoreChangeNothingBeforeTheUpgradeIsDone(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Env = []string{fmt.Sprint("MUSTER_FEATURE_LEVEL=", session.FirstLevel)}
	g := bootGroup(t, f)
	backup, settings := filepath.Join(f.Root, "backup"), filepath.Join(f.Config.Dir, "fleet.toml")
	f.MustRun("backup", "--to", backup)
	before := require.File(g.t, settings)

	f.MustFail("upgrade every voter first", "resize", "--groups", "2", "--hosts", "127.0.0.2", "--allow-crowding")
	f.MustFail("upgrade every voter first", "restore", "--from", backup)
	if after, _ := os.ReadFile(settings); !bytes.Equal(before, after) {
		t.Errorf("fleet.toml became:\n%s", after)
	}
	g.expectWhole()
}
