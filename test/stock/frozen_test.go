//go:build full

package stock

import (
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Only the library's retries are off, each of which would wait for the same voter as long again.
func TestOpenBugAStockLibraryStaysWithAFrozenLeader(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: f.Config.Voters[0], MaxRedirects: -1})
	defer c.Close()
	set := func() error { return c.Set(t.Context(), "k", "v", 0).Err() }
	f.Await("the library has found the leader", func() error {
		err := set()
		if err != nil {
			c.ReloadState(t.Context())
		}
		return err
	})
	frozen := f.Leader(voters...)
	frozen.Pause()
	defer frozen.Resume()
	f.Leader(slices.Delete(slices.Clone(voters), frozen.Slot, frozen.Slot+1)...)
	first, second := set(), set()
	openbug.MayShow(t, first != nil && second != nil, "two calls in a row fail, though another voter leads: %v", second)
}
