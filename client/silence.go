package client

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"
)

// A loss is found by a call to the group that has it. But once a session is lost, its alias is freed,
// and the alias's group alone can then say that no session carries it. So before a look-up says so,
// the client calls each group that has writes of its own and has not been heard lately.

// silentAfter is less than it takes to recover a group and free its aliases.
const silentAfter = time.Second

// probePatience is how long after its start look-ups wait for such a call. It goes on without them.
const probePatience = 2 * time.Second

// hearing is a group's part in this.
type hearing struct {
	// at is when the group last answered a call, which it does only once earlier writes have been judged.
	at    atomic.Int64
	probe atomic.Pointer[probe] // nil unless one is under way
}

type probe struct {
	began time.Duration
	done  chan struct{}
}

// lossAnywhere returns a loss that has yet to be reported, or nil. It gives up on a group that is down.
func (c *Client) lossAnywhere(ctx context.Context) error {
	var probes []*probe
	for _, g := range *c.fleet.groups.Load() {
		if p := g.probeIfSilent(); p != nil {
			probes = append(probes, p)
		}
	}
	for _, p := range probes {
		select {
		case <-p.done:
		case <-time.After(p.began + probePatience - clock()):
		case <-ctx.Done():
		}
	}
	for _, loss := range c.losses.unreported() {
		if c.losses.claim(loss) {
			return loss
		}
	}
	return nil
}

// probeIfSilent returns the call that will have the group's writes judged, or nil if none is needed.
func (g *group) probeIfSilent() *probe {
	c, h, now := g.client, &g.hearing, clock()
	if now-time.Duration(h.at.Load()) < silentAfter {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if p := h.probe.Load(); p != nil {
		return p
	}
	for _, hashSlot := range g.audit.hashSlots {
		w := c.writes[hashSlot].Load()
		if w == nil {
			continue
		}
		p := &probe{now, make(chan struct{})}
		h.probe.Store(p)
		// Any call would do. This one needs no round, and no right to any key.
		question := newCall([]any{"SESSION.POSITION", cmp.Or(w.later, w.position), hashSlot})
		question.hashSlot = hashSlot
		go func() {
			_, _ = c.repeat(asSteps(c.ctx), harmless, question)
			h.probe.Store(nil)
			close(p.done)
		}()
		return p
	}
	h.at.Store(int64(now)) // it has nothing to lose
	return nil
}
