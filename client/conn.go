package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/store/cacheline"
	"example.com/muster/internal/store/writeid"
)

const (
	// maxInFlight is about what a voter takes from one connection. In an overload the
	// excess therefore waits in the group's queue, where a call that is given up
	// costs the fleet nothing and is known not to have been applied.
	maxInFlight = 4096
	// maxWrite is the size at which a batch takes no more commands.
	maxWrite = 256 << 10
	// drainTime is how long a voter that has turned one call away has to answer
	// the others in flight. Those answers keep their outcomes certain.
	drainTime = 100 * time.Millisecond
)

// A conn carries a group's calls to one voter. Its replies come in the order of its commands.
type conn struct {
	group  *group
	addr   string
	ctx    context.Context // ends when the conn is reset, or the client closed
	cancel context.CancelFunc
	// patience is how long after it began a call may be sent, if it is ever sent here. It is set while connecting.
	patience time.Duration
	idWindow time.Duration // the voter's, which is learned with it
	// follower has spliced it, unless that is empty. It is then replaced at renewAt. See detour.go.
	follower string
	renewAt  time.Duration
	accepted atomic.Bool // its voter has taken the direct connection, whether or not the handshake has ended
	// See position.go. The continuity is set while connecting.
	number     uint64
	continuity continuity
	// forgetful is set if the voter had no record of a write.
	forgetful atomic.Bool

	// sending is held from the making of a batch until it is written. It is taken before the group's mutex.
	sending sync.Mutex
	gathers atomic.Bool // writing never waits, so any goroutine may send

	// Only takeReplies uses these.
	arrivals []arrival
	latest   *written
	turn     turn

	// The group's mutex guards these.
	socket   *socket // nil until it is connected
	inFlight inFlight
	classes  classCounts   // see throttle.go
	interim  interim       // see raw.go
	backlog  backlog       // see backlog.go
	spacing  spacing       // see spacing.go
	deadline deadline      // see deadline.go
	silence  time.Duration // for which calls have been in flight with no input, as the watchdog counts
	// answerTimes: see timeleft.go.
	answerTimes answerTimes
	// lostSince says whether the group may have lost IDs since each of some other continuities. See doubt.go.
	lostSince map[doubt]bool
	inNoEra   bool // its voter was, when it gave the continuity
}

// learnIDWindow takes the voter's answer to CLIENT IDWINDOW. A call may itself be a repeat that began
// as the window ended, so its last attempt must end within the time for which the ID is kept beyond that.
func (c *conn) learnIDWindow(reply []byte, err error) error {
	seconds, err := numberOf(reply, err)
	c.idWindow = time.Duration(seconds) * time.Second
	if err == nil {
		c.group.client.idWindow.Store(int64(c.idWindow))
	}
	c.patience = writeid.AttemptLifetime(c.idWindow) - lastAttemptTime
	return err
}

// write sends the queued calls in batches, until the group stops using c.
func (c *conn) write() {
	context.AfterFunc(c.ctx, func() { c.fail(ErrClosed) })
	c.gathers.Store(coalesce.Gather(c.socket.raw()))
	footprint := c.footprint()
	c.group.mu.Lock()
	c.group.footprint = footprint
	c.group.mu.Unlock()
	c.group.client.workers.Go(func() { c.fail(coalesce.Serve(c.socket.raw(), footprint, c.takeReplies)) })
	for {
		c.sending.Lock()
		next := c.sendBatch(true, 0)
		c.sending.Unlock()
		if next == disused {
			return
		}
		if next != moreToSend {
			<-c.group.wake
			// Go runs a goroutine right after the one that woke it, so each batch
			// would hold one call. Callers that are ready to run go first.
			runtime.Gosched()
		}
	}
}

// footprint has what is used for each packet. A process with many connections finds none of that in its cache.
func (c *conn) footprint() (f cacheline.Footprint) {
	f.Add(c)
	f.Add(c.socket)
	f.Add(c.socket.raw())
	f.Add(c.group)
	f.Add(&c.group.client.losses)
	if secure, is := c.socket.Conn.(*tls.Conn); is {
		f.AddTLS(secure)
	}
	return f
}

// What is left after a batch.
type remainder int

const (
	allSent      remainder = iota // that may be for now
	moreToSend                    // at once
	heldForLater                  // see spacing.go
	disused                       // the group no longer uses the connection
)

