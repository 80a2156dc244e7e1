package client_test

import (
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
)

func TestAClientThatAloneCannotReachALeaderSaysSo(t *testing.T) {
	f := newStormy(t)
	var cutOff atomic.Value
	options := client.Options{
		Addrs: []string{f.Config.Addr(1, 0)}, TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()),
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if cutOff.Load() == addr {
				<-ctx.Done()
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}
	var leader *rig.Process
	var c *client.Client
	patience := 250 * time.Millisecond
	f.Await("the error names the leader", func() error { // which may change meanwhile
		leader = f.Leader(f.voters[0]...)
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
