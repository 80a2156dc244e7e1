package frontend

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/serve/routes"
)

// A busy leader hands its active connections to porters. A porter is a Service on a thread of its own, which does
// everything for its connections, from receiving to sending. The voter's thread, their home, then only orders and applies.
//
//	exchange.go   bursts go to the voter, and come back with their results, by mail.go
//	view.go       what a porter needs to know of the voter for an ordinary command
//	visit.go      how it finds out anything else
//	tally.go      how the threads keep to one budget
//
// A connection is accepted at home, and returns there when the voter is quiet or no longer leads. See journal/porters.md.

// A Loop is the thread of a Service.
type Loop interface {
	// Ring has it take a turn. Unless that is urgent, a voter may first wait for its next round. Any thread may call it.
	Ring(urgent bool)
	// Release gives up a wire for another loop to Receive, and reports whether it could.
	Release(Wire) bool
	Receive(Wire)
}

// common is what a voter's Services have in common.
type common struct {
	// These never change once there is a porter.
	home *Service
	lock sync.Locker // the voter's
	now  func() time.Duration

	// These are under that lock.
	porters, owedRings []*Service
	spreads            bool
	routes             *routes.Map // of which the porters have been told

	view           atomic.Pointer[view] // nil until there is a porter
	reclaiming     atomic.Bool          // see reclaim.go
	growth         growth
	exceptionTaken atomic.Bool
	tickets        atomic.Int64 // put the events of all threads in one order
}

// porter is the part of a Service that only a porter uses.
type porter struct {
	seen      *view
	visiting  bool
	hasMailed bool // so the voter needs a turn
	// countedAt is when it last counted its unread input.
	countedAt time.Duration
	// Other threads read these: its connections, with those on their way to it, and the bytes that wait on the paused ones.
	carried, unread atomic.Int64
}

const (
	// maxMoves bounds the connections that leave a thread in one turn, and moveStep is the time until it tries again.
	maxMoves, moveStep = 64, 10 * time.Millisecond
)

func (s *Service) isPorter() bool { return s != s.home }

// isShared reports whether several threads have connections.
func (s *Service) isShared() bool { return s.isPorter() || len(s.conns) < len(s.all) }

// AddPorters returns a porter for each of some loops, whose work is to call its Turn. The lock must be held whenever
// the voter or this Service is in use, and Backend.Now must be safe without it. It may be called only once.
func (s *Service) AddPorters(own Loop, lock sync.Locker, loops []Loop) []*Service {
	s.loop, s.lock, s.now = own, lock, s.cfg.Backend.Now
	for _, l := range loops {
		p := new(Service)
		p.init(configFor(p, s.cfg), s.common, s.commands)
		p.loop, p.ledger, p.users = l, s.ledger, s.users
		s.porters = append(s.porters, p)
	}
	everyone := append([]*Service{s}, s.porters...)
	for i, one := range everyone {
		one.others = slices.Concat(everyone[i+1:], everyone[:i])
	}
	s.publishView()
	return s.porters
}

// Spread says whether the porters are to have the connections that send requests, for as long as the voter leads.
func (s *Service) Spread(on bool) { s.spreads = on }

// Turn is a porter's work at the end of each turn of its loop. It returns when
// the next is needed, which is no later than wake, and whether this one had input.
func (s *Service) Turn(wake time.Duration) (_ time.Duration, hasRead bool) {
	s.leave()
	s.ResumeWaiting()
	now := s.now()
	wake = s.AnswerMoveWaits(now, s.AnswerLeaderWaits(now, s.endOwnTurn(now, wake)))
	wake = s.wakeForWaiting(now, s.sendHome(now, wake))
	s.leave()
	hasRead = s.load.interval.read > 0
	s.report(now)
	if s.hasMailed {
		s.hasMailed = false
		s.home.loop.Ring(false)
	}
	return wake, hasRead
}

// report passes on what a porter has counted in its turn. That wakes nobody.
func (s *Service) report(now time.Duration) {
	if len(s.backlog) == 0 {
		s.unread.Store(0)
	} else if now-s.countedAt >= loadInterval/2 {
		s.countedAt = now
		s.unread.Store(int64(s.unreadInput()))
	}
	s.countShed()
	seen, home := s.load.interval, s.home
	var errors map[string]uint64
	if len(s.codec.Errors) > 0 {
		errors, s.codec.Errors = s.codec.Errors, map[string]uint64{}
	} else if seen == (interval{}) {
		return
	}
	s.load.interval = interval{}
	home.mailbox.putErrand(func() {
		i := &home.load.interval
		i.read, i.lacked, i.lightLacked = i.read+seen.read, i.lacked || seen.lacked, i.lightLacked || seen.lightLacked
		for word, n := range errors {
			home.codec.Errors[word] += n
		}
	})
}

// allUnreadInput is unreadInput for every thread.
func (s *Service) allUnreadInput() int {
	bytes := s.unreadInput()
	for _, p := range s.porters {
		bytes += int(p.unread.Load())
	}
	return bytes
}

// noteActive takes a connection that has sent a request.
func (s *Service) noteActive(c *Conn) {
	if !s.isPorter() && s.spreads && !c.leaving {
		c.leaving, s.leaving = true, append(s.leaving, c)
	}
}

// handOut gives the active connections to the porters that have the fewest. Their requests may still be with the voter.
func (s *Service) handOut() {
	n := min(len(s.leaving), maxMoves)
	for _, c := range s.leaving[:n] {
		c.leaving = false
		if s.view.Load().spreads && !slices.ContainsFunc(c.bursts, func(b *burst) bool { return !b.handedIn }) {
			s.move(c, slices.MinFunc(s.porters, func(a, b *Service) int { return cmp.Compare(a.carried.Load(), b.carried.Load()) }))
		}
	}
	s.leaving = slices.Delete(s.leaving, 0, n)
}

// sendHome returns the connections that await nothing, unless the porters are still wanted.
func (s *Service) sendHome(now, wake time.Duration) time.Duration {
	if s.seen.spreads || len(s.conns) == 0 {
		return wake
	}
	tried := 0
	for c := range s.conns {
		if len(c.bursts) == 0 && tried < maxMoves {
			tried++
			s.move(c, s.home)
		}
	}
	return min(wake, now+moveStep)
}

// move hands a connection to another thread, unless something here still waits for it.
// What it is charged stays as it is, since every thread's totals include the others'.
func (s *Service) move(c *Conn, to *Service) {
	if c.ending || c.lastUntil != 0 || c.deadlock.found || c.order.spent || s.exception.isUsedBy(c) || c.used[loopTime] != 0 {
		return
	}
	s.visit()
	released := s.loop.Release(c.wire)
	if !released {
		return
	}
	a, users := c.account, s.users
	_, refused := s.refused[c]
	if c.wait.paused {
		a.waiting = slices.DeleteFunc(a.waiting, func(other *Conn) bool { return other == c })
	}
	s.forget(c)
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
	if s.isPorter() {
		s.carried.Add(-1)
	}
}
