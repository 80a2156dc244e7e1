package proxy

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// The handovers of an OWNER.FENCE go at the pace of their consumers, and any command may be one that a consumer must finish first.
// To wait for those handovers would close a circle, which only the loss of events can open. So one rule qualifies departures.go:
//
//	While a take-over that has shut its owner out is held up by its consumers, the writes that go everywhere step aside.
//	They keep their order among themselves, and no other command waits for them.
//
// That replaces no confirmed write, since none of them changes a session that has left the owner, or any value.
// See journal/bugs/a-hang-up-in-a-take-over-stopped-the-proxy.md.

// consumersGrace is how long others still wait after a take-over's first pause, so that a short one is not overtaken.
const consumersGrace = time.Second

// pace is for one take-over, which calls stepped after each step once its owner is shut out.
func (c *conn) pace() (stepped func(paused bool), ended func()) {
	paced := new(atomic.Bool)
	c.departure.paced.Store(paced)
	beginGrace := sync.OnceFunc(func() { time.AfterFunc(consumersGrace, func() { paced.Store(true) }) })
	stepped = func(paused bool) {
		if paused {
			beginGrace()
		}
	}
	return stepped, func() { c.departure.paced.Store(nil) }
}

// stepAside reports whether such a take-over is ahead of a command.
func (q *departures) stepAside(p precedence) bool {
	return slices.ContainsFunc(q.present(), func(c *conn) bool {
		paced := c.departure.paced.Load()
		return paced != nil && paced.Load() && c.departure.ticket.Load() <= p.upTo
	})
}
