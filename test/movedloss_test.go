//go:build full

package test

import (
	"errors"
	"strconv"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// In these tests the Go client writes in group 0, and is then idle while that hash slot moves.

func (p *guardedFleet) move(to int) {
	p.t.Helper()
	p.MustRun("move", "--key", p.key(""), "--to", strconv.Itoa(to))
}

// loseDisks empties all five disks of a group, and recovers it.
func (p *guardedFleet) loseDisks(group int) {
	p.t.Helper()
	rig.Kill(p.groups[group]...)
	p.WipeDisks(p.groups[group]...)
	p.start(group)
	p.Await("a plan is confirmed", func() error { return p.Recover(group) })
	p.AwaitReady(p.groups[group]...)
}

func (p *guardedFleet) resize(groups int) {
	p.t.Helper()
	if groups > len(p.groups) {
		p.groups = append(p.groups, p.Enlarge(groups)...)
	}
	p.MustRun("resize", "--groups", strconv.Itoa(groups), "--linger", "0s")
	p.Reload()
	for _, retired := range p.groups[groups:] {
		rig.Kill(retired...)
		p.WipeDisks(retired...)
	}
	p.groups = p.groups[:groups]
}

func TestTheClientNoticesARestoreAfterAMove(t *testing.T) {
	p := newGuardedFleet(t)
	lister := p.dial()
	operator := &site{Fleet: p.Fleet, t: t}
	folder := operator.backUp()
	p.create("new")
	_, err := client.Bytes(lister).Create(t.Context(), p.key("listed"), "smf", nil)
	must(t, err)
	p.move(1)
	operator.restore(folder)

	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
	for _, err = range lister.List(t.Context(), client.Filter{}) {
	}
	if !errors.Is(err, client.ErrLost) {
		t.Errorf("a listing ended in %v", err)
	}
}

func TestTheClientNoticesWhatTheTargetOfAMoveLoses(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("new")
	p.move(1)
	p.expectGet("new", nil)
	p.loseDisks(1)
	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
}

// Group 0 stays in its era, and the client keeps its connection to it.
func TestTheClientNoticesAHashSlotThatComesBackEmpty(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("new")
	p.move(1)
	p.loseDisks(1)
	p.move(0)
	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
}

func TestTheClientNoticesWhatAGroupLostBeforeItWasRetired(t *testing.T) {
	p := newGuardedFleet(t)
	p.move(1)
	p.create("new")
	p.loseDisks(1)
	p.resize(1)
	p.expectGet("new", client.ErrLost)
	p.expectGet("new", client.ErrNotFound)
}

func TestTheClientRaisesNoAlarmOverWritesThatHaveMovedToSafety(t *testing.T) {
	p := newGuardedFleet(t)
	p.create("before the source lost its disks")
	p.move(1)
	p.loseDisks(0)
	p.expectGet("before the source lost its disks", nil)

	p.create("before its group was formed afresh")
	p.resize(1)
	p.resize(2)
	p.move(1)
	p.expectGet("before its group was formed afresh", nil)
	if losses := p.client.Stats().Losses; losses != 0 {
		t.Errorf("the client has counted %d losses", losses)
	}
}

func TestEveryGroupsLossReachesTheApplicationWithItsHashSlots(t *testing.T) {
	p := newGuardedFleet(t)
	ctx, told := t.Context(), make(chan *client.LossError, 2)
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{p.Config.Addr(0, 0)}, OnLoss: func(loss *client.LossError) { told <- loss },
	})
	operator := &site{Fleet: p.Fleet, t: t}
	folder, keys := operator.backUp(), []string{"{b}in group 0", "{a}in group 1"}
	for _, key := range keys {
		_, err := client.Bytes(c).Create(ctx, key, "smf", nil)
		must(t, err)
	}
	operator.restore(folder)

	first, ok := errors.AsType[*client.LossError](c.Subscribe(ctx, "billing"))
	if !ok {
		t.Fatal("Subscribe reported no loss")
	}
	if _, err := client.Bytes(c).Get(ctx, keys[1-first.Group]); !errors.Is(err, client.ErrLost) {
		t.Errorf("a read of the other group gave %v", err)
	}
	for range keys {
		if loss := <-told; !loss.Covers(keys[loss.Group]) || loss.Covers(keys[1-loss.Group]) {
			t.Errorf("%v has the wrong hash slots", loss)
		}
	}
	must(t, c.Subscribe(ctx, "billing"))
}
