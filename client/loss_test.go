package client_test

import (
	"errors"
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
