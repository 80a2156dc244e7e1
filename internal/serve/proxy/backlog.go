package proxy

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// Commands that have waited behind one that timed out have little time left, or none. If each got a timeout of its
// own, a library would give up on its pipeline and send it again. If none did, one group's outage would fail the
// commands of all. So only those get one whose groups are seen to answer.

// probeTime is how long a group has to show that it answers. It is halved
// for each that does not, so that they delay a backlog by less than twice this.
const probeTime = 500 * time.Millisecond

// A backlog is what has been learned for the input that has waited behind a command.
type backlog struct {
	mu           sync.Mutex
	answers      map[int]bool // by group
	failedProbes int          // only the reader uses it
}

func (b *backlog) reset() {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.answers, b.failedProbes = nil, 0
}

func (b *backlog) note(group int, answers bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.answers == nil {
		b.answers = map[int]bool{}
	}
	b.answers[group] = answers
}

func (b *backlog) hasFailed(group int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	answers, known := b.answers[group]
	return known && !answers
}

// moment is a time that is negligible beside the timeout.
func (s *Server) moment() time.Duration { return s.cfg.Timeout / stretchesPerTimeout }

// deadlineFrom is for a command that has one. A long pipeline may take any time while it is
// being served. Once a command has timed out, the time of those behind it counts from their arrival.
func (c *conn) deadlineFrom(began time.Time) time.Time {
	if !c.timedOut.Load() {
		return began.Add(c.server.cfg.Timeout)
	}
	deadline := c.readAt.Add(c.server.cfg.Timeout)
	if time.Until(deadline) < c.server.moment()/2 {
		return c.readAt // a write that was sent with so little left would have no known outcome
	}
	return deadline
}

// allotTime returns a request's deadline. One whose groups answer does not pay for its wait.
func (c *conn) allotTime(r *request) time.Time {
	waited := c.pipeline.writes && c.timedOut.Load() && time.Since(c.readAt) > c.server.moment()
	if waited && !slices.ContainsFunc(r.routes, c.isSilent) {
		return time.Now().Add(c.server.cfg.Timeout)
	}
	if waited && r.writes {
		c.holdBack(r)
	}
	return c.deadlineFrom(r.began)
}

// holdBack has a write sent only once its groups answer, and then with a whole timeout. If the rest of
// its time ran out at a group that is just coming back, its outcome would be unknown, and the connection lost.
func (c *conn) holdBack(r *request) {
	perform := r.perform
	r.heldBack = true
	r.perform = func(ctx context.Context) []byte {
		silent := slices.ContainsFunc(r.routes, func(key []byte) bool {
			_, err := c.probe(ctx, key)
			return err != nil
		})
		if !c.maySend() {
			return nil
		}
		if !silent {
			r.done()
			for _, hashSlot := range r.hashSlots {
				group, _ := c.server.cfg.Fleet.GroupOf(hashSlot)
				c.backlog.note(group, true)
			}
			r.ctx, r.done = context.WithTimeout(c.owed, c.server.cfg.Timeout)
		}
		ctx, done := c.callContext(r)
		defer done()
		return perform(ctx)
	}
}

func (c *conn) probe(ctx context.Context, key []byte) ([]byte, error) {
	return c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.Read(ctx, [][]byte{[]byte("EXISTS"), key}) })
}

// isSilent reports whether a key's group has failed to answer. If that is not known, it tries a read.
func (c *conn) isSilent(key []byte) bool {
	b, fleet := &c.backlog, c.server.cfg.Fleet
	group, _ := fleet.GroupOf(keyspace.HashSlot(key))
	b.mu.Lock()
	answers, known := b.answers[group]
	b.mu.Unlock()
	if known {
		return !answers
	}
	ctx, cancel := context.WithTimeout(c.whole, probeTime>>b.failedProbes)
	defer cancel()
	var reply []byte
	var err error
	c.holdUpReader(func() { reply, err = c.probe(ctx, key) })
	if err != nil {
		b.failedProbes++
	} else if isError(reply) {
		return true // a key may be refused without a majority, so this says nothing of the group
	}
	b.note(group, err == nil)
	return err != nil
}

// noteUnanswered is called for a request that the fleet has had for some time, in vain.
func (c *conn) noteUnanswered(r *request) {
	b := &c.backlog
	if len(r.hashSlots) == 1 {
		group, _ := c.server.cfg.Fleet.GroupOf(r.hashSlots[0])
		b.note(group, false)
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	maps.DeleteFunc(b.answers, func(_ int, answers bool) bool { return answers }) // any may have been the cause
}
