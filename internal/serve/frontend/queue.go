package frontend

import (
	"cmp"
	"slices"
	"time"

	"example.com/muster/internal/config/priority"
)

// A turn of the loop reads clients in two halves, each with its own budget of time. First come the
// connections on which input has just arrived. Any that has no room joins its user's queue, unread.
// Then the users that have a queue take turns, one connection at a time. So a client that sends
// little is served ahead of a crowd that sends much, and the crowd still makes progress.

// A queue has a user's paused connections, in the order in which they began to wait.
type queue struct {
	waiting []*Conn
	// backlogged says that the account is in Service.backlog.
	backlogged bool
	// highestUnread is the highest class that has been left unread (unread.go) since ResumeWaiting last began, or Auto if none has.
	highestUnread priority.Class
	// During ResumeWaiting, waiting[next:end] have yet to be looked at, and those that were resumed are nil.
	next, end int
}

// A wait is a connection's part in its user's queue.
type wait struct {
	paused      bool   // it is in the queue
	since       int64  // a ticket from when it joined that
	wanted      int    // the weight of the command that it could not yet afford, if any
	nextTurn    uint64 // it is read at most once in each turn
	leftUnread  bool   // see unread.go
	hasCommands bool   // it was paused with input that has been read
	warned      bool   // the log has said that this client does not read
	// forMapUntil is when its wait for the map ends, or zero if it has not waited. See maptrust.go.
	forMapUntil time.Duration
	// forGrowth, unless zero, is the total of the growth in flight that it waits to see change. See growth.go.
	forGrowth int64
	forCensus bool        // see census.go
	forRanges *rangeCheck // see strays.go
}

// Readable tells c that input has arrived.
func (c *Conn) Readable() {
	c.considerLeavingUnread(0)
	if c.mayRead() && !c.wait.leftUnread {
		c.read()
	} else {
		c.pause()
	}
}

// read has the wire offer its input. The time that the kernel and TLS take is charged too.
func (c *Conn) read() {
	s := c.service
	c.wait.paused, c.wait.leftUnread, c.wait.nextTurn = false, false, s.turn+1
	s.clock, s.reading = s.cfg.Backend.Now(), true
	c.wire.Resume()
	s.reading = false
	c.spendSinceClock(0)
}

// mayRead reports whether c may go on to its next command, whatever that is.
func (c *Conn) mayRead() bool {
	return c.hasTime() && !c.service.awaitsMemory() && c.watches.awaited == nil && !c.awaitsVerdicts() && !c.awaitsMap() && !c.awaitsWrites() &&
		!c.awaitsGrowth() && !c.awaitsCensus() && !c.awaitsRanges() && (c.unread() < maxUnread || c.deadlock.found)
}

// pause stops c's input until ResumeWaiting finds that it has room.
func (c *Conn) pause() {
	c.wire.Pause()
	if c.wait.paused || c.closed {
		return
	}
	c.wait.paused, c.wait.since = true, c.service.tickets.Add(1)
	c.enterQueue(len(c.account.waiting))
}

func (c *Conn) enterQueue(at int) {
	s, a := c.service, c.account
	a.waiting = slices.Insert(a.waiting, at, c)
	if !a.backlogged {
		a.backlogged, s.backlog = true, append(s.backlog, a)
	}
}

// lacksRoom reports whether a paused connection's next command still does not fit.
func (c *Conn) lacksRoom() bool { return c.wait.wanted > 0 && !c.fits(c.wait.wanted) }

// mayResume reports whether reading a paused connection would get anywhere.
func (c *Conn) mayResume() bool {
	c.share()
	hasRoom := !c.lacksRoom() || c.mayHaveException() || c.sheds()
	return hasRoom && !c.ending && c.wait.nextTurn <= c.service.turn && !c.staysUnread() && c.mayRead()
}

// othersAwaitRoom reports whether the first in the queue of any user but a waits for room.
func (s *Service) othersAwaitRoom(a *account) bool {
	return s.othersClaim(func(other claim) bool { return other.user != a.ledger }) || slices.ContainsFunc(s.backlog, func(other *account) bool {
		return other != a && other.next < len(other.waiting) && other.waiting[other.next].wait.wanted > 0
	})
}

