package coalesce

import (
	"net"
	"time"
)

const (
	// attendantPatience is the most that an Attendant which does not come delays the connection's other users.
	attendantPatience = 2 * time.Millisecond
	// lookEvery is the least time between two looks for input by [Poller.Look].
	lookEvery = 200 * time.Microsecond
)

// An offer is input that nobody had read when it was made. It is void once its reader's offeredUntil has changed.
type offer struct {
	reader *reader
	until  time.Duration
}

// Attend gives a connection an Attendant, or none if that is nil. It does nothing until the connection is being served.
// A quiet process reads input at once unless the connection is busy, since the Attendant may be asleep or have other work.
func Attend(nc net.Conn, a *Attendant, busy bool) {
	c, adopted := nc.(*conn)
	if !adopted {
		return
	}
	if r := c.reader.Load(); r != nil && (r.attendant.Load() != a || r.busy.Load() != busy) {
		r.attendant.Store(a)
		r.busy.Store(busy)
	}
}

// Look offers Attendants the input that has come since the last turn, so that they need not wait for the end of a pause.
func (p *Poller) Look() {
	if !p.pausing.Load() {
		return
	}
	now := clock()
	if now-time.Duration(p.lookedAt.Load()) < lookEvery {
		return
	}
	locked := p.mu.TryLock()
	if !locked {
		return
	}
	defer p.mu.Unlock()
	if p.pausing.Load() { // so another turn will follow: see arm
		p.look(now)
	}
}

// offer leaves a reader's input to its Attendant, or to the Poller's next turn. p.mu must be held.
func (p *Poller) offer(r *reader, now time.Duration) {
	if r.offeredUntil.Load() != 0 {
		return
	}
	a, until := r.attendant.Load(), now
	attended := a != nil && (p.pausing.Load() || r.busy.Load())
	if attended {
		until += attendantPatience
	}
	r.offeredUntil.Store(int64(until))
	p.offers = append(p.offers, offer{r, until})
	if attended {
		a.offer(r)
	}
}

// takeBack has the input read whose offers have run out, and returns when the next does. p.mu must be held.
func (p *Poller) takeBack(now time.Duration) (next time.Duration) {
	next, kept := never, p.offers[:0]
	for _, o := range p.offers {
		switch r := o.reader; {
		case r.offeredUntil.Load() != int64(o.until):
		case o.until > now:
			next, kept = min(next, o.until), append(kept, o)
		default:
			r.offeredUntil.Store(0)
			p.schedule(r)
		}
	}
	clear(p.offers[len(kept):])
	p.offers = kept
	return next
}

func (r *reader) accept(a *Attendant) {
	if r.offeredUntil.Swap(0) != 0 {
		r.readOrWake(a, attendedRead)
	}
}
