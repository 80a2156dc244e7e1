package rigtest

import (
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/session"
)

// LastRelease returns the real program of the release from which this one can be reached under load.
func LastRelease(t testing.TB) string {
	t.Helper()
	Need(t, "git", "git")
	program, err := rig.BuildRelease(session.FloorRelease)
	require.NoError(t, err)
	return program
}

// Outdate has a fleet's later voters and commands run the last release below the floor level, as
// this build cannot. That leaves the stored data of such a past. The function that it returns undoes it.
func Outdate(t testing.TB, f *rig.Fleet) (update func()) {
	t.Helper()
	binary, env := f.Binary, f.Env
	f.Binary, f.Env = LastRelease(t), []string{"MUSTER_FEATURE_LEVEL=3"}
	return func() { f.Binary, f.Env = binary, env }
}
