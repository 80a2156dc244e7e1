//go:build full

package client_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func dialerOfNewFleet(b *testing.B, groups int) func() *client.Client {
	f := rigtest.New(b, rig.Options{Groups: groups, Settings: fleet.Settings{MaxStoreMiB: 1024}})
	f.Boot()
	return func() *client.Client { return rigtest.Dial(b, client.Options{Addrs: f.Config.Voters[0]}) }
}

func inParallel(b *testing.B, n int, do func(i int) error) {
	var all errgroup.Group
	all.SetLimit(1024)
	for i := range n {
		all.Go(func() error { return do(i) })
	}
	require.NoError(b, all.Wait())
}

func quantiles(ds []time.Duration) string {
	slices.Sort(ds)
	at := func(q float64) time.Duration { return ds[int(q*float64(len(ds)-1))].Round(100 * time.Microsecond) }
	return fmt.Sprintf("least %v, median %v, p99 %v, most %v, of %d", at(0), at(0.5), at(0.99), at(1), len(ds))
}

// besideWrites times 500 writes a second, each begun on time whatever became of the others, until work returns.
func besideWrites(b *testing.B, c *client.Client, work func()) string {
	var mu sync.Mutex
	var took []time.Duration
	var writes sync.WaitGroup
	ctx, stop := context.WithCancel(b.Context())
	writes.Go(func() {
		for tick := time.Tick(2 * time.Millisecond); ctx.Err() == nil; {
			began := <-tick
			writes.Go(func() {
				must(client.Bytes(c).Create(b.Context(), unique("bystander"), "other", make([]byte, 1024)))
				mu.Lock()
				defer mu.Unlock()
				took = append(took, time.Since(began))
			})
		}
	})
	work()
	stop()
	writes.Wait()
	return quantiles(took)
}

// BenchmarkFenceOwner hands over 500,000 sessions of 1 KiB. Run it with -benchtime 5x -v.
func BenchmarkFenceOwner(b *testing.B) {
	const sessions = 500_000
	for _, groups := range []int{1, 2} {
		b.Run(fmt.Sprint(groups, " groups"), func(b *testing.B) {
			dial, ctx, round := dialerOfNewFleet(b, groups), b.Context(), 0
			c, bystander := dial(), dial()
			inParallel(b, sessions, func(i int) error {
				_, err := client.Bytes(c).Create(ctx, fmt.Sprint("pdu:", i), "smf-0", make([]byte, 1024))
				return err
			})
			time.Sleep(15 * time.Second) // for the snapshots of all that
			b.Log("at rest:", besideWrites(b, bystander, func() { time.Sleep(4 * time.Second) }))
			for b.Loop() {
				began, heir := time.Now(), fmt.Sprint("smf-", round+1)
				others := besideWrites(b, bystander, func() {
					if n := must(c.FenceOwner(ctx, fmt.Sprint("smf-", round), client.Fencing{Heirs: []string{heir}})); n != sessions {
						b.Errorf("it handed over %d", n)
					}
				})
				b.Logf("%v; other writes: %s", time.Since(began).Round(time.Millisecond), others)
				round++
			}
		})
	}
}

// BenchmarkTimers times from when a timer is due until its handler is called. Run it with -benchtime 1x -v.
func BenchmarkTimers(b *testing.B) {
	dial := dialerOfNewFleet(b, 1)
	c := dial()
	store := client.JSON[time.Time](c)
	require.NoError(b, c.SubscribeEvents(b.Context(), "c", client.Selection{Kinds: []client.EventKind{client.TimerFired}}))
	for _, load := range []struct {
		name   string
		timers int
		spread time.Duration
	}{{"idle", 20, time.Minute}, {"busy", 20_000, 10 * time.Second}, {"all at once", 22_500, 1}} {
		b.Run(load.name, func(b *testing.B) {
			for b.Loop() {
				ctx, stop := context.WithCancel(b.Context())
				from, late := time.Now().Add(4*time.Second), map[string][]time.Duration{}
				inParallel(b, load.timers, func(i int) error {
					due := from.Add(rand.N(load.spread))
					timer := []client.Timer{{Name: "at", At: due}, {Name: "after", After: time.Until(due)}}[i%2]
					_, err := store.Create(ctx, unique("ue"), "amf", due, client.SetTimer(timer))
					return err
				})
				_ = store.ConsumeEvents(ctx, client.EventConsumer[time.Time]{Name: "c", Handle: func(_ context.Context, e client.Event[time.Time]) error {
					if !e.Value.Before(from) {
						late[e.Timer] = append(late[e.Timer], time.Since(e.Value))
					}
					if len(late["at"])+len(late["after"]) == load.timers {
						stop()
					}
					return nil
				}})
				stop()
				b.Logf("AT: %s\nAFTER: %s", quantiles(late["at"]), quantiles(late["after"]))
			}
		})
	}
}
