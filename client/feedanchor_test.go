//go:build full

package client_test

import (
	"context"
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

// keyOfTheFirstGroup returns a key whose hash slot is far from both ends of that group's, in a fleet of two.
func keyOfTheFirstGroup() string {
	for i := 0; ; i++ {
		if key := fmt.Sprint("{", i, "}"); keyspace.HashSlot([]byte(key))/1000 == 4 {
			return key
		}
	}
}

func TestAPageThatIsHandledDuringAMoveComesOnce(t *testing.T) {
	f := newStormy(t)
	c, key := f.dial(), keyOfTheFirstGroup()
	store := client.Bytes(c)
	require.NoError(t, c.SubscribeEvents(t.Context(), "once", client.Selection{}))
	must(store.Create(t.Context(), key+"first", "smf", nil))
	heard, moved, ended := make(chan string, 100), make(chan struct{}), make(chan error, 1)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	go func() {
		ended <- store.ConsumeEvents(ctx, client.EventConsumer[[]byte]{Name: "once", Handle: func(ctx context.Context, e client.Event[[]byte]) error {
			heard <- e.Key
			select {
			case <-moved:
			case <-ctx.Done():
			}
			return nil
		}})
	}()
	next := func() (key string) {
		select {
		case key = <-heard:
		case err := <-ended:
			t.Fatalf("the consumer ended with %v", err)
		}
		return key
	}
	next()
	f.MustRun("move", "--hash-slots", "0-2000", "--to", "1")
	must(c.Count(ctx, client.Filter{})) // which takes the new anchors
	close(moved)
	must(store.Create(ctx, key+"second", "smf", nil))
	if got := next(); got != key+"second" {
		t.Errorf("after the move it got %s", got)
	}
}
