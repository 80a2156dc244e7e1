package driver

import (
	"sync/atomic"
	"time"

	"example.com/muster/internal/bench"
)

const (
	// suspectAfter is how long a leader may go without serving a request before we look for another.
	// Looking costs little, and we leave only for a voter that does serve.
	suspectAfter = 50 * time.Millisecond
	// redialAfter spaces the attempts to connect to one address.
	redialAfter = 10 * time.Millisecond
)

// client keeps some connections to a group's leader. A tick's requests go to as few of them as
// the pipeline's depth allows, and the next tick's to the next.
type client struct {
	config bench.ClientConfig
	route  *route
	links  []*link
	turn   int

	served  atomic.Bool // the leader has decided a request since the last tick
	waiting time.Time   // since when we have wanted that in vain; zero if we do not
}

func (c *client) Room() bool {
	for range c.links {
		if l := c.links[c.turn]; l != nil && l.room() {
			return true
		}
		c.turn = (c.turn + 1) % len(c.links)
	}
	return false
}

func (c *client) Send(r *bench.Request) { c.links[c.turn].send(r) }

func (c *client) Flush() {
	now, leader := time.Now(), c.route.addr()
	wanted, broken := false, false
	for i, l := range c.links {
		switch {
		case l == nil:
			c.links[i] = newLink(c, leader, now)
		case l.ended():
			l.abandonRequests()
			broken = broken || l.addr == leader
			if l.addr != leader || now.Sub(l.born) > redialAfter {
				c.links[i] = newLink(c, leader, now)
			}
		case l.addr != leader || l.silence(now) > c.config.Deadline:
			l.close()
		default:
			wanted = wanted || len(l.tickets) > 0 || !l.up
			l.flush()
		}
	}
	c.turn = (c.turn + 1) % len(c.links)

	if c.served.Swap(false) {
		c.waiting = time.Time{}
	}
	if wanted && c.waiting.IsZero() {
		c.waiting = now
	}
	if broken || wanted && now.Sub(c.waiting) > suspectAfter {
		c.route.doubt(now)
	}
}

func (c *client) Close() {
	for _, l := range c.links {
		if l != nil {
			l.close()
			<-l.done
		}
	}
}