// sendNow sends a batch from the caller's goroutine, which saves waking the group's. It leaves to that one whatever
// would have to wait. The connection is the one that the group had when the calls were queued, or nil.
func (g *group) sendNow(c *conn, grace time.Duration) (held bool) {
	next := moreToSend
	locked := c != nil && c.gathers.Load() && c.sending.TryLock()
	if locked {
		next = c.sendBatch(false, grace)
		c.sending.Unlock()
	}
	if next == moreToSend || next == disused {
		signal(g.wake)
	}
	return next == heldForLater
}

var idleBatches = sync.Pool{New: func() any { return new([]byte) }}

// sendBatch needs c.sending to be held.
func (c *conn) sendBatch(mayWait bool, grace time.Duration) (next remainder) {
	batch := idleBatches.Get().(*[]byte)
	*batch, next = c.nextBatch((*batch)[:0], grace)
	var writeErr error
	if len(*batch) > 0 {
		_, writeErr = c.socket.Write(*batch)
		c.socket.bytes.Add(int64(len(*batch)))
	}
	idleBatches.Put(batch)
	all, err := coalesce.Flush(c.socket.raw(), mayWait)
	if err := cmp.Or(writeErr, err); err != nil {
		c.fail(err)
	}
	if !all && next != disused {
		return moreToSend
	}
	return next
}

// nextBatch moves calls from the queue into flight, and appends their commands to batch.
func (c *conn) nextBatch(batch []byte, grace time.Duration) ([]byte, remainder) {
	g := c.group
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn != c {
		return batch, disused
	}
	g.queue.first.prefetch()
	now, wall := clocks()
	held := c.holds(now, grace)
	if held {
		return batch, heldForLater
	}
	if g.queue.len > 0 {
		c.spacing.noteSend(now, g.queue.len+c.inFlight.len)
	}
	if c.gathers.Load() { // so the poller serves it
		coalesce.Attend(c.socket.raw(), g.regular.attendant, c.inFlight.len+g.queue.len >= busyInFlight)
	}
	g.flusher = nil
	c.noteLogTime(false)
	for c.inFlight.len < maxInFlight {
		if len(batch) >= maxWrite {
			return batch, moreToSend
		}
		call := c.nextCall(now)
		if call == nil {
			break
		}
		if next := g.queue.first; next != nil { // which has been prefetched
			next.prefetchBody(len(next.body))
			next.next.prefetch()
		}
		call.expires = min(call.expires, call.began+c.patience-g.uncounted(call, wall, now))
		if now >= call.expires {
			call.finish(nil, errNoAnswer)
			continue
		}
		if c.lacksTime(call, now) {
			call.finish(nil, errHeldBack)
			continue
		}
		if err := c.withhold(call); err != nil {
			call.finish(nil, err)
			continue
		}
		call.sent, call.sentAt = true, now
		c.inFlight.push(call)
		c.countSent(call)
		batch = call.appendTo(c.deadline.precede(batch, call, now))
		c.interim.due += call.interimReplies
		if call.followsDeadline {
			c.interim.due++
		}
		if call.followsLogTime {
			c.interim.due++
		}
	}
	return batch, allSent
}

// An arrival is a reply on its way from the socket to its call.
type arrival struct {
	call    *call
	reply   []byte
	err     error
	verdict verdict
	// written has the connection's latest position, which is this call's if it is a write.
	written *written
}

// takeReplies reads from the socket once, and gives each reply to its call. It may run on the poller's goroutine, so it calls none of the program's code.
func (c *conn) takeReplies(by *coalesce.Attendant) (err error) {
	t := &c.turn
	defer t.unsent.send(0)
	var lent loan
	if c.gathers.Load() { // so the read does not wait
		lent = c.socket.borrow(by)
	}
	defer c.socket.giveBack(lent)
	err = c.socket.fill()
	if err != nil {
		return err
	}
	t.reader, t.readAt, t.inScratch = by, time.Now(), lent.by != nil
	for err == nil {
		var reply []byte
		reply, err = c.socket.next()
		if reply == nil {
			break
		}
		if c.group.client.guesses.take(reply, t) || c.group.listeners.take(reply) {
			continue
		}
		if position, rest := cutPosition(reply); position != nil {
			c.latest, reply = c.written(string(position), nil), rest
		}
		c.arrivals = append(c.arrivals, arrival{reply: reply, err: errorIn(reply), written: c.latest})
	}
	if err != nil && len(c.arrivals) == 0 {
		return err
	}
	c.match(c.arrivals, t.readAt.Sub(epoch))
	for i := range c.arrivals {
		if a := &c.arrivals[i]; a.call != nil {
			a.call.take(a, t)
		}
	}
	clear(c.arrivals)
	c.arrivals = c.arrivals[:0]
	return err
}

