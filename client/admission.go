package client

import (
	"sync"
	"sync/atomic"
	"time"
)

// A queue helps while a group is between leaders, or after a burst, because it then drains.
// One that stands while its calls are being served only adds delay, and its thousands of
// waiting goroutines slow the process down. So there are two bounds, as in CoDel:
// Options.MaxCalls always, and an eighth of it once the queue has stood for standingAfter and calls
// are being refused. Without refusals it may be the backlog of a slow spell, so it has longestBacklog to drain.
//
// Under either bound a group may have no more calls than are still free, which is how
// switches share their buffers. So no group, or set of groups, can shut out the others.
// An emergency call's group may have twice as many as are free, so it finds room that no other call can take.
const (
	standingShare = 8
	standingAfter = 500 * time.Millisecond
	// longestBacklog is enough for a spell of a second, if a fifth of the groups' time is spare.
	longestBacklog = 6 * time.Second
	// calmAfter is how long no group must have been at the lower bound for it to be lifted.
	calmAfter = 100 * time.Millisecond
)

// admission decides which calls may begin.
type admission struct {
	maxCalls int64
	// calls are in progress. It is the sum of the groups' shares.
	calls atomic.Int64
	// bound applies to the groups that are being served: maxCalls, or less.
	bound atomic.Int64
	// moving has the calls that wait for a move, so that they leave their groups' shares to other hash slots.
	moving   share
	refusals atomic.Uint64
	heldBack atomic.Uint64 // counts the calls that a throttle has ended
	// busy wakes the watchdog whenever calls leaves zero. Nothing else ends a call that is out of time.
	busy chan struct{}

	// highest is the priority that the user may claim, once a voter has told. The first claim to more is logged.
	highest     atomic.Pointer[Priority]
	overclaimed sync.Once

	// Only the watchdog uses these. They are readings of clock, and of refusals.
	crowdedFrom, crowdedAt time.Duration
	lastRefusals           uint64
	standing               bool
}

// A share is one group's part in admission.
type share struct {
	calls   atomic.Int64
	stalled atomic.Bool // its calls were late in the watchdog's last round
	// down spares it the lower bound. It follows stalled, except in a group that answers in clumps.
	down atomic.Bool
	// Only the watchdog uses these: how long it has been stalled, and for how much longer its last stall is remembered.
	stalledFor, remembered time.Duration
}

// clumpMemory is how long a stall that has ended makes the next one look like a gap between clumps of answers.
const clumpMemory = time.Second

// judge is called in each of the watchdog's rounds in which the group has calls.
func (s *share) judge() (down bool) {
	if s.stalled.Load() {
		s.stalledFor += watchEvery
		down = s.remembered == 0 || s.stalledFor > longestAllowance
	} else if s.stalledFor > 0 {
		s.stalledFor, s.remembered = 0, clumpMemory
	} else {
		s.remembered = max(s.remembered-watchEvery, 0)
	}
	s.down.Store(down)
	return down
}

// admit counts a call as in progress, if there is room. It returns how many then are, or 0 if there is none.
//
// It counts the call before it judges it, or calls that arrive together could all take the last place.
func (a *admission) admit(s *share) int64 { return a.admitWithin(s, a.bound.Load(), 1) }

// admitEmergency ignores the lower bound: the calls that have caused it are not in this one's way.
func (a *admission) admitEmergency(s *share) int64 { return a.admitWithin(s, a.maxCalls, 2) }

// admitWithin lets a group have timesFree times as many calls as are free under bound.
func (a *admission) admitWithin(s *share, bound, timesFree int64) int64 {
	all := a.count(s)
	need := (s.calls.Load()-1)/timesFree + all - 1
	if all > 1 && need >= bound && (need >= a.maxCalls || !s.down.Load()) {
		a.release(s)
		a.refusals.Add(1)
		return 0
	}
	return all
}

func (a *admission) count(s *share) int64 {
	s.calls.Add(1)
	all := a.calls.Add(1)
	if all == 1 {
		signal(a.busy)
		signal(process.busy)
	}
	return all
}

func (a *admission) release(s *share) {
	s.calls.Add(-1)
	a.calls.Add(-1)
}

func (a *admission) mayAwaitMove() bool { return a.moving.calls.Load() < max(a.maxCalls/2, 1) }

// transfer counts a call in another share.
func (a *admission) transfer(from, to *share) {
	to.calls.Add(1)
	from.calls.Add(-1)
}

// A census counts the calls in progress in one round of the watchdog.
type census struct {
	stalled, served, mostServed int64
	shed                        bool // a voter has lately refused one for lack of room
}

func (c *census) add(s *share) {
	down := s.judge()
	if calls := s.calls.Load(); down {
		c.stalled += calls
	} else {
		c.served, c.mostServed = c.served+calls, max(c.mostServed, calls)
	}
}

func (a *admission) lowerBound() int64 { return max(a.maxCalls/standingShare, min(a.maxCalls, 64)) }

// atOnce returns how many steps one method may take at a time, if it wants so many. It leaves room for other calls.
func (c *Client) atOnce(wanted int) int { return min(wanted, max(int(c.admission.lowerBound()/4), 1)) }

// review lowers or lifts the bound.
func (a *admission) review(now time.Duration, c census) {
	lower, refusals := a.lowerBound(), a.refusals.Load()
	if now-a.crowdedAt > calmAfter {
		a.crowdedFrom, a.standing = now, false
	}
	refused, stood := refusals > a.lastRefusals, now-a.crowdedFrom
	a.standing = a.standing || stood >= standingAfter && (refused || c.shed) || stood >= longestBacklog
	if c.served+c.mostServed >= lower || a.standing && refused {
		a.crowdedAt = now
	}
	a.lastRefusals = refusals
	if a.standing {
		a.bound.Store(min(lower+c.stalled+a.moving.calls.Load(), a.maxCalls))
	} else {
		a.bound.Store(a.maxCalls)
	}
}
