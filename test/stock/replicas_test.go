//go:build full

package stock

import (
	"context"
	"fmt"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestEveryLibraryMayPreferReplicas(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	libraries := openAll(t, everyLibrary, f.Config.Addr(0, 0), fromReplicas)
	for i := range 60 {
		awaitRoundTrips(t, f, libraries, "k", strconv.Itoa(i))
		if i == 20 || i == 40 {
			depose(f, voters)
		}
	}
}

// A counter only rises. So no read may show less than a write or a read that had ended when it began.
func TestReadsFromFollowersAreLinearizableThroughFaults(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	voters := f.Boot()[0]
	trust, password, err := f.Config.ClientCredentials("127.0.0.1")
	require.NoError(t, err)

	var greatest atomic.Int64
	saw := func(n int64) {
		for old := greatest.Load(); old < n && !greatest.CompareAndSwap(old, n); old = greatest.Load() {
		}
	}
	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	writer := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0], TLS: trust, Password: password}).Raw()
	load.Go(func() {
		for ctx.Err() == nil {
			var n int64
			reply, _ := writer.Write(ctx, [][]byte{[]byte("INCR"), []byte("n")})
			fmt.Sscanf(string(reply), ":%d", &n)
			saw(n)
		}
	})
	var latest [fleet.Slots]atomic.Int64 // what each voter last showed
	for reader := range 2 * fleet.Slots {
		slot := reader % fleet.Slots
		c := redis.NewClient(&redis.Options{
			Addr: voters[slot].Addr(), TLSConfig: trust, Password: password, Protocol: 2 + reader%2, MaxRetries: -1,
			OnConnect: func(ctx context.Context, c *redis.Conn) error { return c.ReadOnly(ctx).Err() },
		})
		load.Go(func() {
			defer c.Close()
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				least := greatest.Load()
				if n, err := c.Get(ctx, "n").Int64(); (err == nil || err == redis.Nil) && n < least {
					t.Errorf("slot %d showed %d after %d had been seen", slot, n, least)
				} else if err == nil {
					saw(n)
					latest[slot].Store(n)
				}
			}
		})
	}
	for _, fault := range []func(){
		func() {},
		func() { depose(f, voters) },
		func() { old := f.Leader(voters...); voters[old.Slot] = old.Restart() },
		func() { rig.RestartAll(voters) },
	} {
		fault()
		goal := greatest.Load() + 100
		for slot := range latest {
			f.Await("every voter answers reads", func() error {
				if n := latest[slot].Load(); n < goal {
					return fmt.Errorf("slot %d has shown %d, and not yet %d", slot, n, goal)
				}
				return nil
			})
		}
	}
}