// match finds the calls that replies belong to, and acts on what they say of the voter.
func (c *conn) match(arrivals []arrival, now time.Duration) {
	g := c.group
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(arrivals) > c.inFlight.len+c.interim.due {
		c.reset(errBadReply) // or it has been reset already
		return
	}
	if c.inFlight.len == maxInFlight {
		signal(g.wake)
	}
	c.silence = 0
	heard := false
	for i := range min(len(arrivals), prefetchAhead) {
		c.inFlight.prefetch(i)
	}
	for i := range arrivals {
		a := &arrivals[i]
		if i+prefetchAhead < len(arrivals) {
			c.inFlight.prefetch(prefetchAhead)
		}
		if first := c.inFlight.first(); first.followsDeadline {
			first.followsDeadline = false
			c.interim.due--
			_ = c.deadline.learn(a.reply, a.err) // if it was refused, so are the calls
			continue
		}
		if first := c.inFlight.first(); first.followsLogTime {
			first.followsLogTime = false
			c.interim.due--
			_ = c.deadline.learnLogTime(a.reply, a.err)
			c.noteLogTime(false)
			continue
		}
		if c.interim.absorb(c.inFlight.first(), a) {
			continue
		}
		a.call = c.inFlight.pop()
		verdict := judge(true, a.err)
		a.verdict = verdict
		if i == len(arrivals)-1 {
			c.spacing.noteAnswer(now - a.call.sentAt)
			if verdict == answered && a.call.effect != judging {
				c.backlog.noteAnswer(now-a.call.sentAt, g.throttles.waiting() > 0)
				c.answerTimes.noteAnswer(now - a.call.sentAt)
			}
		}
		c.answerTimes.noteReply(a.call, now)
		c.countReply(a.call, verdict, a.err, now)
		heard = heard || verdict == answered && a.call.effect != judging
		if verdict == answered && a.call.effect.writes() && a.written != nil && !a.call.acknowledges && !a.performedNothing() {
			g.noteWrite(a)
		}
		switch {
		case g.conn != c:
		case verdict == answered || verdict == refused || isMoving(a.err) || isShed(a.err):
			g.served()
			c.noteLogTime(true)
			if c.inFlight.len > 0 && i == len(arrivals)-1 {
				g.lateness.lastCallTook = now - a.call.began
			}
		case isLate(a.err): // perhaps because this machine's clock has stood still
			c.deadline.at = 0
		case turnsAway(a.err.(errorReply)):
			if _, _, moved := g.movedAway(a.err); !moved {
				c.leave(a.err)
			}
		}
	}
	if heard {
		g.hearing.at.Store(int64(now))
	}
	if c.released(now) != nil {
		signal(g.wake)
	}
	if g.conn != c && c.inFlight.len == 0 {
		c.reset(errSuperseded)
	}
}

// leave sends no more calls to a voter that has said MOVED or CLUSTERDOWN. The next
// connection resolves the name again, which matters if this voter is a refused copy.
// The group's mutex must be held.
func (c *conn) leave(reply error) {
	g := c.group
	g.conn = nil
	signal(g.wake)
	time.AfterFunc(drainTime, func() { c.fail(errSuperseded) })
	if words := strings.Fields(reply.Error()); words[0] == "MOVED" && len(words) >= 3 && words[2] != c.addr {
		g.turnTo(words[2])
	} else {
		g.failed = fmt.Errorf("%s: %w", c.addr, reply)
		g.suspect()
	}
}

func (c *conn) fail(cause error) {
	c.group.mu.Lock()
	defer c.group.mu.Unlock()
	c.reset(cause)
}

// reset closes the connection, and only then ends the attempts in flight, whose outcomes
// are unknown. It may be called any number of times. The group's mutex must be held.
func (c *conn) reset(cause error) {
	if g := c.group; g.conn == c {
		g.conn = nil
		signal(g.wake)
	}
	c.cancel()
	if c.socket != nil {
		c.socket.Close()
	}
	c.interim = interim{}
	if c.inFlight.len == 0 {
		return
	}
	for failure := fmt.Errorf("%s: %w", c.addr, cause); c.inFlight.len > 0; {
		call := c.inFlight.pop()
		claimed := call.claim()
		if claimed {
			call.flight.repeat(failure)
		} else {
			call.finish(nil, failure)
		}
	}
	signal(c.group.wake)
}
