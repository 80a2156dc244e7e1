//go:build full

package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAVoterDropsAWriteThatItsCallerHasGivenUp(t *testing.T) {
	t.Parallel()
	for timeout := 100 * time.Millisecond; ; timeout *= 2 { // until the write is sent in time
		h, delivered := newHold(), make(chan error, 1)
		heldUp := func(send func() error) error {
			err := h.command(send)
			delivered <- err
			return err
		}
		s := &stage{script: &script{command: "session.create", mishaps: []mishap{heldUp}}, passesTerms: true}
		store, key := client.Bytes(s.connect(t, patient)), t.Name()+time.Now().String()
		ctx, cancel := context.WithTimeout(client.WithPriority(t.Context(), client.PriorityEmergency), timeout)
		_, err := store.Create(ctx, key, "smf", nil)
		cancel()
		if !errors.Is(err, client.ErrUnknown) {
			close(h.letGo)
			continue
		}
		time.Sleep(timeout)
		close(h.letGo)
		select {
		case err := <-delivered:
			if err == nil || !strings.HasPrefix(err.Error(), "TRYAGAIN late") {
				t.Errorf("the abandoned write got %v", err)
			}
			return
		case <-time.After(10 * timeout): // its connection has ended first
		}
	}
}

func TestACallThatAGroupKeepsSheddingIsKnownNotToBeApplied(t *testing.T) {
	t.Parallel()
	store := scripted(t, &script{command: "session.create", mishaps: []mishap{says("TRYAGAIN overloaded")}, endless: true})
	for timeout := time.Second; ; timeout *= 2 { // until no attempt is on its way as the time ends
		ctx, cancel := context.WithTimeout(t.Context(), timeout)
		_, err := store.Create(ctx, t.Name(), "smf", nil)
		cancel()
		if errors.Is(err, client.ErrOverloaded) {
			break
		} else if !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("the create got %v", err)
		}
	}
	if _, err := store.Get(t.Context(), t.Name()); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a read, which has a higher priority, got %v", err)
	}
}
