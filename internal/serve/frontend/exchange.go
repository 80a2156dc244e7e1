package frontend

import (
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// This file is the boundary between connections and the voter. A burst crosses it twice: with its ops, and then with
// all its results. In between it is the voter's, and its connection's thread touches neither its request nor its exchange.
//
//	connection's thread    handIn ─┐                        ┌─ takeBack
//	voter's thread                 └─ takeIn, Answer..., Done ┘
//
// If those are one thread, each step calls the next. Otherwise the burst travels by mail (mail.go).

// A line is the voter's side of a connection. It is under the voter's lock.
type line struct {
	service *Service // that has the connection, or is about to
	account *account // its user's, at home
	closed  bool
	// The voter must withdraw what follows a refusal (order.go) before the connection's thread has heard of it.
	ordered, unordered voter.Line
	// copied is the bytes of results that wait for a receipt.
	copied int
}

// exchange is the part of a burst that crosses the boundary beside its request.
type exchange struct {
	line *line

	// These go to the voter.
	handedIn, isOrdered bool
	trims               bool // a result may have more than its reply needs
	reads, writes       int  // commands

	// These go there and back sooner. See guess.go.
	guesses       []guess
	guessText     []byte
	guessesInMail bool

	// These come back. The results mean nothing if there is a refusal.
	results      session.Results
	refusal      *voter.Refusal
	done         bool
	wasWithdrawn bool
	overran      bool // results are missing, since the connection's copies reached maxOverrun
	position     history.Position
	continuity   voter.Continuity

	trimming trimming
	copied   int // its part of the line's
}

// handIn gives the voter a burst that is complete.
func (s *Service) handIn(b *burst) {
	b.request.Screened, b.request.Keeps = true, true
	b.handedIn, b.isOrdered = true, !b.conn.order.unordered
	for i := range b.pending {
		if b.pending[i].writes {
			b.writes++
		}
	}
	b.reads = len(b.pending) - b.writes
	s.growth.addOverdraft(b.overdraft)
	b.conn.share()
	if s.glance() != nil {
		s.home.mailbox.put(b)
		s.hasMailed = true
		return
	}
	// It was judged by the store itself, so nothing that was judged earlier may follow it, and nothing may change first.
	s.visit()
	s.takeInMail()
	s.noteActive(b.conn)
	s.takeIn(b)
	s.ringHome()
}

// takeIn needs the voter's lock.
func (s *Service) takeIn(b *burst) {
	if b.isOrdered {
		b.line.ordered.Join(&b.request)
	} else {
		b.line.unordered.Join(&b.request)
	}
	if len(b.guesses) > 0 {
		s.makeGuesses(b)
	}
	s.home.cfg.Backend.Submit(&b.request)
}

// Answer implements voter.Client. It only copies, since the result has no receipt yet.
func (b *burst) Answer(res *session.Result) {
	l := b.line
	b.overran = b.overran || l.copied >= maxOverrun
	if b.overran || l.closed || b.request.Withdrawn() {
		return
	}
	if b.trims {
		res = b.trim(*res)
	}
	b.results.Keep(res)
	size := res.Size()
	b.copied, l.copied = b.copied+size, l.copied+size
}

// Done implements voter.Client.
func (b *burst) Done(_ *voter.Request, refusal *voter.Refusal) {
	to := b.line.service
	home := to.home
	b.line.copied -= b.copied
	b.done, b.refusal, b.wasWithdrawn = true, refusal, b.request.Withdrawn()
	if refusal != nil && b.isOrdered {
		b.request.WithdrawLater()
	} else if refusal == nil && !b.wasWithdrawn {
		home.noteAnswer(b)
	}
	if to == home {
		b.takeBack()
	} else {
		to.mailbox.put(b)
		to.loop.Ring(true) // now, since the rest of the voter's turn may compress a round
	}
}

// noteAnswer counts a burst that the voter has served, and gives it its place in the log.
func (s *Service) noteAnswer(b *burst) {
	if p := s.cfg.Positions; p != nil {
		b.position, b.continuity = p.Position(), p.Continuity()
	}
	s.stats.Reads += uint64(b.reads)
	s.stats.Writes += uint64(b.writes)
	now := s.cfg.Backend.Now()
	s.speed.count(b, now, s.load.unqueued.time)
	s.load.noteAnswer(now, b, s.used[inFlight])
	if s.cfg.Observe != nil {
		s.cfg.Observe(now-b.submitted, b.reads, b.writes)
	}
}

// takeBack turns what the voter has said into replies.
func (b *burst) takeBack() {
	c := b.conn
	b.handedIn, b.withdrawn = false, b.withdrawn || b.wasWithdrawn
	if b.overran && !c.closed {
		c.service.evict(c, heldMostMemory)
	}
	if b.refusal == nil {
		for i := range b.results.All {
			b.encode(&b.results.All[i])
		}
	}
	b.end(b.refusal)
}
