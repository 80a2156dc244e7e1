//go:build full

package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func counting(dials *atomic.Int64) func(context.Context, string, string) (net.Conn, error) {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		dials.Add(1)
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
}

// The client once made sixteen dials a second for each group that was down, for ever.
func TestAClientBacksOffFromGroupsThatAreDown(t *testing.T) {
	t.Parallel()
	const groups = 60
	f := rigtest.New(t, rig.Options{Groups: groups})
	voter := f.Start(f.Home(0, 0))
	f.Await("one voter answers", func() error { _, err := voter.Status(); return err })
	var dials atomic.Int64
	c := rigtest.Dial(t, client.Options{Addrs: []string{f.Config.Addr(0, 0)}, Dialer: counting(&dials)})
	go client.Bytes(c).Consume(t.Context(), client.Consumer[[]byte]{Name: "billing"})
	f.Await("the dials slow down", func() error {
		dials.Store(0)
		time.Sleep(time.Second)
		if n := dials.Load(); n == 0 || n > 2*groups {
			return fmt.Errorf("%d in a second", n)
		}
		return nil
	})
}

func TestAGroupWithoutAMajorityIsNotBlamedOnTheNetworkAndIsUsedWhenItReturns(t *testing.T) {
	f := newStormy(t)
	c := f.dial()
	must(client.Bytes(c).Create(t.Context(), inGroup0, "smf", nil))
	leader := f.Leader(f.voters[0]...)
	dead := append(f.Followers(f.voters[0]...)[:2], leader)
	rig.Kill(dead...)
	f.Await("the error speaks of the majority", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 1500*time.Millisecond)
		defer cancel()
		_, err := client.Bytes(c).Get(ctx, inGroup0)
		if text := fmt.Sprint(err); !strings.Contains(text, "majority") || strings.Contains(text, "network") {
			return fmt.Errorf("got %v", err)
		}
		return nil
	})
	rig.RestartAll(dead)
	must(client.Bytes(c).Get(t.Context(), inGroup0))
}

func TestAClientWhoseUserIsRemovedBacksOff(t *testing.T) {
	f := newStormy(t)
	var dials atomic.Int64
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()), Dialer: counting(&dials),
		Username: "smf", Password: f.password("add", "smf", "--role", "write"),
	})
	f.MustRun("user", "remove", "smf")
	f.Await("ten calls in a row are rejected, most with no dial", func() error {
		dials.Store(0)
		for range 10 {
			if _, err := client.Bytes(c).Get(t.Context(), inGroup0); !errors.Is(err, client.ErrRejected) {
				return fmt.Errorf("got %v", err)
			}
		}
		if n := dials.Load(); n > 4 {
			return fmt.Errorf("they made %d", n)
		}
		return nil
	})
}

// password runs `muster user`, and returns the password that it prints.
func (f *stormy) password(args ...string) string {
	printed := strings.Fields(f.MustRun("user", args...))
	return printed[len(printed)-1]
}

func TestDialSaysWhetherTheLoginOrTheFleetIsAtFault(t *testing.T) {
	f := newStormy(t)
	for _, password := range []string{"wrong", ""} {
		o := client.Options{Addrs: []string{f.Config.Addr(0, 0)}, TLS: must(f.Config.DialTLS()), Password: password}
		if _, err := client.Dial(t.Context(), o); !errors.Is(err, client.ErrRejected) || errors.Is(err, client.ErrUnavailable) {
			t.Errorf("with the password %q: %v", password, err)
		}
	}
	if _, err := client.Dial(t.Context(), client.Options{Addrs: []string{"127.0.0.1:1"}}); !errors.Is(err, client.ErrUnavailable) {
		t.Errorf("with nothing listening: %v", err)
	}
}

func TestDialOutlastsAVoterThatIsTooBusy(t *testing.T) {
	var dials atomic.Int64
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if dials.Add(1) <= 2 {
			return nil, syscall.ECONNRESET
		}
		return new(net.Dialer).DialContext(ctx, network, addr)
	}
	c, err := client.Dial(t.Context(), client.Options{Addrs: []string{voterAddr()}, Dialer: dial})
	require.NoError(t, err)
	c.Close()
}

// A voter counts a connection that ends before its login toward a flood.
func TestDialLetsASlowVoterFinishItsHandshake(t *testing.T) {
	dialed, abandoned := make(chan struct{}), make(chan error)
	dial := func(ctx context.Context, network, addr string) (net.Conn, error) {
		if addr == "slow:1" {
			<-dialed
			abandoned <- ctx.Err()
		}
		return new(net.Dialer).DialContext(ctx, network, voterAddr())
	}
	rigtest.Dial(t, client.Options{Addrs: []string{"slow:1", voterAddr()}, Dialer: dial})
	close(dialed)
	if err := <-abandoned; errors.Is(err, context.Canceled) {
		t.Error("the first attempt was given up")
	}
}

func TestFiveHundredClientsThatStartTogetherAllConnect(t *testing.T) {
	f := newStormy(t)
	o := client.Options{Addrs: f.Config.Voters[0], TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password())}
	var all sync.WaitGroup
	for i := range 500 {
		all.Go(func() {
			c, err := client.Dial(t.Context(), o)
			if err == nil {
				defer c.Close()
				_, err = client.Bytes(c).Create(t.Context(), fmt.Sprint(i), "smf", nil)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}
