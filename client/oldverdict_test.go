//go:build full

package client_test

import (
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Calls wait for a verdict on one connection, which breaks. The next leads to a voter that does not know WITHPOSITION.
func TestAnOldVotersRefusalOfAVerdictFailsNoCall(t *testing.T) {
	var misdirected atomic.Bool // a voter of another group makes the client ask for verdicts
	hangUp := func(func() error) error {
		time.Sleep(200 * time.Millisecond) // for the other calls to queue up
		misdirected.Store(false)
		return io.EOF
	}
	older := says("ERR wrong number of arguments; usage: SESSION.POSITION position hash-slot")
	s := &stage{script: &script{command: "session.position", with: "WITHPOSITION", mishaps: []mishap{hangUp, older}, endless: true}}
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
	store, key := client.Bytes(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Dialer: dial})), unique(inGroup0)
	must(store.Create(t.Context(), key, "smf", nil))

	misdirected.Store(true)
	disconnect()
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for misdirected.Load() && !t.Failed() {
				if _, err := store.Get(t.Context(), key); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
}
