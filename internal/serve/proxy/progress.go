package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

// A connection that waits its turn behind departed ones gets no reply meanwhile, though nothing has failed. That is no stall
// while the fleet answers those. See hasWaited, and journal/bugs/a-loaders-writes-were-refused-unseen.md.

// progress tells whether the queue of departures is moving in front of a connection.
type progress struct {
	// movedAt is the time of the last answer to it since it departed, or to one for which it has finished waiting.
	movedAt atomic.Pointer[time.Time]

	mu    sync.Mutex
	waits map[*departedWait]struct{}
}

// A departedWait is one command's wait for a departed connection.
type departedWait struct {
	other  *conn
	isNext func() bool // as in precedence
}

func (w *departedWait) holdsUpReplies() bool { return w.isNext == nil || w.isNext() }

// noteAnswer is called for each of the fleet's answers.
func (c *conn) noteAnswer() {
	c.answered.Add(1)
	if c.hasDeparted() {
		c.departure.progress.movedAt.Store(new(time.Now()))
	}
}

func (p *progress) beginWait(w *departedWait) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.waits == nil {
		p.waits = map[*departedWait]struct{}{}
	}
	p.waits[w] = struct{}{}
}

func (p *progress) endWait(w *departedWait) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.waits, w)
	own, others := p.movedAt.Load(), w.other.departure.progress.movedAt.Load()
	if others != nil && (own == nil || others.After(*own)) && w.holdsUpReplies() {
		p.movedAt.CompareAndSwap(own, others)
	}
}

// isMoving reports whether the fleet has answered, within shortestPatience, a connection that holds up this one's
// next reply, directly or through others. Each wait is for an earlier departure, so the locks are taken in one order.
func (p *progress) isMoving(seen map[*conn]bool) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if at := p.movedAt.Load(); at != nil && time.Since(*at) < shortestPatience {
		return true
	}
	for w := range p.waits {
		if !seen[w.other] && w.holdsUpReplies() {
			seen[w.other] = true
			if w.other.departure.progress.isMoving(seen) {
				return true
			}
		}
	}
	return false
}
