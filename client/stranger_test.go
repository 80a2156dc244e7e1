//go:build full

package client_test

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/client/clienttest"
	"example.com/muster/client/goredis"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAClientDoesNotFollowAReusedAddressIntoAnotherFleet(t *testing.T) {
	t.Parallel()
	other := clienttest.Start(t, 1)
	strangers := other.Options().Addrs
	var reused atomic.Bool
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
		if reused.Load() && !slices.Contains(strangers, addr) {
			addr = strangers[0]
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}})
	reused.Store(true)
	stock := goredis.New(c)
	defer stock.Close()
	if err := stock.Set(t.Context(), "k", "v", 0).Err(); err == nil {
		t.Error("package goredis wrote to the other fleet")
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if _, err := client.Bytes(c).Create(ctx, "k", "smf", nil); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("a write got %v", err)
	}
	if _, err := client.Bytes(other.Dial()).Get(t.Context(), "k"); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("a read in the other fleet got %v", err)
	}
}
