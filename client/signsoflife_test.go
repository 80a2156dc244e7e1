//go:build full

package client_test

import (
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAConsumerStaysActiveWhileItHoldsAPage(t *testing.T) {
	for _, ofExpiries := range []bool{false, true} {
		t.Run(map[bool]string{false: "events", true: "expiries"}[ofExpiries], func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			heard, name := make(chan struct{}), rand.Text()
			var left atomic.Int64
			c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Hook: func(_ context.Context, command client.Command) func(client.Result) {
				return func(r client.Result) {
					if strings.HasSuffix(command.Name, ".ACK") && r.Err == nil && left.Add(-1) == 0 {
						close(heard)
					}
				}
			}})
			left.Store(int64(len(c.Raw().Anchors()) + 1)) // each group's first page may be empty, and no other is ever finished
			if ofExpiries {
				require.NoError(t, c.Subscribe(ctx, name))
				defer c.Unsubscribe(t.Context(), name)
			} else {
				require.NoError(t, c.SubscribeEvents(ctx, name, client.Selection{Prefix: name}))
				defer c.UnsubscribeEvents(t.Context(), name)
			}
			must(client.Bytes(c).Create(ctx, name, "smf", nil, client.TTL(time.Millisecond)))
			enough := errors.New("the group has heard from the consumer")
			err := c.Raw().Consume(ctx, client.RawConsumer{Name: name, Expiries: ofExpiries, Handle: func(ctx context.Context, _ int64, _ [][]byte) error {
				select {
				case <-heard:
					return enough
				case <-ctx.Done():
					return ctx.Err()
				}
			}})
			if err != enough {
				t.Errorf("the consumer ends with %v", err)
			}
		})
	}
}
