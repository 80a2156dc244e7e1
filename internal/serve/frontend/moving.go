package frontend

import (
	"slices"
	"time"

	"example.com/muster/internal/serve/frontend/resp"
)

// A command that the group refuses because its hash slot is moving has not been applied,
// and never will be here. Only its reply waits, until there is a group to redirect to.
// Stock clients follow MOVED, but some give up after a few hundred milliseconds of TRYAGAIN.
//
// Replies keep their order, so the connection's later ones wait too. A connection that has
// sent CLIENT UNORDERED carries other callers' commands, so it is told TRYAGAIN at once.

const (
	// maxMoveWait bounds how long a move that is stuck holds up a connection's replies.
	maxMoveWait = time.Second
	// moveWaitStep is how late a wait may end. It bounds how often all are looked at.
	moveWaitStep = 10 * time.Millisecond

	isMoving    = resp.Failure("TRYAGAIN moving this key's hash slot to another group")
	staleAnchor = resp.Failure("STALE this anchor is from before a move, or a move is under way: " +
		"send SESSION.GROUPS, and start afresh with each anchor that has changed")
	// Its first word is one on which no library goes on by itself.
	scanAcrossMove = resp.Failure("ERR hash slots have moved since this scan began, or are moving, so it could miss keys: " +
		"reload the map, and scan every group again from cursor 0")
)

// A gap is the place in a burst's out where the reply to such a command belongs.
type gap struct {
	offset   int
	hashSlot int
}

// moveWaits has the bursts that the voter has finished, and that have gaps.
type moveWaits struct {
	bursts []*burst
	seen   placement     // when the bursts were last looked at
	due    time.Duration // when to look again even if that is the same
}

// notServed replies to a command that the group has refused for its hash slot, or leaves a gap.
func (b *burst) notServed(a *pending, e resp.Encoder) {
	s, o, hashSlot := b.conn.service, &b.conn.order, int(a.hashSlot)
	b.conn.noteRedirect(hashSlot, a.writes)
	if !o.unordered {
		o.notServed.add(hashSlot)
	}
	switch {
	case a.watched():
		e.NullArray()
	case o.unordered || s.isElsewhere(hashSlot):
		b.conn.redirect(e, hashSlot)
	default:
		b.gaps = append(b.gaps, gap{len(b.out), hashSlot})
		b.conn.held += gapBytes
	}
}

// gapBytes is what a gap counts for among a connection's unread replies, which bounds their number.
const gapBytes = 256

func (s *Service) awaitMove(b *burst) {
	s.moveWaits.bursts, s.moveWaits.due = append(s.moveWaits.bursts, b), 0
}

// AnswerMoveWaits finishes the bursts whose moves are over, or that have waited long enough. Call it
// at the end of every turn. It returns when the next turn is needed, which is no later than wake.
func (s *Service) AnswerMoveWaits(now, wake time.Duration) time.Duration {
	ws := &s.moveWaits
	if len(ws.bursts) == 0 {
		return wake
	}
	p := s.placement()
	if p == ws.seen && now < ws.due {
		return min(wake, ws.due)
	}
	ws.seen, ws.due = p, now+maxMoveWait
	stillMoving := func(g gap) bool {
		return !s.isElsewhere(g.hashSlot) && (p.ownership == nil || !p.ownership.Serves(g.hashSlot))
	}
	ws.bursts = slices.DeleteFunc(ws.bursts, func(b *burst) bool {
		if until := b.submitted + maxMoveWait; now < until && !b.conn.closed && slices.ContainsFunc(b.gaps, stillMoving) {
			ws.due = min(ws.due, max(until, now+moveWaitStep))
			return false
		}
		b.fillGaps()
		return true
	})
	return now // the connections that this has resumed need a turn
}

func (b *burst) fillGaps() {
	c, from := b.conn, 0
	var out []byte
	for _, g := range b.gaps {
		out, from = append(out, b.out[from:g.offset]...), g.offset
		c.redirect(c.encoder(&out), g.hashSlot)
	}
	out = append(out, b.out[from:]...)
	c.held += len(out) - len(b.out) - len(b.gaps)*gapBytes
	b.out, b.gaps, b.finished = out, nil, true
	c.release()
	c.settle()
}
