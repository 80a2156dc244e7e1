package client

import (
	"time"

	"example.com/muster/internal/config/priority"
	"example.com/muster/internal/store/keyspace"
)

// A create first reserves its aliases, mostly in other groups. Whether there is room for a new session is for the session's own
// group to say. If every group that has one of its aliases said so too, one overloaded group would fail the creates of all.
//
// So while the session's group has room, its reservations count as work that has begun, and have PriorityExisting where that
// matters. In a storm of new sessions it has none, so they stay PriorityNew. See journal/past-capacity.md.

// A preparation is a call's part in this. Its zero value is that of a call that prepares no write.
type preparation struct {
	prepares bool
	hashSlot int32 // of the session
}

// prepare marks a call as one that comes before a write to the session with this key.
func (c *call) prepare(key string) *call {
	c.preparation = preparation{true, int32(keyspace.HashSlot([]byte(key)))}
	return c
}

// shedsLately reports whether the group has lately refused a call for lack of room. It needs no mutex.
func (g *group) shedsLately(now time.Duration) bool {
	at := time.Duration(g.shedAt.Load())
	return at != 0 && now-at <= liftAfter
}

// promote is for a call that is about to be queued. It claims nothing from a group that keeps up, since a claim is one more command.
func (g *group) promote(c *call) {
	if c.preparation.prepares && c.terms.claimed == priority.Auto && g.shedsLately(c.began) &&
		!g.client.fleet.owners[c.preparation.hashSlot].Load().shedsLately(c.began) {
		c.terms.claimed, c.terms.class = PriorityExisting, PriorityExisting
	}
}
