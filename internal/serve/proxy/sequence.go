package proxy

import (
	"context"
	"errors"
	"sync/atomic"
	"time"
)

// One Redis server runs a connection's commands in the order sent, whatever their keys. So unless the connection is
// unordered, each job waits for the one before it. Reads do too, or a program that asks for a flag and then for its
// data could get the data from before the flag. Writes to one group need not: see links.go.

// A sequence is what an ordered connection keeps beside its jobs.
type sequence struct {
	// failedAt is when the fleet last failed to perform a command.
	failedAt atomic.Pointer[time.Time]

	// Only the reader uses the rest.
	unordered bool
	// group is that of all the jobs in progress, or severalGroups.
	group   int
	lastGet *get // nil unless the last request has one
}

const severalGroups = -1

var errBehindFailure = errors.New("an earlier command of its pipeline was not")

// groupOf returns the one group that a request goes to, or severalGroups.
func (c *conn) groupOf(r *request) int {
	if len(r.hashSlots) > 1 {
		return severalGroups
	}
	group, _ := c.server.cfg.Fleet.GroupOf(r.hashSlots[0])
	return group
}

// joinSequence is called before a request takes its room. One that waits behind another group's would keep its own group's room through
// that one's outage. So all such requests may have only queuedWork, and beyond that the reader waits for the earlier jobs.
func (c *conn) joinSequence(r *request) {
	q := &c.sequence
	if q.unordered {
		return
	}
	r.ordered, r.arrived = true, c.in.arrived
	group, last := c.groupOf(r), c.jobs.lastInSequence()
	if last == nil || group == q.group && group != severalGroups {
		q.group = group
		return
	}
	if c.server.shares.queued.TryAcquire(r.cost()) {
		q.group, r.queued = severalGroups, true
		return
	}
	c.holdUpReader(func() { <-last.ended })
	q.group = group
}

// leaveSequence makes a connection unordered once its jobs have ended. Those count on the sequence to keep
// later commands out: a split read, for one, lets go of each hash slot and then reads it again.
func (c *conn) leaveSequence() {
	if !c.sequence.unordered && (!c.jobs.isEmpty() || c.jobs.lastInSequence() != nil) {
		c.holdUpReader(func() { c.jobs.awaitAll(c.whole) })
	}
	c.sequence.unordered = true
}

func (c *conn) leaveQueue(r *request) {
	if r.queued {
		r.queued = false
		c.server.shares.queued.Release(r.cost())
	}
}

// takeTurn is called for each of a job's requests before it is sent. The job before, if it had one, has ended unless the request is linked to it.
func (c *conn) takeTurn(r *request, before *job, beforeHasEnded bool) {
	c.leaveQueue(r)
	c.makeUpForWait(r)
	if !r.ordered {
		return
	}
	deadline, has := r.ctx.Deadline()
	left := time.Until(deadline)
	switch {
	case c.isBehindFailure(r):
		r.perform = func(context.Context) []byte { return c.conclude(nil, errBehindFailure) }
	case before == nil || !has || r.heldBack || left > c.server.cfg.Timeout/2:
	case !beforeHasEnded || !before.timedOut:
		c.renew(r, deadline)
	case r.writes && left < c.server.moment()/2:
		r.done() // a write that was sent with so little left would have no known outcome
	}
}

// isBehindFailure reports whether a write came before its program can have seen an error that one Redis never gives.
func (c *conn) isBehindFailure(r *request) bool { return r.writes && c.failedSince(r.arrived) }

func (c *conn) failedSince(arrived time.Time) bool {
	failedAt := c.sequence.failedAt.Load()
	return failedAt != nil && !arrived.After(*failedAt)
}

// renew gives a whole timeout to a request that has spent its own behind jobs which were answered. It is still overdue as before.
func (c *conn) renew(r *request, deadline time.Time) {
	parent := c.wanted
	if r.writes {
		parent = c.owed
	}
	if r.due.IsZero() {
		r.due = deadline
	}
	r.done()
	r.ctx, r.done = context.WithTimeout(parent, c.server.cfg.Timeout)
}

// noteFailure keeps the writes that the connection has received from being applied without a command before them.
func (c *conn) noteFailure(err error) {
	if err != errBehindFailure {
		c.sequence.failedAt.Store(new(time.Now()))
	}
}

func (js *jobs) lastInSequence() *job {
	js.mu.Lock()
	defer js.mu.Unlock()
	return js.last
}
