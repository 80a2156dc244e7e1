//go:build full

package main_test

import (
	"slices"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/keyspace"
)

// The pools are in group 1, and the sessions in group 0, which is rolled back. The live session's two pools have overlapped all along.
func TestARepairTakesFromAReturnedSessionAnAddressThatHasPassedToAnotherPool(t *testing.T) {
	if testing.Short() {
		t.Skip("it rolls a group back")
	}
	t.Parallel()
	f := &contestedFleet{movingFleet: &movingFleet{Fleet: rigtest.New(t, rig.Options{Groups: 2}), t: t}}
	f.voters = f.Boot()
	ctx, c, tags := t.Context(), f.dial(), keyspace.Even(2).Tags()
	f.ended, f.live = "{"+tags[0]+"}ended", "{"+tags[0]+"}live"
	prefix := "{" + tags[1] + "}"
	create := func(pool, address string) {
		f.Await("the pool", func() error { return c.Pool(prefix+pool).Create(ctx, address, address, 0) })
	}
	create("old", "10.0.0.1")
	create("older", "10.0.0.3")
	create("oldest", "10.0.0.4")
	create("last of its line", "10.0.0.5")
	create("one twin", "10.0.0.2")
	create("other twin", "10.0.0.2")
	lost, kept := prefix+"old@pool:10.0.0.1", prefix+"one twin@pool:10.0.0.2"
	stamp, err := client.Bytes(c).Create(ctx, f.ended, "smf", nil, client.Alias(lost), client.Alias(prefix+"older@pool:10.0.0.3"),
		client.Alias(prefix+"oldest@pool:10.0.0.4"), client.Alias(prefix+"last of its line@pool:10.0.0.5"))
	must(t, err)
	_, err = client.Bytes(c).Create(ctx, f.live, "smf", nil, client.Alias(kept))
	must(t, err)
	rollBack := f.snapshot(0)
	_, err = client.Bytes(c).Delete(ctx, f.ended, stamp.Fence)
	must(t, err)
	remove := func(pools ...string) {
		for _, pool := range pools {
			_, err := c.Raw().Write(ctx, [][]byte{[]byte("DEL"), []byte(prefix + pool)})
			must(t, err)
		}
	}
	remove("old", "older", "oldest", "last of its line", "one twin")
	create("brief", "10.0.0.4")
	create("new", "10.0.0.1")
	create("newer", "10.0.0.3")
	later, taken := prefix+"later", prefix+"new@pool:10.0.0.1"
	_, err = client.Bytes(c).Create(ctx, later, "smf", nil, client.Alias(taken), client.Alias(prefix+"brief@pool:10.0.0.4"))
	must(t, err)
	remove("brief")
	must(t, c.Close())
	f.Await("a rollback would be noticed", func() error { return health.AwaitNoted(ctx, admin.NewClient(f.Config), 0) })
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.recoverWithoutRepair(0)
	out := f.repair("--group", "0")
	sessions := client.Bytes(f.dial())
	for key, want := range map[string][]string{
		f.ended: {prefix + "last of its line@pool:10.0.0.5", prefix + "newer@pool:10.0.0.3"},
		f.live:  {kept},
		later:   {prefix + "brief@pool:10.0.0.4", taken},
	} {
		if s, err := sessions.Get(ctx, key); err != nil || !slices.Equal(slices.Sorted(slices.Values(s.Aliases)), want) {
			t.Errorf("[alias] %s has %q, with error %v, after:\n%s", key, s.Aliases, err, out)
		}
	}
}
