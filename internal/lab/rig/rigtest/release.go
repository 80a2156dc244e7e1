package rigtest

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// FloorCommit is that of session.FloorRelease.
const FloorCommit = "07abe896"

// SixthRelease is the last that could bring a serving fleet to its witnesses.
const SixthRelease = "edbca18c"

// MarkedRelease is the last that had no witnesses, and noticed a restored disk by marks.
const MarkedRelease = "939c3e24"

// Release returns the real program of an earlier commit.
func Release(t testing.TB, commit string) string {
	t.Helper()
	Need(t, "git", "git")
	program, err := rig.BuildRelease(commit)
	require.NoError(t, err)
	return program
}

// LastRelease returns the real program of the release from which this one can be reached under load.
func LastRelease(t testing.TB) string { return Release(t, FloorCommit) }

// NewOf returns a fleet in root whose folder another build has written. Its voters and commands are that build's too.
func NewOf(t testing.TB, binary, root string, groups int) *rig.Fleet {
	t.Helper()
	dir, base := filepath.Join(root, "fleet"), BasePort(t, groups)
	Output(t, exec.Command(binary, "init", "--dir", dir, "--groups", fmt.Sprint(groups), "--base-port", fmt.Sprint(base)))
	config, err := fleet.Load(dir)
	require.NoError(t, err)
	f := rig.Open(t, config, rig.Options{Binary: binary, Root: root})
	t.Cleanup(f.Close)
	return f
}

// Outdate has a fleet's later voters and commands run [MarkedRelease] at feature level 3, as this
// build cannot. That leaves the stored data of such a past. The function that it returns undoes it.
func Outdate(t testing.TB, f *rig.Fleet) (update func()) {
	t.Helper()
	binary, env := f.Binary, f.Env
	f.Binary, f.Env = Release(t, MarkedRelease), []string{"MUSTER_FEATURE_LEVEL=3"}
	return func() { f.Binary, f.Env = binary, env }
}
