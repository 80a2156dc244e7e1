package client

import (
	"time"

	"example.com/muster/internal/config/tlswear"
)

// renewIfWorn replaces the group's connection once its TLS keys have carried enough, as a detour replaces a splice:
// the calls in flight get their replies on the old one. A spliced one never lives so long. g.mu must be held.
func (g *group) renewIfWorn(now time.Duration) {
	c := g.conn
	if !g.connected() || c.socket.bytes.Load() < tlswear.Limit || g.client.options.TLS == nil || c.follower != "" || now < c.renewAt {
		return
	}
	timeout := g.client.dialTimeout()
	c.renewAt = now + 2*timeout // if this attempt fails
	g.client.workers.Go(func() {
		if next := g.prepare(c.ctx, c.addr, "", timeout); next != nil {
			g.replace(c, next)
		}
	})
}
