//go:build full

package test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Each call that had waited on the old connection used to ask 256 questions on the new one, in turn, and discard the answers.
func TestALostConnectionDoesNotMultiplyTheQuestionsAfterARollCall(t *testing.T) {
	t.Parallel()
	const sessions, callers, cutAfter = 2000, 500, 1000
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	var asked atomic.Int64
	store := client.Bytes(rigtest.Dial(t, client.Options{
		Addrs: f.Config.Voters[0],
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return rewritingConn{conn, func(data []byte) []byte {
				n := int64(bytes.Count(data, []byte("SESSION.POSITION")))
				if total := asked.Add(n); total >= cutAfter && total-n < cutAfter {
					conn.Close()
				}
				return data
			}}, err
		},
	}))
	atOnce := func(n int, call func(key string) error) {
		var calls errgroup.Group
		for i := range n {
			calls.Go(func() error { return call(fmt.Sprint("k", i)) })
		}
		must(t, calls.Wait())
	}
	atOnce(sessions, func(key string) error {
		_, err := store.Create(t.Context(), key, "smf", nil)
		return err
	})
	rig.RestartAll(voters)
	f.AwaitReady(voters...)
	atOnce(callers, func(key string) error {
		_, err := store.Get(t.Context(), key)
		return err
	})
	if n := asked.Load(); n < cutAfter || n > 15*sessions {
		t.Errorf("the client asked %d questions about %d writes", n, sessions)
	}
}
