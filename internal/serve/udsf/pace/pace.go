// Package pace keeps a gateway's writes from outrunning the feed of changes, whose events a group drops when its buffer is full.
//
// The feed takes some seven rounds for a page of 256 KiB, and any number of writes can share one round. So where
// rounds are slow, as on a busy machine, it falls behind for good unless the writes wait for it.
// They do not wait for a feed that a dead group or a slow callback holds up, or one subscriber could stop a whole storage.
package pace

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// Window is how much a process writes to a group ahead of its feeds, counting the writes that are under way.
	Window = 4 << 20
	// ceiling bounds what several feeds have together. Writes under way are dated before a page that ends
	// meanwhile, and may seem handled, so at the worst a process is twice as far ahead.
	ceiling = Window * 3 / 2
	// The writes are remembered by the chunk. An event takes about overhead bytes beside its value.
	chunk, overhead = 64 << 10, 256
	// So many bytes may wait for a group. A write counts as at least leastWaiting, so that small ones leave the gateway room for other requests.
	maxWaiting   = 4 * Window
	leastWaiting = maxWaiting / 256
	// Writes wait for patience after a page, if the subscriptions of about the last fewOf pages were found within quickLookup.
	quickLookup, fewOf, patience = 500 * time.Millisecond, 4, time.Second
	// Where the group's own writes are slow, it is the load that slows a page. So patience and quickLookup
	// grow by the time of so many writes, up to maxSlack.
	writesPerPage, maxSlack = 7, 2 * time.Second
	// Sending a page takes a few rounds too. Callbacks count as slow if it takes promptSend more
	// than sendPerLookup times the lookup, in the mean of about the last meanOf pages.
	promptSend, sendPerLookup, meanOf = 50 * time.Millisecond, 5, 16
)

// A Group is one process's account of the feeds that share a group's buffer. The zero value is ready.
type Group struct {
	mu      sync.Mutex // also guards each Pace
	paces   map[string]*Pace
	queue   []*waiter     // the oldest first
	writing time.Duration // the mean time that a write takes
	waiting int           // bytes
}

func (g *Group) slack() time.Duration { return min(writesPerPage*g.writing, maxSlack) }

// Of returns the pace of a storage's feed.
func (g *Group) Of(storage string) *Pace {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.paces == nil {
		g.paces = map[string]*Pace{}
	}
	if g.paces[storage] == nil {
		g.paces[storage] = &Pace{group: g}
	}
	return g.paces[storage]
}

// A Pace is one process's account of one feed in one group.
type Pace struct {
	group *Group
	// chunks has the date of the last write of each chunk in the window. The oldest is at next.
	chunks       [Window / chunk]time.Time
	next, filled int
	underWay     int           // bytes that have been let through, and are not done
	usual        int           // the mean size of the last few writes
	used         time.Time     // when a write was last let through, or done
	handled      time.Time     // the latest date of any page
	quick        time.Time     // when the patience began, or zero
	lookup       time.Duration // the mean time of a lookup
	excess       time.Duration // the mean time of sending that slow rounds do not explain
}

type waiter struct {
	pace     *Pace
	bytes    int // its part of the window
	held     int // its part of Group.waiting
	admitted chan struct{}
}

// Usual is a guess at the size of a write that changes only part of a record.
func (p *Pace) Usual() int {
	p.group.mu.Lock()
	defer p.group.mu.Unlock()
	return p.usual
}

// Wrote notes a write that has made an event, with the date that it carries.
func (p *Pace) Wrote(date time.Time, bytes int) {
	p.group.mu.Lock()
	defer p.group.mu.Unlock()
	p.group.writing += (max(time.Since(date), 0) - p.group.writing) / meanOf
	p.usual, p.used = p.usual+(bytes-p.usual)/fewOf, time.Now()
	for p.filled += bytes + overhead; p.filled >= chunk; p.filled -= chunk {
		p.chunks[p.next], p.next = date.Truncate(time.Millisecond), (p.next+1)%len(p.chunks)
	}
}

