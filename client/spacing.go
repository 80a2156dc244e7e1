package client

import (
	"slices"
	"sync/atomic"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/store/keyspace"
)

// A packet costs both ends more than a command does, and a leader answers only in rounds. So a busy connection sends
// about once a round, which it judges by how long its answers take. A leader that falls behind thus gets fewer packets.
// A call never waits if it is alone in flight, or if the connection has seldom sent of late. See journal/client-on-one-thread.md.
const (
	// The gap between two sends is one part in gapShare of what an answer takes beyond quickAnswer, up to longestGap.
	quickAnswer, gapShare, longestGap = 2 * time.Millisecond, 3, 4 * time.Millisecond
	// A call that is in a hurry waits for one part in hurryShare of that.
	hurryShare = 2
	// fullBatch is so many calls that their packet is a small part of their cost.
	fullBatch = 16
	// After loneCalls in a row that had a connection to themselves, the next is expected to.
	loneCalls = 4
	// longestGrace bounds how long a pipeline has to send its calls itself, once they are due. See rhythm.
	longestGrace = 3 * time.Millisecond
)

// A spacing is a connection's part in this. The group's mutex guards it.
type spacing struct {
	answerTime       time.Duration // smoothed
	last, beforeLast time.Duration // when it sent
	sends            atomic.Uint64
	lone             int  // how many calls in a row have been sent with no other queued or in flight
	hurried          bool // some call in the queue is
	alarm            coalesce.Alarm
	alarmAt          time.Duration // zero unless the queue is being held
}

func (s *spacing) noteAnswer(took time.Duration) {
	s.answerTime += (min(took, 2*gapShare*longestGap) - s.answerTime) / 8
}

func (s *spacing) noteSend(now time.Duration, calls int) {
	s.lone++
	if calls > 1 {
		s.lone = 0
	}
	s.last, s.beforeLast = now, s.last
	s.sends.Add(1)
}

// due returns when so many calls may be sent, behind so many that are in flight.
func (s *spacing) due(queued, inFlight int) time.Duration {
	gap := min((s.answerTime-quickAnswer)/gapShare, longestGap)
	if queued == 0 || queued >= fullBatch || inFlight == 0 || gap <= 0 {
		return 0
	}
	if s.hurried {
		gap /= hurryShare
	}
	return min(s.last+gap, s.beforeLast+2*gap)
}

// holds reports whether the queue is to wait. If so, the group's goroutine will be woken when it is due,
// or a grace later. The group's mutex must be held, as for all below but send.
func (c *conn) holds(now, grace time.Duration) bool {
	g, s := c.group, &c.spacing
	due := s.due(g.queue.len, c.inFlight.len)
	if now < due && g.throttles.waiting() == 0 {
		if at := due + grace; s.alarmAt <= now || at < s.alarmAt || s.alarmAt <= due && grace > 0 {
			s.alarmAt = at
			g.client.poller.WakeAfter(&s.alarm, at-now, g.wake)
		}
		if grace == 0 {
			g.flusher = nil
		}
		return true
	}
	if s.alarmAt != 0 {
		s.alarm.Stop()
	}
	s.alarmAt, s.hurried = 0, false
	return false
}

// isHolding reports whether the queue waits for its connection's alarm.
func (g *group) isHolding() bool { return g.conn != nil && g.conn.spacing.alarmAt != 0 }

// isForgotten reports whether the queue has been waiting for a Flush, with no alarm set.
func (g *group) isForgotten(now time.Duration) bool {
	return g.flusher != nil && !g.isHolding() && g.queue.len > 0 && now-g.queue.first.began > longestGrace
}

// A rhythm is how often a pipeline is flushed. Waking the group's goroutine costs as much as the packet that it sends.
// So calls that are held are left to a pipeline which keeps coming back, and not to one that may now be waiting for them.
type rhythm struct{ last, gap time.Duration }

// grace notes a Flush, and returns how long calls that fall due may wait for the next.
func (r *rhythm) grace(now time.Duration) time.Duration {
	r.gap += (min(now-r.last, 2*longestGrace) - r.gap) / 4
	r.last = now
	if r.gap > longestGrace {
		return 0
	}
	return min(3*r.gap, longestGrace)
}

func (c *call) isHurried() bool { return c.hurried || c.terms.class == PriorityEmergency }

// needsWaking follows the queueing of a call in no turn. If it reports true, the group's goroutine must be woken.
// Otherwise other calls were before this one, and that goroutine is due to send all.
func (g *group) needsWaking(c *call) bool {
	needed := g.queue.len == 1 || g.flusher != nil || g.isHolding() && (g.queue.len == fullBatch || c.isHurried())
	g.flusher = nil
	return needed
}

// quietConn returns the connection if the queue has one call, and that has had only one at a time of late.
// The callers that one packet of replies has woken would otherwise miss the round that the first of them begins.
func (g *group) quietConn() *conn {
	if c := g.conn; c != nil && g.queue.len == 1 && c.inFlight.len == 0 && c.spacing.lone >= loneCalls {
		return c
	}
	return nil
}

// wakeOrSend follows needsWaking, with no mutex held. A lone call's own goroutine sends it, which is sooner than another can be woken.
func (g *group) wakeOrSend(quiet *conn) {
	atOnce := quiet != nil && g.client.poller.MayWrite()
	if atOnce {
		g.sendNow(quiet, 0)
	} else {
		g.client.poller.WakeInTurn(g.wake)
	}
}

// unsent lists the groups whose queues wait for the end of one turn.
type unsent []unsentGroup

// An unsentGroup has the group's connection at the time, if any, and how often that had sent.
type unsentGroup struct {
	group *group
	conn  *conn
	sends uint64
}

// maxUnsent bounds the list of a pipeline that is never flushed.
const maxUnsent = keyspace.HashSlots

// add follows the queueing of a call.
func (u *unsent) add(g *group) {
	switch holding := g.isHolding(); {
	case g.queue.len == 1:
	case g.flusher == u, g.flusher == nil && !holding:
		return
	case g.flusher != nil && holding && g.queue.len != fullBatch: // that pipeline has the connection in its cache, and is about to come back
		return
	}
	g.flusher = u
	entry := unsentGroup{group: g, conn: g.conn}
	if g.conn != nil {
		entry.sends = g.conn.spacing.sends.Load()
	}
	if len(*u) < maxUnsent {
		*u = append(*u, entry)
	}
}

// send sends what is due. With a grace, it keeps the rest for its next call.
func (u *unsent) send(grace time.Duration) {
	*u = slices.DeleteFunc(*u, func(e unsentGroup) bool {
		held := e.group.sendNow(e.conn, grace)
		return !held || grace == 0 || e.conn.spacing.sends.Load() != e.sends
	})
}

// A regular is the pipeline that makes most of a group's calls, if one does. It is found as in
// Boyer and Moore's vote, and is offered the replies to read. The group's mutex guards it.
type regular struct {
	attendant *coalesce.Attendant
	lead      int
}

// From so many calls in flight, a regular reads its own replies even in a process that is quiet.
const busyInFlight = 8

// longestLead bounds how many calls of others it takes to replace the regular.
const longestLead = 32

func (r *regular) vote(a *coalesce.Attendant) {
	switch {
	case a == r.attendant:
		r.lead = min(r.lead+1, longestLead)
	case r.lead > 0:
		r.lead--
	default:
		r.attendant = a
	}
}
