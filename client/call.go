package client

import (
	"bytes"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/store/cacheline"
	"example.com/muster/internal/store/keyspace"
)

// A call is one command, through all its attempts. At most one attempt exists at a
// time: it is in its group's queue, or held back, or in flight on one connection.
type call struct {
	command
	effect   effect
	began    time.Duration
	key      []byte // the word that routes it
	hashSlot int    // of the key
	anchored bool   // the key is an anchor, so the call is about a whole group
	// uncovered is set in a fence whose position could be kept only for its anchor's own hash slot.
	uncovered bool
	// skipsFrozen is set in a consumer's call and in a probe, which need not wait for a verdict on a hash slot that is
	// frozen. excusedIn is the continuity in which all the others have been judged for it.
	skipsFrozen bool
	excusedIn   continuity
	// acknowledges is set in an EXPIRED.ACK, whose position is not kept. It does not move
	// with the hash slot that routes it, and its loss only has events delivered again.
	acknowledges bool
	// onlyIn, if set, is the one continuity in which it may be sent. See feedanchor.go.
	onlyIn continuity
	// expires is when the call may no longer be sent, since its ID could be
	// forgotten before the attempt arrives. It is a reading of clock.
	expires time.Duration
	aging   aging // suspend.go
	terms   terms // terms.go
	// preparation is set in a reservation. See begun.go.
	preparation preparation
	// doubtedIn is the continuity of a lasting write's last attempt that may have been applied. See doubt.go.
	doubtedIn continuity
	ownID     ownID
	link      *Link // link.go
	// attempts counts all, and redirects those that were sent on to another group.
	attempts, redirects int
	// interimReplies come before its own, if it is several commands: see raw.go.
	interimReplies int
	// Before all those may come the replies to a CLIENT DEADLINE, and then to a CLIENT LOGTIME.
	followsDeadline, followsLogTime bool

	// The group's mutex guards these.
	list       *callList // the one that it is in, if any
	prev, next *call
	windowUsed float64 // when its last attempt was sent; see throttle.go
	sentAt     time.Duration
	sentOld    bool // see backlog.go

	// Whoever takes the call out of its list ends the attempt: it sets one of reply
	// and err, and then sends to done, which has room.
	reply []byte
	err   error
	sent  bool  // a voter may have received this attempt
	via   *conn // that last took it from the queue
	done  chan struct{}

	flight *flight // if it is one
	// attendant is its pipeline's, if it has one and is no step.
	attendant *coalesce.Attendant
	// hurried is set if it is one of two round trips for which a caller waits. See spacing.go.
	hurried bool
	// reusesReply is set if its reply is not wanted once it has been recycled.
	reusesReply bool
	// readAtOnce is set if it is not wanted once its flight has landed.
	readAtOnce  bool
	replyBuffer []byte

	// abandonedIn is set if its caller has left while it was in flight. It then cannot be
	// reused, and counts among that group's calls until the attempt ends.
	abandonedIn *group

	write *write // is kept for the next asWrite
	task  *task  // is kept for the next taskOf
}

// newCall begins a command. The first argument after its name routes it.
func newCall(words []any) *call { return takeCall(0).begin(words) }

// newCallWith is newCall for one whose next word is a value.
func newCallWith(words []any, value []byte) *call {
	c := takeCall(len(value)).begin(words)
	c.add(value)
	return c
}

func (c *call) begin(words []any) *call {
	c.add(words[:2]...)
	end := len(c.body) - len("\r\n")
	c.key = c.body[end-len(words[1].(string)) : end]
	c.hashSlot = keyspace.HashSlot(c.key)
	c.add(words[2:]...)
	return c
}

// name returns the command's first word, or that of the command inside ONCE.
func (c *call) name() string {
	words := fields{c.body, new(error)}
	if name := words.text(); name != "ONCE" {
		return name
	}
	words.bytes()
	if name := words.text(); name != "AFTER" {
		return name
	}
	words.bytes()
	words.bytes()
	return words.text()
}

// prefetch is for a call that is about to be used, and may be nil. A call waits for milliseconds at each stage, and so leaves the cache.
func (c *call) prefetch() {
	if c != nil {
		cacheline.Prefetch(c)
	}
}

// prefetchBody does the same for the first so many bytes of the room for its command.
func (c *call) prefetchBody(bytes int) { cacheline.PrefetchAll(c.body[:min(bytes, cap(c.body))]) }

// keep copies a reply out of the socket's buffer.
func (c *call) keep(reply []byte) []byte {
	if !c.reusesReply || len(reply) > maxIdleCommand {
		return bytes.Clone(reply)
	}
	c.replyBuffer = append(c.replyBuffer[:0], reply...)
	return c.replyBuffer
}

func (c *call) finish(reply []byte, err error) {
	if g := c.abandonedIn; g != nil {
		g.client.admission.release(&g.share)
		return
	}
	c.reply, c.err = reply, err
	claimed := c.claim()
	if claimed && err == errHeldBack {
		c.flight.client.givenUp.add(c.flight)
		return
	} else if claimed {
		go c.flight.carryOn(true)
	}
	c.done <- struct{}{}
}

// claim is for whoever ends an attempt. It reports true once at most, and only if it is a flight's and no goroutine waits for it.
func (c *call) claim() bool {
	return c.abandonedIn == nil && c.flight != nil && c.flight.watcher.remove(c.flight)
}

// take is finish for a reply, which is still in the socket's buffer. No mutex may be held.
func (c *call) take(a *arrival, t *turn) {
	repeats := a.verdict != answered && c.via.group.mayRepeatAtOnce(a.err) && c.claim()
	if repeats {
		g := c.via.group
		g.mu.Lock()
		defer g.mu.Unlock()
		queued := c.flight.repeat(a.err)
		if queued {
			t.unsent.add(g)
		}
		return
	}
	lands := a.verdict == answered && c.claim()
	var reply []byte
	switch {
	case a.err != nil, c.abandonedIn != nil: // whose caller may still look at its buffers
	case lands && (c.readAtOnce || c.reusesReply && t.inScratch && t.reader == c.attendant):
		reply = a.reply
	default:
		reply = c.keep(a.reply)
	}
	if lands {
		c.reply, c.err = reply, a.err
		c.flight.land(t)
	} else {
		c.finish(reply, a.err)
	}
}

// A callList is a queue from which any call can be removed.
type callList struct {
	first, last *call
	len         int
}

func (l *callList) push(c *call) {
	c.list, c.prev, c.next = l, l.last, nil
	if l.last == nil {
		l.first = c
	} else {
		l.last.next = c
	}
	l.last = c
	l.len++
}

// pushFront is for a list that is not empty.
func (l *callList) pushFront(c *call) {
	c.list, c.prev, c.next = l, nil, l.first
	l.first.prev, l.first = c, c
	l.len++
}

func (l *callList) remove(c *call) *call {
	if c.prev == nil {
		l.first = c.next
	} else {
		c.prev.next = c.next
	}
	if c.next == nil {
		l.last = c.prev
	} else {
		c.next.prev = c.prev
	}
	c.list, c.prev, c.next = nil, nil, nil
	l.len--
	return c
}

func anyCall(*call) bool { return true }

func (l *callList) failIf(chosen func(*call) bool, err error) {
	for c := l.first; c != nil; {
		next := c.next
		if chosen(c) {
			l.remove(c).finish(nil, err)
		}
		c = next
	}
}

var epoch = time.Now()

// clock is monotonic, and cheaper than time.Now.
func clock() time.Duration { return time.Since(epoch) }
