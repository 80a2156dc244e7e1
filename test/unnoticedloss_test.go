//go:build full

package test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheClientNoticesASecondLossOfWritesThatSurvivedTheFirst(t *testing.T) {
	p := newGuardedFleet(t)
	restoreEarly := p.snapshot()
	restoreEarly()
	p.create("first")
	restoreLate := p.snapshot()
	restoreLate()
	p.create("second")

	restoreLate()
	p.expectGet("second", client.ErrLost)
	p.expectGet("first", nil)
	restoreEarly()
	p.expectGet("first", client.ErrLost)
	p.expectGet("first", client.ErrNotFound)
}

// A rewritingConn changes what a client sends.
type rewritingConn struct {
	net.Conn
	rewrite func([]byte) []byte
}

func (c rewritingConn) Write(data []byte) (int, error) { return c.Conn.Write(c.rewrite(data)) }

// A group forgets an era after 64 others. Here the first position is made one that it has never heard of.
func TestTheClientRaisesNoAlarmWhenAGroupForgetsTheEraOfAWriteThatItHasHeldSince(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	question := regexp.MustCompile(`SESSION\.POSITION\r\n\$\d+\r\n(0:\S+)\r\n`)
	var first atomic.Pointer[string]
	var forgotten atomic.Bool
	rewrite := func(data []byte) []byte {
		if asked := question.FindSubmatch(data); asked != nil {
			first.CompareAndSwap(nil, new(string(asked[1])))
		}
		if !forgotten.Load() {
			return data
		}
		return bytes.ReplaceAll(data, []byte(*first.Load()+"\r\n"), []byte("9"+(*first.Load())[1:]+"\r\n"))
	}
	sessions := client.Bytes(rigtest.Dial(t, client.Options{
		Addrs: f.Config.Voters[0],
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, addr)
			return rewritingConn{conn, rewrite}, err
		},
	}))
	_, err := sessions.Create(t.Context(), "configuration", "smf", []byte("kept"))
	must(t, err)
	for range 3 {
		rig.Kill(voters...)
		rig.RestartAll(voters)
		f.AwaitReady(voters...)
		_, err := sessions.Get(t.Context(), "configuration")
		must(t, err)
		forgotten.Store(true)
	}
}

const aliasInGroup1 = "{a}ip:10.45.0.7"

// loseAnAliasedSession has a client write a session that group 0 then loses, and waits until its alias is free.
func (p *guardedFleet) loseAnAliasedSession(writer *client.Store[[]byte], beforeTheLoss func()) {
	ctx := p.t.Context()
	// Another client makes it, so that the writer has no guess at the alias.
	created, err := p.store.Create(ctx, p.key("pdu"), "smf-1", []byte("attached"), client.Alias(aliasInGroup1))
	must(p.t, err)
	_, err = writer.Handover(ctx, p.key("pdu"), created.Fence, "smf-2")
	must(p.t, err)
	beforeTheLoss()
	p.loseDisks(0)
	other := p.dial().Raw()
	p.Await("the reservation is swept", func() error {
		reply, err := other.Read(ctx, [][]byte{[]byte("ALIAS.GET"), []byte(aliasInGroup1)})
		if err == nil && reply[1] != '-' {
			return fmt.Errorf("it is %q", reply)
		}
		return err
	})
}

func TestALookupReportsALossThoughTheAliasHasBeenFreed(t *testing.T) {
	p := newGuardedFleet(t)
	writer := client.Bytes(p.dial())
	p.loseAnAliasedSession(writer, func() {})
	began := time.Now()
	_, err := writer.Lookup(t.Context(), aliasInGroup1)
	if errors.Is(err, client.ErrLost) {
		return
	} else if time.Since(began) < 2*time.Second {
		t.Fatalf("the look-up gave %v, without waiting for the session's group", err)
	}
	p.Await("a look-up reports the loss, on a machine too slow for the first", func() error {
		if _, err := writer.Lookup(t.Context(), aliasInGroup1); !errors.Is(err, client.ErrLost) {
			return fmt.Errorf("it gave %v", err)
		}
		return nil
	})
}

func TestAWriteThatTakesALostSessionsAliasReportsTheLoss(t *testing.T) {
	p := newGuardedFleet(t)
	writer := client.Bytes(p.dial())
	p.loseAnAliasedSession(writer, func() {})
	if _, err := writer.Create(t.Context(), "{"+aliasInGroup1+"}next", "smf-2", nil, client.Alias(aliasInGroup1)); !errors.Is(err, client.ErrLost) {
		t.Fatalf("a create with the lost session's alias gave %v", err)
	}
}

func TestALookupWaitsForARecoveredGroupThatTheClientCannotReach(t *testing.T) {
	p := newGuardedFleet(t)
	var cut atomic.Bool
	writer := client.Bytes(rigtest.Dial(t, client.Options{
		Addrs: []string{p.Config.Addr(1, 0)},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if cut.Load() && slices.Contains(p.Config.Voters[0], addr) {
				return nil, errors.New("no route to host")
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	}))
	p.loseAnAliasedSession(writer, func() { cut.Store(true) })
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
	defer cancel()
	if _, err := writer.Lookup(ctx, aliasInGroup1); !errors.Is(err, client.ErrUnavailable) {
		t.Fatalf("the look-up of an acknowledged session gave %v", err)
	}
	cut.Store(false)
	if _, err := writer.Lookup(t.Context(), aliasInGroup1); !errors.Is(err, client.ErrLost) {
		t.Fatalf("once the group could be reached, the look-up gave %v", err)
	}

	// A write after the recovery is not in doubt, so the group's outage stops no look-up.
	_, err := writer.Create(t.Context(), p.key("later"), "smf-2", nil)
	must(t, err)
	rig.Kill(p.groups[0]...)
	time.Sleep(2 * time.Second) // until the client takes it for silent
	if _, err := writer.Lookup(t.Context(), aliasInGroup1); !errors.Is(err, client.ErrNotFound) {
		t.Fatalf("beside a group that is merely down, the look-up gave %v", err)
	}
}
