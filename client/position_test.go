//go:build full

package client_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAVoterThatRefusesAGuardGetsNoCall(t *testing.T) {
	for _, guard := range []string{"POSITIONS", "DEADLINE", "LOGTIME"} {
		ctx, giveUp := context.WithCancel(t.Context())
		refuse := says("ERR unknown subcommand")
		refuseAndGiveUp := func(send func() error) error { giveUp(); return refuse(send) }
		s := &stage{script: &script{command: "client", with: guard, mishaps: []mishap{refuse, refuse, refuse, refuseAndGiveUp}, endless: true}}
		if _, err := client.Bytes(s.connect(t, patient)).Create(ctx, unique(inGroup0), "smf", nil); !errors.Is(err, client.ErrUnavailable) {
			t.Errorf("without CLIENT %s, a write got %v", guard, err)
		}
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
