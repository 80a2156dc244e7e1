package rigtest

import (
	"context"
	"errors"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/store/backup"
)

// InterruptRestore runs a restore in this process, and calls then as it begins a stage, such as "loading". That must
// call die, at once or later, which ends the restore as a kill would. A test that reads a command's output can be too late for that.
func InterruptRestore(t testing.TB, f *rig.Fleet, folder, stage string, then func(die func())) *backups.RestorePlan {
	t.Helper()
	b, err := backup.Open(folder)
	require.NoError(t, err)
	c := admin.NewClient(f.Config)
	defer c.Close()
	ctx, die := context.WithCancel(t.Context())
	defer die()
	meter := AtStage(func(begun string) {
		if begun == stage {
			then(die)
		}
	})
	plan, err := backups.PlanRestore(ctx, c, b, f.Patience, meter)
	require.NoError(t, err)
	if _, err := backups.Restore(ctx, c, plan, meter, func() {}); !errors.Is(err, context.Canceled) {
		t.Fatalf("the restore ended with %v", err)
	}
	return plan
}

// AtStage is a meter that is called as each stage begins.
type AtStage func(stage string)

func (AtStage) Advance(int) {}

func (at AtStage) Begin(stage string, _ int, _ string) { at(stage) }
