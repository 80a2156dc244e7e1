//go:build full

package client_test

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// No timeout can end these calls, and the frozen voters never wake. The client was given
// only the leader's address, and the follower that it may ask first is frozen too.
func TestAFollowerNamesTheSuccessorOfAFrozenLeader(t *testing.T) {
	f, ctx := newStormy(t), t.Context()
	leader := f.Leader(f.voters[0]...)
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, leader.Slot)}, AttemptTimeout: time.Hour,
		TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()),
	})
	store := client.Bytes(c)
	must(store.Create(ctx, "{b}before", "smf", nil))

	rig.Pause(f.Followers(f.voters[0]...)[0], leader)
	var all sync.WaitGroup
	for i := range 100 {
		all.Go(func() {
			if _, err := store.Create(ctx, fmt.Sprint("{b}", i), "smf", nil); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
}

func TestAnotherGroupSaysWhereTheFollowersAre(t *testing.T) {
	f, ctx := newStormy(t), t.Context()
	leader := f.Leader(f.voters[0]...)
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{f.Config.Addr(0, leader.Slot)}, TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()),
	})
	c.ForgetFollowers()
	leader.Kill()
	if _, err := client.Bytes(c).Create(ctx, "{b}", "smf", nil); err != nil {
		t.Error(err)
	}
}

// Voters that are short of CPU answer calls and questions late. Handshakes would make them slower still.
func TestASlowGroupIsNotDialledAgainAndAgain(t *testing.T) {
	t.Parallel()
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{voterAddr()}, AttemptTimeout: time.Hour,
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return sluggish{conn}, err
		},
	})
	for range 15 {
		if _, err := client.Bytes(c).Get(t.Context(), "sluggish"); !errors.Is(err, client.ErrNotFound) {
			t.Fatal(err)
		}
	}
	// One for the map and one for each voter, and a few in case this machine is slow too.
	if dials := c.Stats().Dials; dials > 12 {
		t.Errorf("the client dialled %d times", dials)
	}
}

// sluggish delays that test's calls, and the questions that a follower is to hold.
type sluggish struct{ net.Conn }

func (s sluggish) Write(p []byte) (int, error) {
	if bytes.Contains(p, []byte("sluggish")) || bytes.Contains(p, []byte("UNLESS")) {
		time.Sleep(300 * time.Millisecond)
	}
	return s.Conn.Write(p)
}

// A name can lead to a refused copy at one moment, and to the leader at the next.
func TestAClientLeavesAVoterThatSaysClusterDown(t *testing.T) {
	var copies atomic.Int64
	refusing := &stage{script: &script{command: "session.create", mishaps: []mishap{says("CLUSTERDOWN a copy")}, endless: true}}
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{voterAddr()},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if copies.Add(1) <= 5 {
				return refusing.dial(ctx, network, addr)
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	})
	if _, err := client.Bytes(c).Create(t.Context(), t.Name(), "smf", nil); err != nil {
		t.Error(err)
	}
}

func TestVotersAreVerifiedByTheFleetsName(t *testing.T) {
	f := newStormy(t)
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(must(os.ReadFile(f.Config.TrustPath())))
	var mu sync.Mutex
	var names []string
	config := &tls.Config{RootCAs: roots, VerifyConnection: func(s tls.ConnectionState) error {
		mu.Lock()
		defer mu.Unlock()
		names = append(names, s.ServerName)
		return nil
	}}
	options := client.Options{Addrs: []string{f.Config.Addr(0, 0)}, TLS: config, Password: must(f.Config.Password())}
	c := must(client.Dial(t.Context(), options))
	if _, err := client.Bytes(c).Get(t.Context(), "none"); !errors.Is(err, client.ErrNotFound) {
		t.Fatal(err)
	}
	c.Close()
	mu.Lock() // a search for the leader may still be shaking hands
	later := slices.Compact(slices.Clone(names[1:]))
	mu.Unlock()
	if !slices.Equal(later, []string{f.Config.ServerName()}) {
		t.Errorf("after the first voter, it verified %q", later)
	}

	config.ServerName = "another.muster.internal"
	if _, err := client.Dial(t.Context(), options); err == nil || !strings.Contains(err.Error(), "certificate") {
		t.Errorf("with another fleet's name, Dial gave %v", err)
	}
}
