package frontend

import (
	"cmp"
	"slices"
)

// An exception lets one connection send one command that does not fit, as a command that is heavier
// than any share never would. Users take turns at it, and so do each user's connections, whichever threads have them.
// Its weight is charged to nobody, so it cannot shut others out. Instead its connection waits until it is over.
type exception struct {
	offered *Conn  // while that is being read
	granted bool   // from admit until charge
	used    *burst // until the voter has finished it
}

func (e *exception) isUsedBy(c *Conn) bool { return e.used != nil && e.used.conn == c }

// A claim is a paused connection's place in the queue for the exception. Each thread publishes the first that it has.
type claim struct {
	user  *ledger
	since int64
}

func (c *Conn) claim() claim { return claim{c.account.ledger, c.wait.since} }

func (a claim) compare(b claim) int {
	return cmp.Or(cmp.Compare(a.user.lastException.Load(), b.user.lastException.Load()), cmp.Compare(a.since, b.since))
}

func (c *Conn) needsException() bool { return c.wait.wanted > 0 && c.used[inFlight] == 0 }

// mayHaveException reports whether it is free, and no other thread has a connection that comes before c.
func (c *Conn) mayHaveException() bool {
	s := c.service
	return c.needsException() && !s.exceptionTaken.Load() && !s.othersClaim(func(other claim) bool { return other.compare(c.claim()) < 0 })
}

func (s *Service) othersClaim(matters func(claim) bool) bool {
	return slices.ContainsFunc(s.others, func(other *Service) bool {
		first := other.firstClaim.Load()
		return first != nil && matters(*first)
	})
}

// takeException reports whether it was free. If so, releaseException must follow.
func (s *Service) takeException() bool { return s.exceptionTaken.CompareAndSwap(false, true) }

func (s *Service) releaseException() {
	s.exception.used = nil
	s.exceptionTaken.Store(false)
}

// publishClaim counts only connections that would use the exception at once, since any other would hold up every thread.
func (s *Service) publishClaim() {
	if len(s.others) == 0 {
		return
	}
	var first *claim
	for _, a := range s.backlog {
		i := slices.IndexFunc(a.waiting, func(c *Conn) bool { return c.needsException() && !c.ending && c.mayRead() })
		if i >= 0 && (first == nil || a.waiting[i].claim().compare(*first) < 0) {
			first = new(a.waiting[i].claim())
		}
	}
	s.firstClaim.Store(first)
}
