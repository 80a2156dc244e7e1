package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/rig"
	"example.com/muster/internal/rig/rigtest"
)

func dialNewFleet(t *testing.T, groups int) *client.Client {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: groups})
	f.Boot()
	c := must(client.Dial(t.Context(), client.Options{Addrs: []string{f.Config.Addr(0, 0)}}))
	t.Cleanup(func() { c.Close() })
	return c
}

// Half as much again expires as a group keeps for a consumer that has stopped.
// The consumer is running, but handles nothing until all of it has expired.
func TestARunningConsumerMissesNothingInAMassExpiry(t *testing.T) {
	const n = 96
	c, ctx := dialNewFleet(t, 1), t.Context()
	store, value := client.Bytes(c), bytes.Repeat([]byte{1}, 1<<20)
	if err := c.Subscribe(ctx, "billing"); err != nil {
		t.Fatal(err)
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
	for i := range n {
		must(store.Create(ctx, fmt.Sprint(i), "smf", value, client.TTL(time.Millisecond)))
		<-running
	}
	close(allExpired)
	if err := <-ended; err != done {
		t.Errorf("after %d of %d sessions: %v", len(seen), n, err)
	}
}

// The sweeper once freed 166 reservations a second, and would have needed four minutes for these.
func TestUnusedReservationsAreSweptAsFastAsTheyAreMade(t *testing.T) {
	const n = 40_000
	c, ctx := dialNewFleet(t, 2), t.Context()
	pipeline := c.Redis().Pipeline()
	for i := range n {
		if pipeline.Do(ctx, "ALIAS.RESERVE", fmt.Sprint("seid:", i), fmt.Sprint("pdu:", i)); pipeline.Len() == 1000 {
			must(pipeline.Exec(ctx))
		}
	}
	must(c.Redis().Do(ctx, "ALIAS.GET", fmt.Sprint("seid:", n-1)).Result())
	patience := time.Now().Add(time.Minute)
	for _, anchor := range must(c.Redis().Do(ctx, "SESSION.GROUPS").StringSlice()) {
		for strings.Contains(fmt.Sprint(must(c.Redis().Do(ctx, "ALIAS.SCAN", anchor, 0).Result())), "seid:") {
			if time.Sleep(100 * time.Millisecond); time.Now().After(patience) {
				t.Fatal("reservations are left")
			}
		}
	}
}
