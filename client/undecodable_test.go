//go:build full

package client_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
)

func TestAValueThatDoesNotDecodeBlocksNoOtherEvent(t *testing.T) {
	c, ctx := connect(), t.Context()
	defer c.Close()
	for _, name := range []string{"skips", "is told"} {
		require.NoError(t, c.Subscribe(ctx, name))
		defer c.Unsubscribe(ctx, name)
	}
	numbers := client.JSON[int](c)
	must(client.Bytes(c).Create(ctx, "{poison}lock", "smf", []byte("held"), client.TTL(time.Millisecond)))
	must(numbers.Create(ctx, "{poison}number", "smf", 7, client.TTL(20*time.Millisecond)))

	done := errors.New("done")
	consumer := client.Consumer[int]{Name: "skips", Prefix: "{poison}",
		Expired: func(_ context.Context, s client.Session[int]) error {
			if s.Value != 7 {
				t.Errorf("got %+v", s)
			}
			return done
		}}
	if err := numbers.Consume(ctx, consumer); !errors.Is(err, client.ErrUndecodable) {
		t.Errorf("a consumer that has not asked to skip it got %v", err)
	}
	consumer.Undecodable = func(context.Context, client.Session[[]byte], error) error { return nil }
	if err := numbers.Consume(ctx, consumer); err != done {
		t.Errorf("the event behind the bad one was not delivered: %v", err)
	}

	var bad client.Session[[]byte]
	consumer.Name = "is told"
	consumer.Undecodable = func(_ context.Context, s client.Session[[]byte], _ error) error { bad = s; return nil }
	if err := numbers.Consume(ctx, consumer); err != done || bad.Key != "{poison}lock" || string(bad.Value) != "held" {
		t.Errorf("got %v, and was told of %+v", err, bad)
	}
}

func TestAnEventThatDoesNotDecodeIsKept(t *testing.T) {
	t.Parallel()
	c, key := connect(), unique("undecodable")
	defer c.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	require.NoError(t, c.SubscribeEvents(ctx, key, client.Selection{Prefix: key}))
	defer c.UnsubscribeEvents(ctx, key)
	must(client.JSON[string](c).Create(ctx, key, "smf", "text"))

	done := errors.New("done")
	numbers := client.EventConsumer[int]{Name: key, Handle: func(context.Context, client.Event[int]) error { return done }}
	if err := client.JSON[int](c).ConsumeEvents(ctx, numbers); !errors.Is(err, client.ErrUndecodable) {
		t.Fatalf("a consumer of another type got %v", err)
	}
	texts := client.EventConsumer[string]{Name: key, Handle: func(context.Context, client.Event[string]) error { return done }}
	if err := client.JSON[string](c).ConsumeEvents(ctx, texts); err != done {
		t.Errorf("a consumer of the right type then got %v", err)
	}
}
