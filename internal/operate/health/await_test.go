package health_test

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
)

func TestAWaitGoesByTheFilesThatArriveMeanwhile(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, _ *moves.Mover) {
		t, path := f.T, filepath.Join(f.Config.Dir, fleet.ClusterFile)
		require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(`sites.east = "lost"`), 0o600))
		before, err := fleet.Load(f.Config.Dir)
		require.NoError(t, err)
		c := admin.NewClient(before)
		c.Caller.Plain = f
		deliver := sync.OnceFunc(func() { _ = os.WriteFile(path, nil, 0o600) })
		f.Edit = func(*adminapi.Status) bool {
			deliver()
			return true
		}
		checks := []string{"sites", "layout"}
		r, err := health.AwaitChecks(t.Context(), c, time.Minute, checks)
		if require.NoError(t, err); len(r.Failed(checks...)) > 0 {
			t.Error(r.Failed(checks...))
		}
	})
}
