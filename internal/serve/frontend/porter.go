package frontend

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A busy leader hands its active connections to porters. A porter is a Service on a thread of its own, which does
// everything for its connections, from receiving to sending. The voter's thread, their home, then only orders and applies.
//
//	exchange.go   bursts go to the voter, and come back with their results, by mail.go
//	view.go       what a porter needs to know of the voter for an ordinary command
//	visit.go      how it finds out anything else
//	tally.go      how the threads keep to one budget
//	handover.go   how a connection passes between them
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
	// maxRows is session.MaxSessions, except in tests.
	maxRows int64

	sampling atomic.Int32 // how many of the samplers are in use
	samplers [maxSamplers + 1]atomic.Pointer[sampler]

	ownAnchors ownAnchors

	// These are under that lock.
	porters []*Service
	working []*Service // the first of the porters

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
	nextMoves time.Duration // see handOn
	// Other threads read these: its connections, with those on their way to it, and the bytes that wait on the paused ones.
	carried, unread atomic.Int64
}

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

// Spread says how many porters are to have the connections that send requests, for as long as the voter leads.
func (s *Service) Spread(porters int) { s.working = s.porters[:min(porters, len(s.porters))] }

// Turn is a porter's work at the end of each turn of its loop. It returns when
// the next is needed, which is no later than wake, and whether this one had input.
func (s *Service) Turn(wake time.Duration) (_ time.Duration, hasRead bool) {
	s.leave()
	s.ResumeWaiting()
	now := s.now()
	wake = s.AnswerMoveWaits(now, s.AnswerLeaderWaits(now, s.endOwnTurn(now, wake)))
	wake = s.wakeForWaiting(now, s.handOn(now, wake))
	s.leave()
	hasRead = s.load.interval.read > 0
	s.report(now)
	if s.hasMailed {
		s.hasMailed = false
		s.home.loop.Ring(false)
	}
	return wake, hasRead
}

// Stopped must follow the end of a porter's loop, which has closed its connections after its last Turn.
func (s *Service) Stopped() { s.leave() }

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
		i.emergency = i.emergency || seen.emergency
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
