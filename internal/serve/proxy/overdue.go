package proxy

import (
	"context"
	"time"

	"example.com/muster/client"
)

// A command that has waited behind others may still be in progress a timeout after its arrival. It is then overdue, and
// goes on only while its groups answer. Otherwise a second outage would hold its pipeline until a library sent it again.
// A program that has hung up is not waiting, so its commands outlast a failover.

// A late group is asked about so often in one probeTime.
const looksPerProbe = 10

// dueTime is when the command that is being read will be overdue. It is zero if its own deadline comes as soon, or it has none.
func (c *conn) dueTime(now time.Time) time.Time {
	if !c.pipeline.writes || now.Sub(c.readAt) <= min(c.server.moment(), probeTime) {
		return time.Time{}
	}
	return c.readAt.Add(c.server.cfg.Timeout)
}

// untilOverdue returns a context that ends if, after the due time, the group of one of the hash slots is silent.
func (c *conn) untilOverdue(ctx context.Context, due time.Time, hashSlots []int) (context.Context, context.CancelFunc) {
	if due.IsZero() {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var lateSince map[int]time.Time
	look := func() {
		before, now := lateSince, time.Now()
		lateSince = map[int]time.Time{}
		for _, hashSlot := range hashSlots {
			group, late := c.server.cfg.Fleet.GroupOf(hashSlot)
			since, wasLate := before[group]
			if !wasLate {
				since = now
			}
			if late {
				lateSince[group] = since
			}
			if late && now.Sub(since) >= probeTime && !c.hasDeparted() || c.backlog.hasFailed(group) {
				c.backlog.note(group, false)
				c.timedOut.Store(true)
				cancel()
			}
		}
	}
	if time.Until(due) <= 0 {
		look()
	}
	go func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(max(time.Until(due), probeTime/looksPerProbe)):
				look()
			}
		}
	}()
	return ctx, cancel
}

// callContext is for one call of a request to the fleet. A write that a voter may have received is never cut
// short, and neither is part of a split one. That would end the connection, after which a library resends too.
func (c *conn) callContext(r *request) (context.Context, context.CancelFunc) {
	ctx := r.ctx
	if r.priority != 0 {
		ctx = client.WithPriority(ctx, r.priority)
	}
	if r.due.IsZero() || r.writes && r.turns != nil {
		return ctx, func() {}
	}
	timely, cancel := c.untilOverdue(ctx, r.due, r.hashSlots)
	if r.writes {
		return c.server.cfg.Fleet.WithdrawnBy(ctx, timely.Done()), cancel
	}
	return timely, cancel
}
