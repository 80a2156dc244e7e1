package frontend

import (
	"strconv"

	"example.com/muster/internal/serve/frontend/resp"
)

// elsewhere returns a hash slot's group, and false if commands for it should go to
// this group's voter. That is no promise that it is served: the group judges that at apply.
//
// What the voter has applied beats the routing map, unless the map has a later epoch.
// A frozen hash slot stays here until its target is known to serve it.
func (s *Service) elsewhere(hashSlot int) (group int, isOther bool) {
	if hashSlot == resp.NoHashSlot {
		return 0, false
	}
	m, applied := s.cfg.Routes(), s.ownership()
	owner := m.Keyspace.Owner(hashSlot)
	if applied != nil && applied.Map.Owner(hashSlot) != owner && applied.Map.Epoch(hashSlot) >= m.Keyspace.Epoch(hashSlot) {
		if applied.IsFrozen(hashSlot) {
			return 0, false
		}
		owner = applied.Map.Owner(hashSlot)
	}
	return owner, owner != s.cfg.Group && owner < m.Groups()
}

func (s *Service) isElsewhere(hashSlot int) bool {
	_, isOther := s.elsewhere(hashSlot)
	return isOther
}

// turnAway answers a command for which mustRedirect holds.
func (c *Conn) turnAway(hashSlot int, writes bool) {
	if c.order.spent && !c.service.isElsewhere(hashSlot) {
		c.reply().Fail(hasArrived)
		return
	}
	c.noteRedirect(hashSlot, writes)
	c.redirect(c.reply(), hashSlot)
}

// redirect sends a client to the leader of a hash slot's group, or asks it to wait if that is this one.
// An unordered connection carries many callers' commands to one group, so it must be able to tell
// this redirect from a change of leader. It is given the group's number too.
func (c *Conn) redirect(e resp.Encoder, hashSlot int) {
	group, isOther := c.service.elsewhere(hashSlot)
	if !isOther {
		e.Fail(isMoving)
		return
	}
	where := c.service.cfg.Routes().Route(group).LeaderAddr()
	if c.order.unordered {
		where += " " + strconv.Itoa(group)
	}
	e.KeepWatcher = e.KeepWatcher && c.watches.anyHasLeft(c.service)
	e.Moved(hashSlot, where)
}

// ownHashSlot stands for the hash slot of a command that has no key, in a redirect to this group's leader.
func (s *Service) ownHashSlot() int {
	if ranges := s.cfg.Routes().Keyspace.RangesOf(s.cfg.Group); len(ranges) > 0 {
		return ranges[0].First
	}
	return 0
}
