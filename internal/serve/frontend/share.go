package frontend

import (
	"time"

	"example.com/muster/internal/config/priority"
)

// The voter serves requests in the order in which they arrive, so fairness is decided here, by when
// a connection's next command is read. Two resources are shared in this way: the loop's time, which
// is measured, and the voter's work in flight, for which each command is weighed (session/weight.go).
//
// A connection may take more of either while
//
//	2 × its own use  +  its user's  +  2 × everybody's  ≤  the budget
//
// So one connection can use a fifth of the budget, one user a third, and all users together less
// than half. The more there are, the less each gets, and some is always left for a newcomer: much for
// another user, and a little for another connection. Switches share their buffers by such a rule,
// which they call a dynamic threshold. A connection that has no room waits, unread, in queue.go.
const (
	// inFlightBudget is in units of weight. A fifth of it is about 3,000 commands on sessions
	// of 1 KiB, 2 MiB of writes, or 16 MiB of replies. A fast voter has more: see speed.go.
	inFlightBudget = 80 << 20
	// timeBudget is for each half of a turn: reading what has just arrived, and reading those who wait.
	// A round takes two turns. If that came to Timing.Slow, the leader would seem slow, and hand over.
	timeBudget = int(5 * time.Millisecond)
	// calmTimeBudget is for the first half, if the last turn left nobody waiting for time. Hundreds of
	// clients are then read for one round, as if there were no budget, while a crowd that never lets up is not.
	calmTimeBudget = 4 * timeBudget
	// heavyWeight is well above a burst of ordinary commands. See voter.Request.Heavy.
	heavyWeight = 2 * burstWeight
)

// slack returns by how much the rule above holds. One more unit of use takes five from it.
func (c *Conn) slack(r resource, budget int) int {
	return budget - 2*c.used[r] - c.account.used[r] - 2*c.service.used[r]
}

// hasTime reports whether c may be read. One command can take longer than the whole budget, and
// must not silence other users. So each user's first read needs no room.
func (c *Conn) hasTime() bool {
	budget := c.service.timeBudget
	if c.sheds() { // an urgent command may be on any such connection, and its client sends less only once it is refused
		budget = calmTimeBudget
	}
	hasRoom := 5*c.used[loopTime] < timeBudget && c.slack(loopTime, budget) > 0
	return hasRoom || c.account.used[loopTime] == 0
}

// spend charges c for the loop's time, until refundTime.
func (c *Conn) spend(d time.Duration) {
	if c.used[loopTime] == 0 {
		c.service.spenders = append(c.service.spenders, c)
	}
	c.use(loopTime, int(max(d, 1)))
}

// spendSinceClock charges c for the time since the service's clock was last set, or for at least so much.
func (c *Conn) spendSinceClock(least time.Duration) {
	s := c.service
	began := s.clock
	s.clock = s.cfg.Backend.Now()
	c.spend(max(s.clock-began, least))
}

// leastTime estimates what a command that needs no voter will have cost once its reply has been sent.
func leastTime(inputBytes, replyBytes int) time.Duration {
	return time.Duration(32+inputBytes/2+replyBytes) * time.Nanosecond
}

// refundTime begins a half of a turn.
func (s *Service) refundTime() {
	s.timeBudget = timeBudget
	for _, c := range s.spenders {
		c.setUse(loopTime, 0)
	}
	clear(s.spenders)
	s.spenders = s.spenders[:0]
}

// weightSlack is slack for work in flight.
func (c *Conn) weightSlack() int {
	l := &c.service.load
	switch {
	case !l.isSteered():
		return c.slack(inFlight, l.budget)
	case c.terms.current == priority.Emergency, c.isModest():
		return c.slack(inFlight, l.recent/8*eighths[priority.Emergency])
	}
	return c.slack(inFlight, l.budget/8*eighths[c.terms.current])
}

// fits reports whether c has room for more weight.
func (c *Conn) fits(weight int) bool {
	return (!c.service.exception.isUsedBy(c) || c.sheds()) && 5*weight <= c.weightSlack()
}

// charge accounts for a command that admit has let through, and that is being added to b.
func (c *Conn) charge(b *burst, weight int) {
	if s := c.service; s.exception.granted {
		s.exception = exception{used: b}
		c.account.ledger.lastException.Store(s.tickets.Add(1))
	} else {
		c.use(inFlight, weight)
		b.charged += weight
	}
	b.weight += weight
}

// uncharge undoes every charge to b.
func (c *Conn) uncharge(b *burst) {
	s := c.service
	c.use(inFlight, -b.charged)
	s.growth.remove(b.grows)
	s.growth.addOverdraft(-b.overdraft)
	c.countIDs(b.ids)
	b.releasePlaces()
	if s.exception.used == b {
		s.releaseException()
	}
}
