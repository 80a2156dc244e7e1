package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The rule of order.go also holds for each hash slot. A connection that has been refused one, because that was moving or
// was another group's, is never served it: the voter cannot tell a client that has resent the refused command from
// one that is still writing its pipeline.
//
// If the hash slot comes here, such a connection is closed if it is idle, so that a pool finds it closed. A busy one is good
// until it asks for the hash slot. From then on it is refused everything, and it ends once all its input is answered.
// A pipeline is better refused than cut: go-redis would send its redirected commands one way and its unanswered ones another.

// pipelinePause is for how long after a redirect a connection counts as busy.
const pipelinePause = time.Second

// It is no redirect, since redis-py fails on one to the voter that it has asked.
const hasArrived = resp.Failure("TRYAGAIN a hash slot for which this connection was redirected has since come here: resend on a new connection")

// hashSlotSet is empty while it is nil, as it is for most connections.
type hashSlotSet []uint64

func (s hashSlotSet) has(hashSlot int) bool {
	return s != nil && hashSlot != resp.NoHashSlot && s[hashSlot/64]&(1<<(hashSlot%64)) != 0
}

func (s *hashSlotSet) add(hashSlot int) {
	if *s == nil {
		*s = make(hashSlotSet, keyspace.HashSlots/64)
	}
	(*s)[hashSlot/64] |= 1 << (hashSlot % 64)
}

func setOf(has func(hashSlot int) bool) hashSlotSet {
	s := make(hashSlotSet, keyspace.HashSlots/64)
	for hashSlot := range keyspace.HashSlots {
		if has(hashSlot) {
			s.add(hashSlot)
		}
	}
	return s
}

func (s hashSlotSet) meets(other hashSlotSet) bool {
	for i, bits := range other {
		if s[i]&bits != 0 {
			return true
		}
	}
	return false
}

// noteRedirect takes a command that has been refused for its hash slot, and that the client may resend.
func (c *Conn) noteRedirect(hashSlot int, writes bool) {
	if o := &c.order; !o.unordered {
		o.busyUntil = c.service.cfg.Backend.Now() + pipelinePause
		o.redirected.add(hashSlot)
		o.writeWasMoved = o.writeWasMoved || writes
	}
}

// mustRedirect reports whether a command that is being read must not go to the voter.
func (c *Conn) mustRedirect(hashSlot int) bool {
	s, o := c.service, &c.order
	isElsewhere := s.isElsewhere(hashSlot) // asked once, since gossip may bring a new map at any moment
	if !o.spent && !isElsewhere && o.redirected.has(hashSlot) && !s.isFrozen(hashSlot) {
		o.spent, s.spent = true, append(s.spent, c)
	}
	return o.spent || isElsewhere
}

// mayServe is false for a hash slot that is frozen here. The group refuses its commands, and their replies wait (moving.go).
func (s *Service) mayServe(hashSlot int) bool {
	return !s.isElsewhere(hashSlot) && !s.isFrozen(hashSlot)
}

func (s *Service) isFrozen(hashSlot int) bool {
	ownership := s.ownership()
	return ownership != nil && ownership.IsFrozen(hashSlot)
}

// placement is all that decides which hash slots a voter may serve.
type placement struct {
	version   uint64 // of the routing map
	ownership *keyspace.Ownership
}

func (s *Service) placement() placement {
	return placement{s.cfg.Routes().Version, s.ownership()}
}

func (c *Conn) isIdle() bool {
	return len(c.bursts) == 0 && c.transaction == nil && c.wire.Unread() == 0
}

// endRedirected closes the idle connections that are spent, or were refused a hash slot which has just arrived.
func (s *Service) endRedirected() {
	s.spent = slices.DeleteFunc(s.spent, func(c *Conn) bool {
		if !c.ending && c.isIdle() {
			c.Ended()
		}
		return c.ending
	})
	now := s.placement()
	if now == s.lastPlacement {
		return
	}
	s.lastPlacement = now
	var here hashSlotSet
	for c := range s.conns {
		if c.order.redirected == nil || s.cfg.Backend.Now() < c.order.busyUntil || len(c.watches.versions) > 0 || !c.isIdle() {
			continue
		}
		if here == nil {
			here = setOf(s.mayServe)
		}
		if here.meets(c.order.redirected) {
			c.Ended()
		}
	}
}

// overtook reports whether a result shows that the group has served a command though an earlier one for
// the same hash slot was refused. That takes a hash slot that arrives while the later is with the voter.
func (b *burst) overtook(a *pending, res *session.Result) bool {
	p, followsRefusal := &b.progress, a.afterRedirect || b.conn.order.notServed.has(int(a.hashSlot))
	if !followsRefusal || res.Status == session.NotServed || p.Answered > 0 && p.GivenUp {
		return false
	}
	cmd := a.answering(p)
	isGuard := a.transaction != nil && cmd == a.command
	return !isGuard && cmd.Traits&resp.Keyless == 0 && !cmd.Kind.Anchored()
}
