//go:build full

package client_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Each of these would once have read every event, and then gone on reading twice a second.
func TestConsumersOfOneNameShareTheEventsAndOutliveTheirLeader(t *testing.T) {
	t.Parallel()
	const consumers, sessions = 20, 300
	f := rigtest.New(t, rig.Options{Groups: 1})
	voters := f.Boot()[0]
	var waits, reads, deliveries atomic.Int64
	count := func(_ context.Context, c client.Command) func(client.Result) {
		return func(r client.Result) {
			if counter := map[string]*atomic.Int64{"EXPIRED.NOTIFY": &waits, "EXPIRED.READ": &reads}[c.Name]; counter != nil {
				counter.Add(1)
			}
		}
	}
	dial := func() *client.Client {
		return rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}, Hook: count})
	}
	writer := dial()
	require.NoError(t, writer.Subscribe(t.Context(), "billing"))
	var heard sync.Map
	consumer := client.Consumer[[]byte]{Name: "billing", Expired: func(_ context.Context, s client.Session[[]byte]) error {
		deliveries.Add(1)
		heard.Store(s.Key, true)
		return nil
	}}
	for range consumers {
		go client.Bytes(dial()).Consume(t.Context(), consumer)
	}
	f.Await("every consumer waits", func() error {
		if n := waits.Load(); n < consumers {
			return fmt.Errorf("%d do", n)
		}
		return nil
	})
	if n := reads.Load(); n > 0 {
		t.Errorf("%d reads before there was any event", n)
	}

	create := func(prefix string, ttl time.Duration) {
		var creating sync.WaitGroup
		for i := range sessions {
			creating.Go(func() {
				must(client.Bytes(writer).Create(t.Context(), fmt.Sprint(prefix, i), "smf", nil, client.TTL(ttl)))
			})
		}
		creating.Wait()
	}
	await := func(prefix string) {
		f.Await("every expiry is heard of", func() error {
			for i := range sessions {
				if _, ok := heard.Load(fmt.Sprint(prefix, i)); !ok {
					return fmt.Errorf("%s%d is missing", prefix, i)
				}
			}
			return nil
		})
	}
	create("calm:", time.Millisecond)
	await("calm:")
	// On a crowded machine a consumer may be passed over, so some repeats are allowed.
	if d, r := deliveries.Load(), reads.Load(); d > 3*sessions || r > sessions/5 {
		t.Errorf("%d events took %d deliveries and %d reads", sessions, d, r)
	}

	// Nothing tells the consumers of this, and the writer makes no more calls.
	create("frozen:", time.Second)
	f.Leader(voters...).Pause()
	await("frozen:")
}
