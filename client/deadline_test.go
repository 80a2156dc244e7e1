//go:build full

package client_test

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The stage holds the repeat where no reset reaches it, as a process does that freezes just before it writes.
func TestARepeatThatIsHeldUpUntilItsIDIsForgottenIsRefused(t *testing.T) {
	t.Parallel()
	settings := rigtest.Calm
	settings.IDWindowSeconds = 30
	f := rigtest.New(t, rig.Options{Settings: settings})
	f.Boot()
	options := client.Options{Addrs: []string{f.Config.Addr(0, 0)}, AttemptTimeout: time.Hour}
	idle := must(client.Dial(t.Context(), options))
	defer idle.Close()
	must(idle.Raw().Write(t.Context(), wordsOf("INCR other")))

	delivered := make(chan error, 1)
	heldUp := func(send func() error) error {
		time.Sleep(40 * time.Second)
		err := send()
		select {
		case delivered <- err:
		default: // an earlier repeat has been
		}
		return err
	}
	options.Dialer = (&stage{script: &script{command: "once", mishaps: []mishap{lostReply, heldUp}, endless: true}}).dial
	c := must(client.Dial(t.Context(), options))
	defer c.Close()
	must(c.Raw().Read(t.Context(), wordsOf("EXISTS n"))) // which finds the leader
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	if reply, err := c.Raw().Write(ctx, wordsOf("INCR n")); !errors.Is(err, client.ErrUnknown) {
		t.Fatalf("the write got %q, %v", reply, err)
	}
	refusal := <-delivered
	if refusal == nil || !strings.Contains(refusal.Error(), "TRYAGAIN late") { // the ID is kept for a while yet
		t.Errorf("the repeat got %v", refusal)
	}

	// This connection's own deadline has passed meanwhile.
	if reply, err := idle.Raw().Read(t.Context(), wordsOf("GET n")); string(reply) != "$1\r\n1\r\n" {
		t.Errorf("[exactly-once] one increment left %q, %v; its repeat got %v", reply, err, refusal)
	}
}
