package main

import (
	"context"
	"net"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/rig"
	"example.com/muster/internal/rig/rigtest"
	"example.com/muster/internal/session"
)

// The stub must keep up with whatever the client sends on a new connection.
func TestTheStubServesTheClient(t *testing.T) {
	config := rigtest.New(t, rig.Options{}).Config
	g := &stubGroup{config: config, addr: config.Addr(0, 0), began: time.Now(), store: session.New()}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	c, err := client.Dial(ctx, client.Options{
		Addrs: []string{g.addr}, AttemptTimeout: time.Hour,
		Dialer: func(context.Context, string, string) (net.Conn, error) {
			near, far := net.Pipe()
			go g.serve(far)
			return near, nil
		},
	})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	if _, err := client.Bytes(c).Create(ctx, "key", "smf", []byte("value")); err != nil {
		t.Fatal(err)
	}
	if got, err := client.Bytes(c).Get(ctx, "key"); err != nil || string(got.Value) != "value" {
		t.Fatalf("got %+v, %v", got, err)
	}
}
