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
	play := func(command string, mishaps ...mishap) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.script = &script{command: command, mishaps: mishaps}
	}
	play("session.handover", lostReply, func(func() error) error {
		play("session.list", says("STALE the hash slots have changed"))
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
