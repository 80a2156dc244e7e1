package backups

import (
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/require"
)

func TestADiscardDeletesOnlyTheLogsThatItListedAndNoVoterReads(t *testing.T) {
	dir := t.TempDir()
	add := func(name string) {
		require.NoError(t, os.MkdirAll(filepath.Join(dir, name), 0o700), os.WriteFile(filepath.Join(dir, name, "manifest"), []byte("x"), 0o600))
	}
	stays := map[string]bool{
		"g0-s0/71f2e8b04a6c59d3-1.aside":       false,
		"g1-s0/71f2e8b04a6c59d3-2.aside":       false,
		"g0-s0/71f2e8b04a6c59d4":               true,
		"g0-s0/2d08c6f1a93b47e5-1.memos.aside": true,
		"g0-s0/mine.aside":                     true,
	}
	for name := range stays {
		add(name)
	}
	plan, err := PlanDiscard(dir)
	require.NoError(t, err)

	const later = "g0-s0/0c41d7e95f2ab360-3.aside"
	add(later)
	stays[later] = true
	if next, err := PlanDiscard(dir); err != nil || next.ID == plan.ID {
		t.Errorf("another log has been set aside, and the plan is the same, or fails with %v", err)
	}
	require.NoError(t, plan.CarryOut())
	for name, want := range stays {
		if _, err := os.Stat(filepath.Join(dir, name, "manifest")); (err == nil) != want {
			t.Errorf("%s should stay: %v, and gives %v", name, want, err)
		}
	}
}