// unreadInput returns how many bytes wait on the paused connections.
func (s *Service) unreadInput() (bytes int) {
	for _, a := range s.backlog {
		for _, c := range a.waiting {
			bytes += c.wire.Unread()
		}
	}
	return bytes
}

// ResumeWaiting reads the paused connections that have room. Call it in each turn
// of the loop, after the input that has just arrived and before the voter works.
func (s *Service) ResumeWaiting() {
	s.collect()
	s.refundTime()
	slices.SortStableFunc(s.backlog, func(a, b *account) int {
		return cmp.Compare(a.ledger.lastException.Load(), b.ledger.lastException.Load())
	})
	for _, a := range s.backlog {
		a.next, a.end, a.highestUnread = 0, len(a.waiting), priority.Auto
	}
	for more := true; more; {
		more = false
		for _, a := range s.backlog {
			more = a.resumeNext() || more
		}
	}
	s.backlog = slices.DeleteFunc(s.backlog, func(a *account) bool {
		a.waiting = slices.DeleteFunc(a.waiting, func(c *Conn) bool { return c == nil || c.ending })
		a.backlogged, a.next, a.end = len(a.waiting) > 0, 0, 0
		if !a.backlogged {
			a.highestUnread = priority.Auto
		}
		return !a.backlogged
	})
}

// resumeNext reads the next connection that has room, and reports whether there was one.
// Those that have none keep their places, and one that pauses again goes to the back.
func (q *queue) resumeNext() bool {
	for ; q.next < q.end; q.next++ {
		c := q.waiting[q.next]
		mayResume := c.mayResume()
		if mayResume { // it may have been paused for lack of time, before there was any limit on input
			c.considerLeavingUnread(0)
		}
		if !mayResume || c.staysUnread() {
			c.holdBackOthers()
			c.readAheadIfNotReading()
			continue
		}
		q.waiting[q.next] = nil
		q.next++
		s := c.service
		hasException := c.mayHaveException() && s.takeException()
		if hasException {
			s.exception.offered = c
		}
		c.read()
		s.exception.offered = nil
		if hasException && s.exception.used == nil {
			s.releaseException()
		}
		return true
	}
	return false
}

// roomStep is how often a thread with paused connections looks whether another has made room, or whether it may read what it has left unread.
const roomStep = time.Millisecond

// wakeForWaiting returns now if a paused connection has room, and otherwise wake. It chooses the next turn's budget.
func (s *Service) wakeForWaiting(now, wake time.Duration) time.Duration {
	s.publishClaim()
	for _, a := range s.backlog {
		if len(a.waiting) > 0 && a.waiting[0].lacksRoom() { // which it may for many intervals on end
			s.load.noteLack(a.waiting[0].wait.wanted)
		}
		if i := slices.IndexFunc(a.waiting, (*Conn).mayResume); i >= 0 {
			s.load.noteLack(a.waiting[i].wait.wanted)
			return now
		}
	}
	s.timeBudget = calmTimeBudget
	if len(s.backlog) > 0 && s.isShared() || slices.ContainsFunc(s.backlog, (*account).hasUnread) {
		return min(wake, now+roomStep)
	}
	return wake
}

// readAheadIfNotReading is for a paused connection. Many clients write a whole pipeline before they read any of it, and
// would wait for the voter as it waits for them. Commands are mostly smaller than their replies, so it is
// those that are kept, for as long as that costs nobody a connection.
func (c *Conn) readAheadIfNotReading() {
	s, notReading := c.service, c.wire.Unsent() >= maxUnread
	if notReading {
		c.recount()
	}
	hasRoom := s.used[memory] < s.cfg.MaxBuffered/2
	c.wire.ReadAhead(notReading && hasRoom)
	c.watchForDeadlock(notReading && !hasRoom)
	if notReading && !c.wait.warned {
		c.wait.warned = true
		s.cfg.Log.Warn("a client is not reading its replies, so its commands will wait: "+
			"make it read while it writes, or send shorter pipelines",
			"user", c.userName(), "client", c.wire.RemoteAddr(), "name", c.name, "unread_bytes", c.wire.Unsent())
	}
}
