//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// withoutSplices makes every voter look like one of a build that has no CLIENT SPLICE.
type withoutSplices struct{ net.Conn }

func (c withoutSplices) Write(p []byte) (int, error) {
	return c.Conn.Write(bytes.ReplaceAll(p, []byte("SPLICE"), []byte("NOSUCH")))
}

func TestAClientThatAloneCannotReachALeaderSaysSo(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	var cutOff atomic.Value
	options := client.Options{
		Addrs: []string{f.Config.Addr(1, 0)},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if cutOff.Load() == addr {
				<-ctx.Done()
			}
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return withoutSplices{conn}, err
		},
	}
	var leader *rig.Process
	var c *client.Client
	patience := 250 * time.Millisecond
	f.Await("the error names the leader", func() error { // which may change meanwhile
		leader = f.Leader(voters[0]...)
		cutOff.Store(f.Config.Addr(0, leader.Slot))
		c = must(client.Dial(t.Context(), options))
		t.Cleanup(func() { c.Close() })
		patience *= 2
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err := client.Bytes(c).Get(ctx, inGroup0)
		if !errors.Is(err, client.ErrUnavailable) || !strings.Contains(err.Error(), fmt.Sprint(cutOff.Load(), " still leads")) {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})

	leader.Term()
	must(client.Bytes(c).Create(t.Context(), inGroup0, "smf", nil))
}
