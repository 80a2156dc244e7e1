package proxy

import (
	"bytes"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
)

// A write need not wait for the reply to the write before it, if both go to one group. It names that write, and the group applies
// it only after that one. If it comes early, as it may in a failover, it has no effect, and is made anew in its turn.

// A link is what a write needs for that.
type link struct {
	*client.Link
	words [][]byte
	group int
	// conclude turns the fleet's answer into the program's reply.
	conclude func([]byte, error) []byte
	// broken means that the write was not applied under this link, so it is no use to follow it.
	broken atomic.Bool
}

// linkFor returns the link of a write to one hash slot, if it can have one.
func (c *conn) linkFor(r *request, words [][]byte) *link {
	const wordsOfAfter = 3
	switch name := r.command.Name; {
	case c.sequence.unordered, r.command.hasID(words), len(words)+wordsOfAfter > resp.MaxWords, r.bytes > resp.MaxFrame/2:
	case name == "GETEX", name == "SESSION.ATOMIC": // the first may be a read
	case c.server.cfg.Fleet.TakesLinks(words[1]):
		return &link{Link: client.NewLink(words[1]), words: words, group: c.groupOf(r)}
	}
	return nil
}

// awaitLink waits until a write may be sent. It returns the link that the write must follow, or nil if the job before has ended.
func awaitLink(own *link, before *job) *client.Link {
	if before != nil && before.link != nil && before.link.group == own.group {
		select {
		case <-before.link.Queued():
			if !before.link.broken.Load() {
				return before.link.Link
			}
		case <-before.ended:
		}
	}
	awaitJobs(before)
	return nil
}

// sendLinked makes the first attempt at a write that has a link, and reports whether that has settled it.
func (c *conn) sendLinked(r *request, before *job) (settled bool) {
	l := r.link
	earlier := awaitLink(l, before)
	c.takeTurn(r, before, earlier == nil)
	if r.heldBack || r.ctx.Err() != nil || c.isBehindFailure(r) || !c.maySend() {
		return false
	}
	ctx, done := c.callContext(r)
	defer done()
	r.sent = time.Now()
	reply, err := c.server.cfg.Fleet.WriteLinked(ctx, l.words, l.Link, earlier)
	if wasHeldBack(err) || earlier != nil && isOutOfTurn(reply) {
		l.broken.Store(true)
		return false
	}
	if resp.IsNotKept(reply) {
		reply, err = nil, errReplyLost
	}
	c.answer(r, l.conclude(c.server.unlessLost(ctx, r.command, l.words, reply, err)))
	return true
}

// isOutOfTurn reports whether a write that named an earlier one was not performed, and might be in its turn.
// A voter judges its room before the earlier write has freed any, and its user's prefixes must cover that write's key too.
func isOutOfTurn(reply []byte) bool {
	if !isError(reply) {
		return false
	}
	switch firstWord(reply) {
	case "EARLY", "NOPERM":
		return true
	case "OOM":
		return !bytes.Contains(reply, []byte(resp.NoMoreKeys))
	}
	return false
}