// Handled notes a page of events, which has brought the feed up to a date, or zero if that is not known.
// It took so long to look its subscriptions up, and to send its notices.
func (p *Pace) Handled(date time.Time, lookup, send time.Duration) {
	p.group.mu.Lock()
	defer p.group.mu.Unlock()
	if date.After(p.handled) { // a gateway with a slow clock must not hold the others up
		p.handled = date
	}
	p.lookup += (lookup - p.lookup) / fewOf
	if lookup < quickLookup {
		p.excess += (send - sendPerLookup*lookup - p.excess) / meanOf
	}
	p.quick = time.Time{}
	if !p.isHeldUp() {
		p.quick = time.Now()
	}
	p.group.admit()
}

// until returns the end of the patience.
func (p *Pace) until() time.Time { return p.quick.Add(patience + p.group.slack()) }

// isHeldUp reports whether the last pages have waited for another group, or a slow callback.
func (p *Pace) isHeldUp() bool {
	return p.lookup >= quickLookup+p.group.slack() || p.excess > promptSend
}

// Expect says that a write is coming, and that the feed is open. A feed with nothing to do has no pages to show
// that it is quick, so after a pause in the writes it is taken to have caught up.
func (p *Pace) Expect() {
	p.group.mu.Lock()
	defer p.group.mu.Unlock()
	if now := time.Now(); now.After(p.until()) && now.Sub(p.used) > patience && !p.isHeldUp() {
		p.handled, p.quick = p.used, now
	}
}

// ahead returns by how many bytes the writes are ahead of the feed, or zero if they do not wait for it.
func (p *Pace) ahead(now time.Time) int {
	if !now.Before(p.until()) {
		return 0
	}
	n := 0
	for n < len(p.chunks) && p.chunks[(p.next+len(p.chunks)-1-n)%len(p.chunks)].After(p.handled) {
		n++
	}
	return n*chunk + p.underWay
}

// load returns by how much the writes are ahead of all feeds, and of how many.
func (g *Group) load(now time.Time) (total, sharers int) {
	for _, p := range g.paces {
		if bytes := p.ahead(now); bytes > 0 {
			total, sharers = total+bytes, sharers+1
		}
	}
	return total, sharers
}

// admit lets waiting writes through, in order, while there is room. One busy storage may have the whole window.
// Up to the ceiling, those with less than their share go ahead too, so that they need not wait for its feed.
func (g *Group) admit() {
	if len(g.queue) == 0 {
		return
	}
	now := time.Now()
	total, sharers := g.load(now)
	g.queue = slices.DeleteFunc(g.queue, func(w *waiter) bool {
		p := w.pace
		own := p.ahead(now)
		if now.Before(p.until()) && (total >= ceiling || total >= Window && own >= Window/sharers) {
			if own == 0 { // it has no page to show that it is quick
				p.quick = now
			}
			return false
		}
		g.waiting -= w.held
		p.underWay, p.used = p.underWay+w.bytes, now
		total, sharers = g.load(now)
		close(w.admitted)
		return true
	})
}

// Wait returns once a write may go ahead, and the caller then owes a call of Done.
// It returns false if too much is waiting, or the context ends first.
// The size of its event, which may be a guess, counts toward the window. Only its body takes memory while it waits.
func (p *Pace) Wait(ctx context.Context, bytes, body int) bool {
	g := p.group
	g.mu.Lock()
	defer g.mu.Unlock()
	w := &waiter{p, bytes, max(body, leastWaiting), make(chan struct{})}
	g.queue = append(g.queue, w)
	g.waiting += w.held
	for g.admit(); slices.Contains(g.queue, w); {
		if g.waiting > maxWaiting || ctx.Err() != nil {
			g.queue = slices.DeleteFunc(g.queue, func(other *waiter) bool { return other == w })
			g.waiting -= w.held
			return false
		}
		left := time.Until(p.until())
		g.mu.Unlock()
		select {
		case <-w.admitted:
			g.mu.Lock()
			return true
		case <-time.After(left):
		case <-ctx.Done():
		}
		g.mu.Lock()
		g.admit()
	}
	return true
}

// Done ends a write that Wait has let through. If it has made an event, call Wrote first.
func (p *Pace) Done(bytes int) {
	p.group.mu.Lock()
	defer p.group.mu.Unlock()
	p.underWay, p.used = p.underWay-bytes, time.Now()
	p.group.admit()
}
