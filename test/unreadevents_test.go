//go:build full

package test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
)

// A shrink waits for a consumer that is away, and the group that it empties is recovered meanwhile.
func TestAShrinkDeliversTheEventsOfAGroupThatIsRecoveredMeanwhile(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	voters := f.Boot()
	c := rigtest.Dial(t, client.Options{Addrs: []string{voters[0][0].Addr()}})
	sessions := client.Bytes(c)
	must(t, c.Subscribe(t.Context(), "billing"))
	const n = 10
	for i := range n + 1 { // the last write moves log time past the others' deadlines
		time.Sleep(2 * time.Millisecond)
		_, err := sessions.Create(t.Context(), fmt.Sprintf("{%s}%d", keyspace.Even(2).Tags()[1], i), "smf", nil, client.TTL(time.Millisecond))
		must(t, err)
	}
	f.Await("the shrink has ordered the last move", func() error {
		out, _ := f.Run("resize", "--groups", "1", "--timeout", "2s")
		if !strings.Contains(out, "draining") {
			return errors.New(out)
		}
		return nil
	})

	f.Await("it names the consumer that holds it up", func() error {
		out, _ := f.Run("resize", "--groups", "1", "--timeout", "2s")
		return rig.Says(out, `"billing"`)
	})

	rig.Kill(voters[1]...)
	rig.RestartAll(voters[1])
	f.Await("the group is recovered", func() error { return f.Recover(1) })
	f.AwaitReady(voters[1]...)

	var delivered sync.Map
	go sessions.Consume(t.Context(), client.Consumer[[]byte]{
		Name:    "billing",
		Expired: func(_ context.Context, s client.Session[[]byte]) error { delivered.Store(s.Key, true); return nil },
	})
	f.MustRun("resize", "--groups", "1", "--linger", "0s")
	count := 0
	for range delivered.Range {
		count++
	}
	if count < n {
		t.Errorf("the group was retired when the consumer had %d of its %d events", count, n)
	}
}

// The client cannot have its write to the frozen hash slot judged, and must not wait for that to read events.
func TestAConsumerGoesOnThoughAFrozenHashSlotHasAWriteThatIsYetToBeJudged(t *testing.T) {
	g := newTwoGroups(t)
	c := rigtest.Dial(t, client.Options{Addrs: g.Config.Voters[0]})
	sessions := client.Bytes(c)
	must(t, c.Subscribe(t.Context(), "billing"))
	_, err := sessions.Create(t.Context(), "{b}timer", "smf", nil, client.TTL(time.Millisecond))
	must(t, err)
	_, err = sessions.Create(t.Context(), "{c}moving", "smf", nil) // both are group 0's
	must(t, err)
	rig.Kill(g.voters[0]...)
	rig.RestartAll(g.voters[0])
	g.AwaitReady(g.voters[0]...)
	operator, err := g.Config.OperatorKey()
	must(t, err)
	m := moves.Sign(*g.order("{c}moving"), g.finished, operator)
	rig.Kill(g.voters[1][:3]...)
	g.awaitStage(m, 0, keyspace.Frozen)

	var delivered atomic.Bool
	go sessions.Consume(t.Context(), client.Consumer[[]byte]{
		Name:    "billing",
		Expired: func(context.Context, client.Session[[]byte]) error { delivered.Store(true); return nil },
	})
	g.Await("the event is delivered", func() error {
		if !delivered.Load() {
			return errors.New("it is not")
		}
		return nil
	})
}

// An acknowledgement is routed by its anchor's hash slot, and is logged after that was frozen. It does not move with it.
func TestAnAcknowledgementBesideItsAnchorsMoveIsNotTakenForALostWrite(t *testing.T) {
	g := newTwoGroups(t)
	c := rigtest.Dial(t, client.Options{Addrs: g.Config.Voters[0]})
	sessions, anchor := client.Bytes(c), g.finished.Anchors()[0]
	must(t, c.Subscribe(t.Context(), "billing"))
	_, err := sessions.Create(t.Context(), "{b}timer", "smf", nil, client.TTL(time.Millisecond))
	must(t, err)
	operator, err := g.Config.OperatorKey()
	must(t, err)
	m := moves.Sign(*g.order(anchor), g.finished, operator)
	rig.Kill(g.voters[1][:3]...)
	g.awaitStage(m, 0, keyspace.Frozen)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var delivered atomic.Int64
	go sessions.Consume(ctx, client.Consumer[[]byte]{
		Name:    "billing",
		Expired: func(context.Context, client.Session[[]byte]) error { delivered.Add(1); return nil },
	})
	for n := range int64(2) { // the second is read only after the first has been acknowledged
		g.Await("the event is delivered", func() error {
			if delivered.Load() <= n {
				return errors.New("it is not")
			}
			return nil
		})
		_, err = sessions.Create(t.Context(), fmt.Sprint("{b}timer", n), "smf", nil, client.TTL(time.Millisecond))
		must(t, err)
	}
	stop()

	rig.RestartAll(g.voters[1][:3])
	g.awaitStage(m, 0, keyspace.Dropped)
	if _, err := sessions.Get(t.Context(), anchor); !errors.Is(err, client.ErrNotFound) || c.Raw().Losses() > 0 {
		t.Errorf("a read in the hash slot that has moved gave %v, and the client has found %d losses", err, c.Raw().Losses())
	}
}
