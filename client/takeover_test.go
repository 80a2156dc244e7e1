//go:build full

package client_test

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A second listing does not show a session that has changed hands, so it cannot settle such a handover.
func TestTakeOverReportsAnUnknownHandoverThoughItsListingGoesStale(t *testing.T) {
	t.Parallel()
	s := &stage{script: &script{}}
	sessions := client.Bytes(s.connect(t, client.Options{}))
	var creates errgroup.Group
	creates.SetLimit(64)
	for i := range 1200 { // more than one page
		creates.Go(func() error {
			_, err := sessions.Create(t.Context(), fmt.Sprint("{stale}", i), "smf-stale", nil)
			return err
		})
	}
	require.NoError(t, creates.Wait())
	s.play("session.handover", lostReply, func(func() error) error {
		s.play("session.list", says("STALE the hash slots have changed"))
		return errorReply("ERR this ends the call")
	})
	first := true
	_, err := sessions.TakeOver(t.Context(), client.Filter{Owner: "smf-stale"}, func(client.Info) (heir string) {
		if first {
			first, heir = false, "smf-heir"
		}
		return heir
	})
	if !errors.Is(err, client.ErrUnknown) {
		t.Errorf("TakeOver returned %v", err)
	}
}

func TestTakeOverStaysWithinItsClientsBound(t *testing.T) {
	const sessions = 200
	owner := unique("failed")
	create := scripted(t, &script{}).Transaction()
	for i := range sessions {
		create.Create(fmt.Sprint("{", owner, "}", i), owner, nil)
	}
	must(create.Commit(t.Context()))
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, MaxCalls: 16})
	heir := func(client.Info) string { return "heir" }
	if taken, err := client.Bytes(c).TakeOver(t.Context(), client.Filter{Owner: owner}, heir); len(taken) != sessions {
		t.Errorf("it took %d: %v", len(taken), err)
	}
}

func TestTakeOverFailsIfAnHeirHasBeenFenced(t *testing.T) {
	c, ctx := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}), t.Context()
	sessions, owner, heir := client.Bytes(c), unique("failed"), unique("heir")
	stamp := must(sessions.Create(ctx, owner, owner, nil))
	must(c.FenceOwner(ctx, heir, client.Fencing{}))
	defer c.UnfenceOwner(ctx, heir, "")
	taken, err := sessions.TakeOver(ctx, client.Filter{Owner: owner}, func(client.Info) string { return heir })
	if len(taken) > 0 || !errors.Is(err, client.ErrFenced) {
		t.Errorf("it took %v: %v", taken, err)
	}
	taken, err = sessions.TakeOver(ctx, client.Filter{Owner: owner}, func(client.Info) string {
		must(sessions.Handover(ctx, owner, stamp.Fence, "quicker"))
		return "slower"
	})
	if len(taken) > 0 || err != nil {
		t.Errorf("behind another survivor it took %v: %v", taken, err)
	}
}

func TestTakeOverReturnsTheLabelsOfTheVersionThatItReturns(t *testing.T) {
	sessions, ctx, owner := scripted(t, &script{}), t.Context(), unique("failed")
	stamp := must(sessions.Create(ctx, owner, owner, nil, client.Tag("upf", "a")))
	taken := must(sessions.TakeOver(ctx, client.Filter{Owner: owner}, func(client.Info) string {
		must(sessions.Update(ctx, owner, stamp.Fence, nil, client.Tag("upf", "b")))
		return "heir"
	}))
	if stored := must(sessions.Get(ctx, owner)); len(taken) != 1 || taken[0].Stamp != stored.Stamp || taken[0].Tags["upf"] != "b" {
		t.Errorf("it returned %+v for %+v", taken, stored.Info)
	}
}
