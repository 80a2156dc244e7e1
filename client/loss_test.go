//go:build full

package client_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
)

// Keys with these hash tags are in the two groups of the calm fleet.
const inGroup0, inGroup1 = "{b}", "{a}"

func TestALookupThatGuessesReportsALossInTheSessionsGroup(t *testing.T) {
	c, key, alias := (&stage{script: &script{}}).connect(t, client.Options{}), unique(inGroup0), unique(inGroup1)
	must(client.Bytes(c).Create(t.Context(), key, "owner", nil, client.Alias(alias)))
	c.FindLoss(key)
	if _, err := client.Bytes(c).Lookup(t.Context(), alias); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v", err)
	}
}

func TestALookupThatGuessesLeavesALossInTheAliasesGroupToBeReportedOnce(t *testing.T) {
	ctx, c := t.Context(), (&stage{script: &script{}}).connect(t, client.Options{})
	store, key, alias := client.Bytes(c), unique(inGroup0), unique(inGroup1)
	created := must(store.Create(ctx, key, "owner", nil, client.Alias(alias)))
	c.FindLoss(alias)
	must(store.Lookup(ctx, alias))
	time.Sleep(100 * time.Millisecond) // for the step that the look-up did not wait for
	if _, err := store.Get(ctx, alias); !errors.Is(err, client.ErrLost) {
		t.Errorf("after a right guess, the next call to that group got %v", err)
	}

	must(store.Delete(ctx, key, created.Fence))
	c.FindLoss(alias)
	for _, want := range []error{client.ErrLost, client.ErrNotFound} {
		if _, err := store.Lookup(ctx, alias); !errors.Is(err, want) {
			t.Errorf("with a wrong guess, got %v, want %v", err, want)
		}
	}
}

func TestAnotherErrorOfTheSameCallHidesNoLoss(t *testing.T) {
	ctx, c := t.Context(), (&stage{script: &script{}}).connect(t, client.Options{})
	store, taken, free := client.Bytes(c), unique(inGroup1), unique(inGroup0)
	must(store.Create(ctx, unique(inGroup1), "owner", nil, client.Alias(taken)))
	c.FindLoss(free)
	if _, err := c.Reserve(ctx, unique(inGroup1), taken, free); !errors.Is(err, client.ErrLost) {
		t.Errorf("got %v", err)
	}
}

// A method can return only one loss. The other must stop the next call to its group.
func TestAMethodThatMeetsTwoLossesHidesNeither(t *testing.T) {
	for name, method := range map[string]func(context.Context, *client.Client) error{
		"TakeOver": func(ctx context.Context, c *client.Client) error {
			_, err := client.Bytes(c).TakeOver(ctx, client.Filter{Owner: "nobody"}, nil)
			return err
		},
		"Subscribe":   func(ctx context.Context, c *client.Client) error { return c.Subscribe(ctx, "two losses") },
		"Unsubscribe": func(ctx context.Context, c *client.Client) error { return c.Unsubscribe(ctx, "two losses") },
		"Consume": func(ctx context.Context, c *client.Client) error {
			return client.Bytes(c).Consume(ctx, client.Consumer[[]byte]{Name: "two losses"})
		},
		"Reserve": func(ctx context.Context, c *client.Client) error {
			_, err := c.Reserve(ctx, "key", unique(inGroup0), unique(inGroup1))
			return err
		},
	} {
		c := (&stage{script: &script{}}).connect(t, client.Options{})
		c.FindLoss(inGroup0)
		c.FindLoss(inGroup1)
		if err := method(t.Context(), c); !errors.Is(err, client.ErrLost) {
			t.Fatalf("%s gave %v", name, err)
		}
		_, first := client.Bytes(c).Get(t.Context(), inGroup0)
		_, second := client.Bytes(c).Get(t.Context(), inGroup1)
		if errors.Is(first, client.ErrLost) == errors.Is(second, client.ErrLost) {
			t.Errorf("after %s, reads of the two groups gave %v and %v", name, first, second)
		}
	}
}

func TestAMethodThatRunsOutOfTimeHidesNoLoss(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var c *client.Client
	var listings atomic.Int64
	// Group 1 is in a move that never ends. A loss is found in group 0 between its listing and its handover.
	anchor := calmFleet().Config.Keyspace().Anchors()[1]
	listing := fmt.Sprintf("LIST\r\n$%d\r\n%s\r\n", len(anchor), anchor)
	stuck := func(func() error) error {
		if c.Stats().Losses > 0 && listings.Add(1) == 3 {
			cancel()
		}
		return errorReply("STALE a move is under way")
	}
	s := &stage{script: &script{command: "session.list", with: listing, mishaps: []mishap{stuck}, endless: true}}
	c = s.connect(t, patient)
	store, key := client.Bytes(c), unique(inGroup0)
	must(store.Create(ctx, key, key, nil))
	_, err := store.TakeOver(ctx, client.Filter{Owner: key}, func(client.Info) string { c.FindLoss(key); return "heir" })
	if _, next := store.Get(t.Context(), key); errors.Is(err, client.ErrLost) == errors.Is(next, client.ErrLost) {
		t.Errorf("got %v, and then %v", err, next)
	}
}

func TestOneOfManyCallsReportsALoss(t *testing.T) {
	c := (&stage{script: &script{}}).connect(t, client.Options{})
	c.FindLoss(inGroup0)
	var calls sync.WaitGroup
	var reports atomic.Int64
	for range 100 {
		calls.Go(func() {
			if _, err := client.Bytes(c).Get(t.Context(), inGroup0); errors.Is(err, client.ErrLost) {
				reports.Add(1)
			}
		})
	}
	if calls.Wait(); reports.Load() != 1 {
		t.Errorf("%d calls reported it", reports.Load())
	}
}

func TestAListingReportsTheLossThatItYields(t *testing.T) {
	c := (&stage{script: &script{}}).connect(t, client.Options{})
	c.FindLoss(inGroup0)
	key := unique(inGroup0)
	for _, listed := range c.List(t.Context(), client.Filter{Prefix: key}) {
		if _, err := client.Bytes(c).Get(t.Context(), key); !errors.Is(listed, client.ErrLost) || !errors.Is(err, client.ErrNotFound) {
			t.Errorf("it yielded %v, and the next call got %v", listed, err)
		}
		return
	}
	t.Error("it yielded nothing")
}
