package frontend

import (
	"time"

	"example.com/muster/internal/serve/frontend/resp"
)

// A client that writes a whole pipeline before it reads is read ahead (queue.go), but only while memory allows.
// After that each side would wait for the other for ever. So the voter reads on, keeps only a count of the
// commands, and owes each an error. It runs none again, and closes the connection once the client has all its replies.

const (
	// deadlockAfter is for how long such a client must have taken no reply.
	deadlockAfter = 5 * time.Second
	// owedStep is how often the voter looks whether there is room for the errors.
	owedStep = 100 * time.Millisecond

	pipelineTooLong = resp.Failure("ERR not run, since the pipeline is too long: read replies while you write, or divide it")
)

// A deadlock is what a connection keeps to find one, and to end it.
type deadlock struct {
	unsent int           // as last seen
	at     time.Duration // see hasLasted
	found  bool
	owed   int
}

// watchForDeadlock is for a paused connection.
func (c *Conn) watchForDeadlock(isStuck bool) {
	d, unsent := &c.deadlock, c.wire.Unsent()
	isStuck, d.unsent = isStuck && unsent == d.unsent && !c.order.unordered, unsent
	if hasLasted(&d.at, isStuck, c.service.turnEnded, deadlockAfter) && c.wire.Unread() > c.wire.Ahead()+c.unparsed {
		d.found, c.transaction, c.wait.wanted = true, nil, 0
		c.service.deadlocked[c] = struct{}{}
	}
}

// skip is take for a connection that was deadlocked.
func (c *Conn) skip(data []byte) (n int, more bool) {
	words, n, err := c.framer.Next(nil, data, resp.MaxFrame)
	switch {
	case err == resp.ErrIncomplete:
	case err == resp.ErrTooBig || err == nil && len(words) > 0:
		c.deadlock.owed++
	case err != nil:
		c.ending = true
	}
	return n, err != resp.ErrIncomplete
}

// payOwedErrors returns when to call it again, which is no later than wake.
func (s *Service) payOwedErrors(now, wake time.Duration) time.Duration {
	for c := range s.deadlocked {
		wake = min(wake, now+owedStep)
		for ; c.deadlock.owed > 0 && len(c.bursts) == 0 && c.wire.Unsent() < maxUnread/16; c.deadlock.owed-- {
			c.reply().Fail(pipelineTooLong)
		}
		if c.deadlock.owed == 0 && c.wire.Unsent() == 0 {
			c.Ended()
		}
	}
	return wake
}
