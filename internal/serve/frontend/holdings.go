package frontend

import (
	"bytes"
	"cmp"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// The end of a group's store is kept from a user whose prefixes cover most of what is in it, so that its neighbours
// can still write when it has taken all that it may. The store does not know who wrote what, so that is estimated.
const (
	// reserveShare is the part of the store that is kept.
	reserveShare = 16
	// A sample takes about half a millisecond, and is taken only while the store is nearly full.
	sampleSize, sampleEvery = 4096, time.Second
)

// A holding is what was last estimated of one user.
type holding struct {
	most  bool
	until time.Duration
}

// storeLimit returns the size of store at which c's writes that grow it get OOM.
func (c *Conn) storeLimit(used int64) int64 {
	limit := c.service.maxBytes()
	if lower := limit - limit/reserveShare; used >= lower && c.user.Limited() && c.holdsMost() {
		return lower
	}
	return limit
}

func (c *Conn) holdsMost() bool {
	s, h := c.service.visit(), &c.account.home.holding
	now := c.service.clock
	if now < h.until {
		return h.most
	}
	lead := 0
	if s.users.HasWriterBeside(c.user) {
		for key, bytes := range s.cfg.Backend.Sessions().Sample(sampleSize, int(s.turn)) {
			if !c.user.Reaches(key) {
				bytes = -bytes
			}
			lead += bytes
		}
	}
	*h = holding{most: lead > 0, until: now + sampleEvery}
	return h.most
}

const tooManyFences = resp.Failure("ERR this user has its share of the group's fences: " +
	"send OWNER.UNFENCE for owners that are gone for good, and give new fences a TTL")

// judgeFence refuses a user with prefixes a new fence once it has as many as there are places left for its neighbours.
func (c *Conn) judgeFence(op *session.Op) resp.Failure {
	if op.Kind != session.FenceOwner || !c.user.Limited() {
		return ""
	}
	store := c.service.cfg.Backend.Sessions()
	if store.Fences() < session.MaxFencedOwners/2 || !c.service.users.HasWriterBeside(c.user) || !store.AddsFence(op) {
		return ""
	}
	if all, own := store.FencesThatHold(c.user.Reaches); own == 0 || own < session.MaxFencedOwners-all {
		return ""
	}
	return tooManyFences
}

const tooManyConsumers = resp.Failure("ERR this user has its share of the group's consumers: unsubscribe one that is gone")

// judgeConsumer keeps the last places for consumers from a user with prefixes that has most of them.
func (c *Conn) judgeConsumer(op *session.Op) resp.Failure {
	if op.Kind != session.Subscribe || !c.user.Limited() || !c.service.users.HasWriterBeside(c.user) {
		return ""
	}
	names, own := c.service.cfg.Backend.Sessions().Consumers(op.Flags), 0
	for _, name := range names {
		if bytes.Equal(name, op.Key) {
			return ""
		} else if c.user.Reaches(name) {
			own++
		}
	}
	if len(names) < session.MaxConsumers-session.MaxConsumers/reserveShare || 2*own <= len(names) {
		return ""
	}
	return tooManyConsumers
}

// judgePlace is for a write that may take one of a fixed number of places.
func (c *Conn) judgePlace(op *session.Op) resp.Failure {
	return cmp.Or(c.judgeFence(op), c.judgeConsumer(op))
}

func (c *Conn) judgePlaces(t *transaction) (refusal resp.Failure) {
	for _, q := range t.queue {
		if q.call != nil && refusal == "" {
			refusal = c.judgePlace(&q.call.Op)
		}
	}
	return refusal
}
