//go:build full

package main

import (
	"context"
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAnInstanceTakesOverFromThoseThatEndedBeforeARestore(t *testing.T) {
	f := rigtest.New(t, rig.Options{Groups: 1})
	f.Boot()
	upf, err := startUserPlane()
	if err != nil {
		t.Fatal(err)
	}
	c := rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]})
	if err := c.SubscribeEvents(t.Context(), leaseConsumer, client.Selection{Prefix: leasePrefix}); err != nil {
		t.Fatal(err)
	}
	if _, err := client.Bytes(c).Create(t.Context(), sessionPrefix+"1", "gone", []byte("{}")); err != nil {
		t.Fatal(err)
	}
	f.BackUpAndRestore()

	ctx, stop := context.WithCancelCause(t.Context())
	go func() { stop(runInstance(ctx, "heir", f.Config.Addr(0, 0), upf.conn.LocalAddr().String())) }()
	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[0]}))
	f.Await("the session has an heir", func() error {
		if ctx.Err() != nil {
			t.Fatalf("the instance has exited: %v", context.Cause(ctx))
		}
		if session, err := sessions.Get(ctx, sessionPrefix+"1"); err != nil || session.Owner == "gone" {
			return fmt.Errorf("got %+v, %v", session, err)
		}
		return nil
	})
}
