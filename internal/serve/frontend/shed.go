package frontend

import "example.com/muster/internal/config/priority"

// A command that has no room waits in its socket, and holds up those behind it. That suits a bulk loader. But if
// a client's callers arrive at their own pace, the queue only grows, and soon every answer comes too late to be of use.
//
// So an overloaded voter (overload.go) reads a connection that has sent CLIENT UNORDERED dry in each turn, and
// refuses what has no room. Any other connection is only ever slowed down: see order.go.

// These are short and ready made, since a flood needs a million a second.
var (
	shedReply   = []byte("-TRYAGAIN overloaded: back off\r\n")
	lateRefusal = []byte("-TRYAGAIN late: the connection's deadline has passed\r\n")
)

// A user that has under one part in modestShare of the budget in flight is no cause of the overload. It is never
// refused, and no priority goes before it. A command that weighs more than that part might never find room.
const modestShare = 32

func (c *Conn) isModest() bool {
	s, a := c.service, c.account
	return a.used[inFlight] < s.load.budget/modestShare && (s.exception.used == nil || s.exception.used.conn.account != a)
}

// sheds reports whether c is to be refused what it would otherwise wait for.
func (c *Conn) sheds() bool {
	s := c.service
	return s.load.overloaded && c.order.unordered && !c.isModest() && s.load.serving(s.clock) && s.cfg.Backend.Leads()
}

// admit decides about a command of some weight. Unless it returns forwarded, it has refused or postponed it.
func (c *Conn) admit(cmd *command, weight int) outcome {
	s := c.service
	if c.terms.wantedUntil != 0 && s.clock >= c.terms.wantedUntil {
		return c.shed(lateRefusal)
	}
	c.terms.current = c.priorityOf(cmd)
	if c.terms.current == priority.Emergency {
		s.load.interval.emergency = true
	}
	if c.fits(weight) {
		return forwarded
	}
	if s.exception.offered == c && c.used[inFlight] == 0 {
		s.exception.granted = true
		return forwarded
	}
	s.load.noteLack(weight)
	if !c.sheds() {
		c.wait.wanted = weight
		return postponed
	}
	deserves := weight > s.load.budget/modestShare || c.terms.current == priority.Emergency
	s.exception.granted = deserves && !s.othersAwaitRoom(c.account) && s.takeException()
	if s.exception.granted {
		return forwarded // as the exception, for which it cannot wait its turn
	}
	return c.shed(shedReply)
}

func (c *Conn) shed(reply []byte) outcome {
	if t := c.transaction; t != nil && t.watched { // see pending.watched
		c.reply().NullArray()
		return wasShed
	}
	c.reply().Raw(reply)
	c.service.shed++
	return wasShed
}
