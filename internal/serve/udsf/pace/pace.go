// Package pace keeps a gateway's writes from outrunning the feed of changes, whose events a group drops when its buffer is full.
//
// The feed takes some seven rounds for a page of 256 KiB, and any number of writes can share one round. So where
// rounds are slow, as on a busy machine, it falls behind for good unless the writes wait for it.
// They do not wait for a feed that a dead group or a slow callback holds up, or one subscriber could stop a whole storage.
package pace

import (
	"context"
	"sync"
	"time"
)

const (
	// Window is how much a process writes to a group ahead of its feed, and also how much may wait.
	// A group's default buffer so has room for four gateways at the worst.
	Window = 4 << 20
	// The writes are remembered by the chunk. An event takes about overhead bytes beside its value.
	chunk, overhead = 64 << 10, 256
	// A waiting write counts as at least leastWaiting bytes, so that small ones leave the gateway room for other requests.
	leastWaiting = Window / 256
	// Writes wait for patience after a page whose subscriptions were found within quickLookup.
	quickLookup, patience = 500 * time.Millisecond, time.Second
	// Sending a page takes a few rounds too. Callbacks count as slow if it takes promptSend more
	// than sendPerLookup times the lookup, in the mean of about the last meanOf pages.
	promptSend, sendPerLookup, meanOf = 50 * time.Millisecond, 5, 16
)

// A Pace is one process's account of one group's feed. The zero value is ready.
type Pace struct {
	mu sync.Mutex
	// chunks has the date of the last write of each chunk in the window. The oldest is at next.
	chunks       [Window / chunk]time.Time
	next, filled int
	handled      time.Time     // the latest date of any page
	until        time.Time     // the end of the patience
	excess       time.Duration // the mean time of sending that slow rounds do not explain
	waiting      int           // bytes
	turned       chan struct{}
}

// Wrote notes a write that has made an event, with the date that it carries.
func (p *Pace) Wrote(date time.Time, bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.filled += bytes + overhead; p.filled >= chunk; p.filled -= chunk {
		p.chunks[p.next], p.next = date.Truncate(time.Millisecond), (p.next+1)%len(p.chunks)
	}
}

// Handled notes a page of events, which has brought the feed up to a date, or zero if that is not known.
// It took so long to look its subscriptions up, and to send its notices.
func (p *Pace) Handled(date time.Time, lookup, send time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if date.After(p.handled) { // a gateway with a slow clock must not hold the others up
		p.handled = date
	}
	if lookup < quickLookup {
		p.excess += (send - sendPerLookup*lookup - p.excess) / meanOf
	}
	if p.excess > promptSend {
		p.until = time.Time{}
	} else if lookup < quickLookup {
		p.until = time.Now().Add(patience)
	}
	if p.turned != nil {
		close(p.turned)
		p.turned = nil
	}
}

// Wait returns once a write may go ahead. It returns false if too much is waiting, or the context ends first.
func (p *Pace) Wait(ctx context.Context, bytes int) bool {
	bytes = max(bytes, leastWaiting)
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.chunks[p.next].After(p.handled) && time.Now().Before(p.until) {
		if p.waiting+bytes > Window || ctx.Err() != nil {
			return false
		}
		if p.turned == nil {
			p.turned = make(chan struct{})
		}
		turned, left := p.turned, time.Until(p.until)
		p.waiting += bytes
		p.mu.Unlock()
		select {
		case <-turned:
		case <-time.After(left):
		case <-ctx.Done():
		}
		p.mu.Lock()
		p.waiting -= bytes
	}
	return true
}
