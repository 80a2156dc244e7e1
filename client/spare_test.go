//go:build full

package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// dialLog is a dialer that counts connections by address.
type dialLog struct {
	mu sync.Mutex
	to map[string]int
}

func (d *dialLog) dial(ctx context.Context, network, addr string) (net.Conn, error) {
	d.mu.Lock()
	d.to[addr]++
	d.mu.Unlock()
	return new(net.Dialer).DialContext(ctx, network, addr)
}

func (d *dialLog) counts() map[string]int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return maps.Clone(d.to)
}

// A spare to the preferred follower alone left a queue of handshakes whenever another won.
func TestAFailoverNeedsNoNewConnectionToTheNewLeader(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 1})
	voters := f.Boot()[0]
	// On a crowded machine a spare may be given up as silent. So one clean failover is enough.
	// Each attempt has a new client, which has no connections left from its search in the last one.
	f.Await("a failover takes no connection to its winner", func() error {
		f.AwaitReady(voters...)
		dials := &dialLog{to: map[string]int{}}
		c := must(client.Dial(t.Context(), client.Options{Addrs: []string{f.Config.Addr(0, 0)}, Dialer: dials.dial}))
		defer c.Close()
		read := func() {
			if _, err := client.Bytes(c).Get(t.Context(), "absent"); !errors.Is(err, client.ErrNotFound) {
				t.Fatal(err)
			}
		}
		var spares []string
		for ; len(spares) < len(voters)-1; spares = c.Spares("absent") {
			read()
		}
		leader, before := f.Leader(voters...), dials.counts()
		if slices.Contains(spares, leader.Addr()) {
			return errors.New("the leader has just changed")
		}
		asked := voters[slices.IndexFunc(voters, func(p *rig.Process) bool { return p.Addr() == spares[0] })]
		others := slices.DeleteFunc(slices.Clone(voters), func(p *rig.Process) bool { return p == leader || p == asked })
		for _, p := range []*rig.Process{asked, leader} { // the follower that is asked first fails too
			p.Pause()
			defer p.Resume()
		}
		read()
		if winner := f.Leader(others...).Addr(); dials.counts()[winner] > before[winner] {
			return errors.New("this one did")
		}
		return nil
	})
}

func TestTheMapIsFetchedAgainWithoutAConnection(t *testing.T) {
	t.Parallel()
	c := connect()
	defer c.Close()
	calmFleet().Await("a hundred fetches take no dial", func() error {
		if err := c.Ping(t.Context()); err != nil {
			return err
		}
		before := c.Stats().Dials
		for range 100 {
			c.Reload(t.Context(), "key")
		}
		if c.Stats().Dials > before+10 { // a few are for spares
			return errors.New("they took many")
		}
		return nil
	})
}

func TestALoginThatARotationOvertakesFailsNoCall(t *testing.T) {
	f := newStormy(t)
	var password atomic.Value
	var overtaken atomic.Bool
	password.Store(f.password("add", "smf", "--role", "write"))
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()),
		Credentials: func(context.Context) (string, string, error) {
			if overtaken.Swap(false) {
				return "smf", "the one before", nil
			}
			return "smf", password.Load().(string), nil
		},
	})
	overtaken.Store(true)
	if _, err := client.Bytes(c).Create(t.Context(), unique("pdu"), "smf", nil); err != nil {
		t.Error(err)
	}
}

// A host that has been removed may go on running where the leader was, with the users of that time.
func TestOneProcessThatRefusesTheLoginFailsNoCall(t *testing.T) {
	f := newStormy(t)
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()),
	})
	require.NoError(t, c.Ping(t.Context()))
	leader := f.Leader(f.voters[0]...)
	others := slices.DeleteFunc(slices.Clone(f.voters[0]), func(p *rig.Process) bool { return p == leader })
	rig.Pause(others...)
	rig.Kill(leader)
	removed := must(tls.Listen("tcp", leader.Addr(), must(f.Config.Credentials(0, leader.Slot)).ServerTLS()))
	defer removed.Close()
	resume := sync.OnceFunc(func() { rig.Resume(others...) })
	defer resume()
	go func() {
		for conn, err := removed.Accept(); err == nil; conn, err = removed.Accept() {
			_, _ = conn.Write([]byte("-WRONGPASS invalid password\r\n"))
			go io.Copy(io.Discard, conn)
			resume()
		}
	}()
	require.NoError(t, c.Ping(t.Context()))
}
