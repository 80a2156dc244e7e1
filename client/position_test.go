//go:build full

package client_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAVoterWithoutPositionsIsUsedUnchecked(t *testing.T) {
	older := says(`ERR unknown subcommand "POSITIONS"`)
	s := &stage{script: &script{command: "client", with: "POSITIONS", mishaps: []mishap{older}, endless: true}}
	store := client.Bytes(s.connect(t, client.Options{}))
	key := strings.ToLower(t.Name())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if _, err := store.Create(ctx, key, "smf", []byte("attached")); err != nil {
		t.Fatal(err)
	}
}

// Pods' addresses are reused, so one that was a leader's may come to lead to a voter of another group.
func TestAVoterOfAnotherGroupReportsNoLoss(t *testing.T) {
	var misdirected atomic.Bool
	correctTheAddress := func(send func() error) error { misdirected.Store(false); return send() }
	s := &stage{script: &script{command: "session.position", mishaps: []mishap{correctTheAddress}}}
	connected, disconnect := context.WithCancel(t.Context())
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		early := connected.Err() == nil
		if misdirected.Load() {
			addr = calmFleet().Config.Addr(1, 0)
		}
		conn, err := s.dial(ctx, network, addr)
		if err == nil && early {
			context.AfterFunc(connected, func() { conn.Close() })
		}
		return conn, err
	}
	c := rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Dialer: dial})
	store, key := client.Bytes(c), unique(inGroup0)
	must(store.Create(t.Context(), key, "smf", nil))

	misdirected.Store(true)
	disconnect()
	for misdirected.Load() {
		if _, err := store.Get(t.Context(), key); err != nil {
			t.Fatal(err)
		}
	}
}
