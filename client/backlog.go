package client

import "time"

// After a failover or a burst, the calls that have piled up could take all of a leader's time, and each new call would then wait
// behind them. So a call that has waited for oldAfter goes only as the leader has time to spare, and newer ones pass it.
//
// Old calls have a window of their own, as in TCP's slow start. It doubles with each round trip for as long as answers take little
// longer than they did before there was a backlog, and otherwise shrinks. They always keep a third of what is in flight. See journal/client-backlog.md.
const (
	oldAfter = 40 * time.Millisecond
	// The least window is so small that those of hundreds of clients together cause no queue.
	firstBacklogWindow, leastBacklogWindow = 32, 2
	// An answer is slow if it takes half as long again as is usual, and backlogSlack more.
	backlogSlack = 2 * time.Millisecond
	// Old calls give way only for newWithin after the last new one, so a bulk job by itself is not slowed.
	newWithin = 100 * time.Millisecond
)

func (c *call) isOld(now time.Duration) bool { return now-c.began > oldAfter && c.mayBePassed() }

// mayBePassed is never true of the client's own questions, for which others wait, or of writes that must keep their order to be of use.
func (c *call) mayBePassed() bool {
	return c.effect != judging && c.link == nil && c.terms.class != PriorityEmergency
}

// A backlog is a connection's part in this. The group's mutex guards it.
type backlog struct {
	inFlight int
	grown    int           // beyond firstBacklogWindow, or short of it
	usual    time.Duration // for an answer, or zero
	newAt    time.Duration // when a call that was not old was last sent
}

// hasRoom reports whether an old call may be sent, when so many calls of any age are in flight.
// If newer ones are being held back, it may have no more than its third.
func (b *backlog) hasRoom(all int, contended bool) bool {
	return 3*b.inFlight <= all || !contended && b.inFlight < firstBacklogWindow+b.grown
}

// noteAnswer takes the time of any call's attempt, and whether others are waiting. The usual time falls
// quickly and rises slowly, so that the queue with which a burst begins does not become usual.
func (b *backlog) noteAnswer(took time.Duration, waiting bool) {
	switch {
	case b.usual == 0:
		b.usual = max(took, 1)
	case took < b.usual:
		b.usual -= (b.usual - took) / 8
	case !waiting:
		b.usual += min(took-b.usual, b.usual) / 16
	}
}

// noteReply takes the time that an old call's attempt took, whether others are still waiting, and whether the voter has lately refused some.
func (b *backlog) noteReply(now, took time.Duration, more, overloaded bool) {
	b.inFlight--
	switch {
	case !more && b.inFlight == 0:
		b.grown = 0
	case took <= b.usual*3/2+backlogSlack || now-b.newAt > newWithin:
		b.grown = min(b.grown+1, maxInFlight)
	case firstBacklogWindow+b.grown > leastBacklogWindow:
		b.grown--
	case !overloaded: // neither the least window nor other clients' calls are what slows them
		b.usual += (took - b.usual) / 32
	}
}
