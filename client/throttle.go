package client

import (
	"cmp"
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/muster/internal/config/priority"
)

// A voter spends a good part of a call's cost on merely reading it. So in an overload the excess must stay in
// the clients, where it costs the group nothing, and a call that is given up is known not to have been applied.
//
// Each priority therefore has a window of attempts for each group, which treats a refusal as TCP does a lost packet.
// A refusal takes one from the window, and growthPerAnswer says how many answers put it back. Voters refuse the lower
// priorities first, so their windows close first. There is no window until the first refusal. See journal/storms.md.
//
// A call that is held back is only in a list. With a goroutine and a timer it would cost more than one that is
// served, and a process that had once fallen behind would stay there. See journal/bugs/overload-outlasts-its-cause.md.
const (
	growthPerAnswer = 1.0 / 8
	// A window of less than one is a pause between attempts: of probeGap at a half, and fifteen of them at the least.
	leastWindow, probeGap = 1.0 / 16, 10 * time.Millisecond
	// This long after the last refusal a window is lifted, or if calls wait for it, doubles with each round trip.
	liftAfter = 500 * time.Millisecond
	// A call may wait for the window during the first part in holdShare of its time.
	holdShare = 2
	// Calls are held in about the order in which their time ends. So a search for those that are due
	// stops after passing mostPassed that are not, except once in searchEvery.
	mostPassed, searchEvery = 16, 250 * time.Millisecond
)

var errHeldBack = errors.New("the group refuses calls of this priority for lack of room")

// A throttle holds back the calls of one priority to one group. The group's mutex guards it.
type throttle struct {
	window                 float64 // zero if there is none
	refusedAt, pausedUntil time.Duration
	// held wait for the window, and old also for that in backlog.go. Only while there is a window do those count as held back.
	held, old  callList
	searchedAt time.Duration // when they were last searched to their ends
}

// throttles are a group's, and classCounts a connection's attempts in flight. Both are by priority.
type (
	throttles   [PriorityEmergency + 1]throttle
	classCounts [PriorityEmergency + 1]int
)

// hasRoom reports whether an attempt may be sent beside so many of its priority.
func (t *throttle) hasRoom(inFlight int, now time.Duration) bool {
	return t.window == 0 || now >= t.pausedUntil && inFlight < max(int(t.window), 1)
}

// heldUntil is when a call fails if it is still held back. A write that may have been
// applied waits for as long as it has, since only another attempt can tell its outcome.
func (c *call) heldUntil() time.Duration {
	until := min(c.expires, cmp.Or(c.terms.until, c.expires))
	if c.aging.inDoubt {
		return until
	}
	return c.began + (until-c.began)/holdShare
}

// used returns how much of the window so many attempts take.
func (t *throttle) used(inFlight int) float64 {
	return min(float64(inFlight), cmp.Or(t.window, math.MaxFloat64))
}

// refused narrows the window for an attempt that was one of so many in flight. One round trip at most halves it.
// It is the end of a burst that is refused, so what is still in flight by then says little of what the group takes.
func (t *throttle) refused(c *call, inFlight int, now time.Duration) {
	t.window, t.refusedAt = max(t.used(inFlight)-1, c.windowUsed/2, leastWindow), now
	t.pause(now)
}

func (t *throttle) answered(now time.Duration) {
	if now-t.refusedAt > liftAfter {
		t.window++
	} else {
		t.window += growthPerAnswer
	}
	t.pause(now)
}

func (t *throttle) pause(now time.Duration) {
	t.pausedUntil = 0
	if t.window < 1 {
		t.pausedUntil = now + time.Duration(float64(probeGap)*(1/t.window-1)*(0.5+rand.Float64()))
	}
}

// expire fails the calls that have been held for too long. It returns how many it has looked at.
func (ts *throttles) expire(now time.Duration) (seen int) {
	for i := range ts {
		t, passes := &ts[i], mostPassed
		if t.window == 0 {
			continue
		}
		if now-t.searchedAt >= searchEvery {
			t.searchedAt, passes = now, math.MaxInt
		}
		seen += expireHeld(&t.held, now, passes) + expireHeld(&t.old, now, passes)
	}
	return seen
}

func expireHeld(l *callList, now time.Duration, passes int) (seen int) {
	for c := l.first; c != nil && passes > 0; seen++ {
		next := c.next
		if now >= c.heldUntil() {
			l.remove(c).finish(nil, errHeldBack)
		} else {
			passes--
		}
		c = next
	}
	return seen
}

func (ts *throttles) held() (calls int) {
	for i := range ts {
		calls += ts[i].held.len
		if ts[i].window != 0 {
			calls += ts[i].old.len
		}
	}
	return calls
}

// waiting also counts the calls that are only old.
func (ts *throttles) waiting() (calls int) {
	for i := range ts {
		calls += ts[i].held.len + ts[i].old.len
	}
	return calls
}

// released returns the held calls of the highest priority that may send one now, or nil. The group's mutex must be held, as for all below.
func (c *conn) released(now time.Duration) *callList {
	for class := len(c.classes) - 1; class >= 0; class-- {
		t := &c.group.throttles[class]
		for t.held.len > 0 && t.held.first.isOld(now) {
			t.old.push(t.held.remove(t.held.first))
		}
		switch {
		case !t.hasRoom(c.classes[class], now):
		case t.old.len > 0 && c.backlog.hasRoom(c.inFlight.len, t.held.len > 0):
			return &t.old
		case t.held.len > 0:
			return &t.held
		}
	}
	return nil
}

// nextCall takes the next call that may be sent, if there is one, and holds back the queued calls before it that may not.
func (c *conn) nextCall(now time.Duration) *call {
	g := c.group
	for g.queue.len > 0 {
		call := g.queue.remove(g.queue.first)
		t := &g.throttles[call.terms.class]
		if t.held.len == 0 && now-t.refusedAt > liftAfter {
			t.window = 0
		}
		switch {
		case call.isOld(now):
			t.old.push(call)
		case t.held.len == 0 && t.hasRoom(c.classes[call.terms.class], now) && (t.window == 0 || t.old.len == 0):
			return call
		default:
			t.held.push(call)
		}
	}
	held := c.released(now)
	if held == nil {
		return nil
	}
	call := held.remove(held.first)
	call.sentOld = held == &g.throttles[call.terms.class].old
	return call
}

// countSent gives an attempt its place in the window.
func (c *conn) countSent(call *call) {
	class := call.terms.class
	c.classes[class]++
	if call.sentOld {
		c.backlog.inFlight++
	} else {
		c.backlog.newAt = call.sentAt
	}
	call.windowUsed = c.group.throttles[class].used(c.classes[class])
}

// countReply frees an attempt's place, and moves the window by its outcome.
func (c *conn) countReply(call *call, v verdict, failure error, now time.Duration) {
	class := call.terms.class
	switch t := &c.group.throttles[class]; {
	case v == answered && t.window != 0:
		t.answered(now)
	case v == notApplied && isShed(failure) && class != priority.Auto: // which only the client's own questions have
		t.refused(call, c.classes[class], now)
		c.group.shedAt.Store(int64(now))
	}
	c.classes[class]--
	if call.sentOld {
		c.backlog.noteReply(now, now-call.sentAt, c.group.throttles.waiting() > 0, c.group.throttles[class].window != 0)
	}
}

// isShed reports whether a voter has refused a call because it is overloaded.
func isShed(failure error) bool {
	reply, _ := failure.(errorReply)
	return strings.HasPrefix(string(reply), "TRYAGAIN overloaded")
}
