package frontend

import (
	"cmp"
	"slices"
	"time"
)

// maxMoves bounds the connections that leave a thread in one turn, and moveStep is the time until it tries again.
const maxMoves, moveStep = 64, 10 * time.Millisecond

// noteActive takes a connection that has sent a request.
func (s *Service) noteActive(c *Conn) {
	if !s.isPorter() && len(s.working) > 0 && !c.leaving {
		c.leaving, s.leaving = true, append(s.leaving, c)
	}
}

// handOut gives the voter's active connections to porters.
func (s *Service) handOut() {
	n := min(len(s.leaving), maxMoves)
	for _, c := range s.leaving[:n] {
		c.leaving = false
		if working := s.view.Load().working; len(working) > 0 {
			s.move(c, lightest(working))
		}
	}
	s.leaving = slices.Delete(s.leaving, 0, n)
}

func lightest(porters []*Service) *Service {
	return slices.MinFunc(porters, func(a, b *Service) int { return cmp.Compare(a.carried.Load(), b.carried.Load()) })
}

// relief returns who should have one of this porter's connections, or nil if it has no more than its share.
func (s *Service) relief() *Service {
	working := s.seen.working
	if len(s.conns) == 0 {
		return nil
	} else if len(working) == 0 {
		return s.home
	}
	if to := lightest(working); !slices.Contains(working, s) || s.carried.Load() > to.carried.Load()+1 {
		return to
	}
	return nil
}

// handOn evens out the working porters' connections. It returns when to call it again, which is no later than wake.
func (s *Service) handOn(now, wake time.Duration) time.Duration {
	if s.relief() == nil {
		return wake
	}
	if now >= s.nextMoves {
		s.nextMoves = now + moveStep
		s.moveSome()
	}
	return min(wake, s.nextMoves)
}

func (s *Service) moveSome() {
	left := len(s.conns) - maxMoves
	for c := range s.conns {
		to := s.relief()
		if to == nil || len(s.conns) <= left {
			return
		}
		s.move(c, to)
	}
}

// mayMoveTo reports whether nothing on c's thread waits for it. The results of its requests will follow it to a porter.
// At home they take no mail, and so could arrive before it does.
func (c *Conn) mayMoveTo(to *Service) bool {
	s := c.service
	if c.ending || c.lastUntil != 0 || c.deadlock.found || c.order.spent || s.exception.isUsedBy(c) || c.used[loopTime] != 0 {
		return false
	}
	if !to.isPorter() {
		return len(c.bursts) == 0
	}
	s.visit()
	return !slices.ContainsFunc(c.bursts, func(b *burst) bool { return !b.handedIn || b.done || b.guessesInMail })
}

// move hands a connection to another thread, if it can. What it is charged stays as it is, since every thread's totals include the others'.
func (s *Service) move(c *Conn, to *Service) {
	released := c.mayMoveTo(to) && s.loop.Release(c.wire)
	if !released {
		return
	}
	a, users := c.account, s.users
	_, refused := s.refused[c]
	if c.wait.paused {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *Conn) bool { return other == c })
		// Until both threads have counted again, its input would count twice or not at all, and so seem to grow.
		unread := int64(c.wire.Unread())
		s.unread.Add(-unread)
		to.unread.Add(unread)
	}
	s.forget(c)
	s.visit().stats.Moves++
	c.line.service = to
	to.carried.Add(1)
	to.post(func() {
		c.service, c.account, c.wait.nextTurn = to, to.accountOf(a.name), 0
		to.conns[c] = struct{}{}
		to.loop.Receive(c.wire)
		if refused {
			to.refused[c] = struct{}{}
		}
		if c.wait.paused {
			at, _ := slices.BinarySearchFunc(c.account.waiting, c, func(a, b *Conn) int { return cmp.Compare(a.wait.since, b.wait.since) })
			c.enterQueue(at)
		}
		if users != to.users {
			to.adoptUsers()
			c.applyUsers()
		}
	})
}

// forget takes a connection that has closed or is moving from this thread's.
func (s *Service) forget(c *Conn) {
	delete(s.conns, c)
	delete(s.refused, c)
	s.carried.Add(-1)
}
