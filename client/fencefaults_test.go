//go:build full

package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A laggingConn leads to a voter that tells an old feature level until it has been sent a read.
type laggingConn struct {
	net.Conn
	caughtUp atomic.Bool
}

func (c *laggingConn) Write(commands []byte) (int, error) {
	if bytes.Contains(commands, []byte("OWNER.FENCES")) || bytes.Contains(commands, []byte("EXISTS")) {
		c.caughtUp.Store(true)
	}
	return c.Conn.Write(commands)
}

// dialLagging also cuts the first connection that would tell the true level, so that the question goes to another lagging voter.
func dialLagging(t *testing.T, owner string) *client.Client {
	var wasCut atomic.Bool
	dial := func(ctx context.Context, network, addr string) (_ net.Conn, err error) {
		c := new(laggingConn)
		tell := func(send func() error) error {
			if !c.caughtUp.Load() {
				return wholeReply(":7\r\n")
			} else if !wasCut.Swap(true) {
				return io.EOF
			}
			return send()
		}
		s := &stage{script: &script{command: "client", with: "LEVEL", mishaps: []mishap{tell}, endless: true}}
		c.Conn, err = s.dial(ctx, network, addr)
		if err != nil {
			return nil, err
		}
		return c, nil
	}
	return rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}, Owner: owner, Dialer: dial})
}

func TestABarredOwnerCannotBarItsSuccessorThroughALaggingVoter(t *testing.T) {
	t.Parallel()
	ctx, old, heir := t.Context(), unique("old"), unique("heir")
	c := dialLagging(t, old)
	must(rigtest.Dial(t, client.Options{Addrs: []string{voterAddr()}}).FenceOwner(ctx, old, client.Fencing{TTL: time.Hour}))
	if _, err := c.FenceOwner(ctx, heir, client.Fencing{TTL: time.Hour}); !errors.Is(err, client.ErrFenced) {
		t.Errorf("its fence gives %v", err)
	}
	for _, f := range must(c.OwnerFences(ctx)) {
		if f.Owner == heir {
			t.Error("the successor is barred")
		}
	}
}

func TestALaggingVoterDoesNotHideItsGroupsLevel(t *testing.T) {
	t.Parallel()
	raw := dialLagging(t, "").Raw()
	for level, want := range map[int]bool{7: true, 8: true, 1000: false} {
		if has := must(raw.HasLevel(t.Context(), []byte(inGroup1), level)); has != want {
			t.Errorf("the group has level %d: %t", level, has)
		}
	}
}

const sessionsToCount = 5

// ownerInGroup1 returns an owner with so many sessions there, and a client whose fences of it meet mishaps in that group.
func ownerInGroup1(t *testing.T, s *stage, mishaps ...mishap) (string, *client.Client) {
	s.play("none")
	owner, c := unique("owner"), s.connect(t, client.Options{})
	for i := range sessionsToCount {
		must(client.Bytes(c).Create(t.Context(), fmt.Sprint(inGroup1, owner, i), owner, nil, client.TTL(time.Hour)))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	anchor := c.Raw().Anchors()[1]
	s.script = &script{command: "owner.fence", with: fmt.Sprintf("FENCE\r\n$%d\r\n%s\r\n", len(anchor), anchor), mishaps: mishaps}
	return owner, c
}

var toAnHeir = client.Fencing{Heirs: []string{"an heir"}, TTL: time.Hour}

// The reply to a repeat is followed by a check of the anchor, and a move has begun by then.
func TestAFenceCountsAStepWhoseAnchorIsThenFoundStale(t *testing.T) {
	t.Parallel()
	s := new(stage)
	owner, c := ownerInGroup1(t, s, func(send func() error) error {
		s.play("owner.unfence", says("STALE"))
		return lostReply(send)
	})
	if n, err := c.Raw().FenceOwner(t.Context(), owner, toAnHeir, func() {}); n != sessionsToCount || err != nil {
		t.Errorf("it counts %d of %d, with %v", n, sessionsToCount, err)
	}
}

// A move begins between a step and its repeat. The proxy uses the raw call, and must not give its program a short count.
func TestARawFenceDoesNotVouchForACountThatWasLost(t *testing.T) {
	t.Parallel()
	owner, c := ownerInGroup1(t, new(stage), lostReply, says("STALE"))
	if n, err := c.Raw().FenceOwner(t.Context(), owner, toAnHeir, func() {}); n != sessionsToCount && !errors.Is(err, client.ErrUnknown) {
		t.Errorf("it counts %d of %d, with %v", n, sessionsToCount, err)
	}
	owner, c = ownerInGroup1(t, new(stage), lostReply, says("STALE"))
	if _, err := c.FenceOwner(t.Context(), owner, toAnHeir); err != nil {
		t.Errorf("the client's own call promises only what it knows, and gives %v", err)
	}
}
