package client

import (
	"math"
	"time"
)

// After a failover or a burst, the calls that have piled up could take all of a leader's time, and each new call would then wait
// behind them. So a call that has waited for oldAfter goes only as the leader has time to spare, and newer ones pass it.
//
// Old calls have a window of their own, as in TCP's slow start. It doubles with each round trip for as long as that
// does not slow the answers, and otherwise shrinks. They always keep a third of what is in flight. See journal/client-backlog.md.
const (
	oldAfter = 40 * time.Millisecond
	// leastBacklogWindow is also the first.
	leastBacklogWindow = 32
	// An answer is slow if it takes half as long again as the quickest, and backlogSlack more.
	backlogSlack = 4 * time.Millisecond
)

// isOld is never true of the client's own questions, for which others wait, or of writes that must keep their order to be of use.
func (c *call) isOld(now time.Duration) bool {
	return now-c.began > oldAfter && c.effect != judging && c.link == nil && c.terms.class != PriorityEmergency
}

// A backlog is a connection's part in this. The group's mutex guards it.
type backlog struct {
	inFlight int
	grown    float64       // beyond leastBacklogWindow
	quickest time.Duration // of the answers, or zero
}

// hasRoom reports whether an old call may be sent, when so many calls of any age are in flight.
// If newer ones are being held back, it may have no more than its third.
func (b *backlog) hasRoom(all int, contended bool) bool {
	return 3*b.inFlight <= all || !contended && b.inFlight < leastBacklogWindow+int(b.grown)
}

// noteReply takes the time that an old call's attempt took, and whether others are still waiting.
func (b *backlog) noteReply(took time.Duration, more bool) {
	b.inFlight--
	if b.quickest == 0 || took < b.quickest {
		b.quickest = max(took, 1)
	}
	switch {
	case !more && b.inFlight == 0:
		*b = backlog{}
	case took <= b.quickest*3/2+backlogSlack:
		b.grown = math.Min(b.grown+1, maxInFlight)
	case b.grown > 0:
		b.grown = math.Max(b.grown-0.5, 0)
	default: // the least window is not what slows them
		b.quickest += (took - b.quickest) / leastBacklogWindow
	}
}
