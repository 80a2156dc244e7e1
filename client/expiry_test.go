//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func dialNewFleet(t *testing.T, groups int) (*rig.Fleet, *client.Client) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: groups})
	f.Boot()
	return f, rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}})
}

// Half as much again expires as a group keeps for a consumer that has stopped.
// The consumer is running, but handles nothing until all of it has expired.
func TestARunningConsumerMissesNothingInAMassExpiry(t *testing.T) {
	const n = 96
	ctx := t.Context()
	_, c := dialNewFleet(t, 1)
	store, value := client.Bytes(c), bytes.Repeat([]byte{1}, 1<<20)
	require.NoError(t, c.Subscribe(ctx, "billing"))
	// They are written first, since that could outlast the minute for which a silent consumer counts as running.
	fences := make([]int64, n)
	for i := range fences {
		fences[i] = must(store.Create(ctx, fmt.Sprint(i), "smf", value)).Fence
	}
	running, allExpired, done := make(chan struct{}), make(chan struct{}), errors.New("done")
	ended, seen := make(chan error, 1), map[string]bool{}
	go func() {
		ended <- store.Consume(ctx, client.Consumer[[]byte]{Name: "billing", Expired: func(_ context.Context, s client.Session[[]byte]) error {
			if len(seen) == 0 {
				close(running)
				<-allExpired
			}
			if seen[s.Key] = true; len(seen) == n {
				return done
			}
			return nil
		}})
	}()
	for i, fence := range fences {
		must(store.Touch(ctx, fmt.Sprint(i), fence, time.Millisecond))
		<-running
	}
	close(allExpired)
	if err := <-ended; err != done {
		t.Errorf("after %d of %d sessions: %v", len(seen), n, err)
	}
}

// sweepersGrace is the least time for which an unused reservation is left alone.
const sweepersGrace = 2 * time.Second

// The sweeper once freed 166 reservations a second, and would have needed four minutes for these.
func TestUnusedReservationsAreSweptAsFastAsTheyAreMade(t *testing.T) {
	const n = 40_000
	ctx := t.Context()
	f, c := dialNewFleet(t, 2)
	const batch = 1000
	stock := goredis.New(c)
	defer stock.Close()
	for first := 0; first < n; first += batch {
		f.Await("a batch of reservations is answered", func() error { // they are safe to repeat
			pipeline, began := stock.Pipeline(), time.Now()
			for i := first; i < first+batch; i++ {
				pipeline.Do(ctx, "ALIAS.RESERVE", fmt.Sprint("seid:", i), fmt.Sprint("pdu:", i))
			}
			pipeline.Do(ctx, "ALIAS.GET", fmt.Sprint("seid:", first+batch-1))
			_, err := pipeline.Exec(ctx)
			if errors.Is(err, redis.Nil) && time.Since(began) < sweepersGrace {
				t.Fatal("a reservation has gone before the sweeper may revoke it")
			}
			return err
		})
	}
	f.Patience = time.Minute
	f.Await("every reservation is swept", func() error {
		for _, anchor := range f.Config.Keyspace().Anchors() {
			page, err := stock.Do(ctx, "ALIAS.SCAN", anchor, 0).Result()
			if err != nil || strings.Contains(fmt.Sprint(page), "seid:") {
				return errors.Join(err, errors.New("some may be left"))
			}
		}
		return nil
	})
}
