package client

import "time"

// A program that has fallen behind makes each call just before its deadline. If those were sent, the group would
// spend all its time on answers that come too late, and the program would never catch up. So once an answer has come too late, a
// busy connection sends no new call that has less time left than answers take. See journal/past-capacity.md.

// answerTimes are a connection's part in this. The group's mutex guards them.
type answerTimes struct {
	// recent rises slowly and falls quickly, so that it follows a queue and not a stall.
	recent, quickest time.Duration
	// lateAt is when a reply last came after its caller's deadline, or zero.
	lateAt time.Duration
}

// noteAnswer takes the time of one attempt in each packet.
func (a *answerTimes) noteAnswer(took time.Duration) {
	if a.quickest == 0 || took < a.quickest {
		a.quickest = took
	}
	if took < a.recent {
		a.recent -= (a.recent - took) / 4
	} else {
		a.recent = max(a.recent+min(took-a.recent, a.recent)/8, a.quickest)
	}
}

func (a *answerTimes) noteReply(c *call, now time.Duration) {
	if c.terms.until != 0 && now >= c.terms.until {
		a.lateAt = now
	}
}

// lacksTime reports whether a call is to fail unsent. The time in queues counts twice, since it varies.
// A call that has used up its time here, as during a failover, keeps its chance, and so does a write that may have been applied.
func (c *conn) lacksTime(call *call, now time.Duration) bool {
	a := &c.answerTimes
	if a.lateAt == 0 || now-a.lateAt > liftAfter || c.inFlight.len < busyInFlight ||
		call.terms.until == 0 || call.aging.inDoubt || !call.mayBePassed() || call.isOld(now) {
		return false
	}
	needed := 2*a.recent - a.quickest
	if call.preparation.prepares { // its write needs as long again
		needed *= 2
	}
	return call.terms.until-now < needed
}
