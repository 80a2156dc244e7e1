package client

import (
	"errors"
	"time"
)

// One goroutine looks at every group each watchEvery, so that a call needs no timer of
// its own. It counts its own rounds rather than reading a clock: if this process is
// paused or starved, that must not make every group look late at once.
const (
	watchEvery = 10 * time.Millisecond
	// lateAfter is how long a group may decide no call before a follower is asked who leads.
	// Asking is cheap and changes nothing, unless there is a new leader.
	lateAfter = 30 * time.Millisecond
	// With a spare connection the question takes no time to ask, and no election ends this soon.
	lateWithSpare = 40 * time.Millisecond
	// longestAllowance bounds how much longer than that a group may take because its calls are slow.
	longestAllowance = 400 * time.Millisecond
	// expireEvery is how often queues are searched for calls that are out of time.
	expireEvery = time.Second

	// The attempt timeout doubles with each stall, so many times at most, until there has
	// been none for stallMemory. A stalled connection thus costs one repeat, and a slow
	// disk does not have each of its writes sent twice.
	mostDoublings = 5
	stallMemory   = time.Minute
)

var errStalled = errors.New("the connection stalled")

// lateness is what the watchdog remembers of a group. The group's mutex guards it.
type lateness struct {
	waited        time.Duration // by calls, since one was last decided or the leader changed
	lastCallTook  time.Duration // if others were in flight behind it
	suspected     bool          // the search should go on
	stillFollowed bool          // a follower has heard of no other leader for a whole questionWait of that time
	witness       string        // that follower
	stalls        int
	lastStall     time.Duration
}

func (l *lateness) late() bool { return l.waited >= lateAfter }

func (l *lateness) forgive() {
	l.waited, l.lastCallTook, l.suspected, l.stillFollowed = 0, 0, false, false
}

// overdue reports whether it is time to ask who leads. Calls that were sent behind a slow one will be as slow.
// Without that allowance a slow group would be asked between any two replies, which costs it more than the calls do.
func (l *lateness) overdue(hasSpare bool) bool {
	wait := lateAfter
	if hasSpare {
		wait = lateWithSpare
	}
	return l.waited >= wait+min(l.lastCallTook, longestAllowance)
}

// watchTime advances by watchEvery with each of the watchdog's rounds.
func (c *Client) watchTime() time.Duration { return time.Duration(c.watched.Load()) }

// watchRound looks at the client's groups, and reports whether it had cause to.
func (c *Client) watchRound() bool {
	select {
	case <-c.admission.busy:
	default:
		// A lowered bound must be lifted before the watchdog rests.
		if a := &c.admission; a.calls.Load() == 0 && a.bound.Load() == a.maxCalls && !c.hadCalls {
			return false
		}
	}
	c.watched.Add(int64(watchEvery))
	var census census
	var down int64
	for _, g := range *c.fleet.groups.Load() {
		if g.share.calls.Load() > 0 {
			if g.inspect(c.watchTime()%expireEvery == 0) {
				down++
			}
			census.add(&g.share)
			census.shed = census.shed || g.shedsLately(clock())
		} else if s := &g.share; s.stalled.Load() || s.remembered > 0 { // it has no queue, so its next stall is a new matter
			s.stalled.Store(false)
			s.down.Store(false)
			s.stalledFor, s.remembered = 0, 0
		}
	}
	c.hadCalls = c.admission.calls.Load() > 0
	c.groupsDown.Store(down)
	if c.watchTime()%tendGap == 0 {
		c.tendSpares()
	}
	c.admission.review(clock(), census)
	return true
}

// inspect is called each watchEvery while the group has calls in progress. It reports whether it is in a long outage.
func (g *group) inspect(expire bool) (down bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l, now := &g.lateness, clock()
	if g.share.calls.Load() > int64(g.throttles.held()) {
		l.waited += watchEvery
	}
	g.prolongOutage(now)
	g.throttles.expire(now)
	if g.isForgotten(now) || g.conn != nil && g.conn.released(now) != nil {
		signal(g.wake)
	}
	if l.overdue(len(g.spares.idle) > 0) {
		g.suspect()
	}
	g.considerDetour()
	g.renewIfWorn(now)
	g.share.stalled.Store(l.late())
	if expire {
		g.expire(now)
	}
	if c := g.conn; c != nil && c.inFlight.len > 0 {
		if now-l.lastStall > stallMemory {
			l.stalls = 0
		}
		c.silence += watchEvery
		if c.silence > g.client.options.AttemptTimeout<<l.stalls {
			l.stalls, l.lastStall = min(l.stalls+1, mostDoublings), now
			c.reset(errStalled)
		}
	}
	return g.outage.long()
}
