package frontend

import (
	"cmp"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A group has a fixed number of places for fences, and for each family of consumers. A user with prefixes must leave some for its neighbours.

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

// A place is that of one consumer.
type place struct {
	family session.Flags
	name   string
}

func placeOf(op *session.Op) place { return place{op.Flags & session.Selective, string(op.Key)} }

// claimPlace makes a subscription count from now on, though the store has yet to apply it.
// Once every place of its family is claimed, the store will refuse it.
func (b *burst) claimPlace(op *session.Op) {
	if op.Kind != session.Subscribe {
		return
	}
	wanted, claimed, rivals := placeOf(op), b.conn.service.visit().claimed, 0
	for p := range claimed {
		if p.family == wanted.family && p != wanted {
			rivals++
		}
	}
	if rivals < session.MaxConsumers {
		b.places = append(b.places, wanted)
		claimed[wanted]++
	}
}

func (b *burst) releasePlaces() {
	for _, p := range b.places {
		claimed := b.conn.service.visit().claimed
		claimed[p]--
		if claimed[p] == 0 {
			delete(claimed, p)
		}
	}
	b.places = nil
}

// judgeConsumer keeps the last places for consumers from a user with prefixes that has most of them.
// earlier has those that the same transaction takes.
func (c *Conn) judgeConsumer(op *session.Op, earlier map[place]int) resp.Failure {
	if op.Kind != session.Subscribe || !c.user.Limited() || !c.service.users.HasWriterBeside(c.user) {
		return ""
	}
	wanted, taken := placeOf(op), map[string]bool{}
	for _, name := range c.service.cfg.Backend.Sessions().Consumers(op.Flags) {
		taken[string(name)] = true
	}
	for _, claimed := range [...]map[place]int{c.service.visit().claimed, earlier} {
		for p := range claimed {
			if p.family == wanted.family {
				taken[p.name] = true
			}
		}
	}
	own := 0
	for name := range taken {
		if c.user.Reaches([]byte(name)) {
			own++
		}
	}
	if taken[wanted.name] || int64(len(taken)) < lessReserve(session.MaxConsumers) || 2*own <= len(taken) {
		return ""
	}
	return tooManyConsumers
}

// judgePlace is for a write that may take one of a fixed number of places.
func (c *Conn) judgePlace(op *session.Op) resp.Failure {
	return cmp.Or(c.judgeFence(op), c.judgeConsumer(op, nil))
}

func (c *Conn) judgePlaces(t *transaction) resp.Failure {
	earlier := map[place]int{}
	for _, q := range t.queue {
		if q.call == nil {
			continue
		}
		op := &q.call.Op
		if refusal := cmp.Or(c.judgeFence(op), c.judgeConsumer(op, earlier)); refusal != "" {
			return refusal
		} else if op.Kind == session.Subscribe {
			earlier[placeOf(op)]++
		}
	}
	return ""
}
