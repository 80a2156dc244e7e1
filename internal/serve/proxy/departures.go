package proxy

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// A program that is tired of waiting hangs up, connects again and goes on. One Redis server would have run its old commands
// first. Here those may still be waiting for a leader, or be unread. One rule keeps the order:
//
//	No input is handled until every connection that has hung up is in one queue. A command then waits
//	for the writes, within its reach, of all that are ahead of its own connection in that queue.
//
// A connection that has not departed is behind them all. So every wait is for an earlier one, and none waits in a circle.
// hangups.go learns of the hang-ups, and survey.go finds where a connection's writes go. See journal/one-queue-of-departures.md.

// departures are the connections that will send no more, and may have writes that have not ended.
type departures struct {
	mu    sync.Mutex
	queue atomic.Pointer[[]*conn] // in the order of their tickets
	// last is the latest ticket. It rises once that connection is in the queue.
	last atomic.Uint64
}

// A departure is a connection's part in that queue.
type departure struct {
	ticket  atomic.Uint64 // 0 until it has departed
	left    bool          // the queue, for good. departures.mu guards it
	parting parting       // resends.go
	// begun ends when it has departed.
	begun context.Context
	begin context.CancelFunc
	// allStarted is closed when its reader has ended, and so each of its writes has a job, or has ended.
	allStarted chan struct{}
	// progressAt is when a connection that it was waiting for was last seen to get an answer.
	progressAt atomic.Pointer[time.Time]
	progress   progress // progress.go
	survey     survey
	// bequest is set whether or not it has departed. See bequests.go.
	bequest atomic.Pointer[bequest]
	// tour is set while its reader handles a write that goes everywhere. See tours.go.
	tour atomic.Pointer[tour]
}

func (c *conn) hasDeparted() bool { return c.departure.ticket.Load() != 0 }

// depart puts a connection at the end of the queue, unless it has been there. It never waits.
func (c *conn) depart() {
	q, d := &c.server.departures, &c.departure
	q.mu.Lock()
	defer q.mu.Unlock()
	if c.hasDeparted() || d.left {
		return
	}
	ticket := q.last.Load() + 1
	c.parting()
	d.ticket.Store(ticket)
	q.queue.Store(new(append(q.present(), c)))
	q.last.Store(ticket)
	d.begin()
	go c.in.readAhead() // which ends with the survey
}

// departInTurn is for a hang-up that reading has found. Those that the kernel had before it come first.
func (c *conn) departInTurn() {
	c.server.hangUps.catchUp()
	c.depart()
}

// leaveAfterWrites is called when the reader has ended.
func (c *conn) leaveAfterWrites() {
	close(c.departure.allStarted)
	c.makeSurvey()
	if c.jobs.openWrite(anywhere) == nil {
		c.leave()
		return
	}
	c.departInTurn()
	go func() {
		for ended := c.jobs.openWrite(anywhere); ended != nil; ended = c.jobs.openWrite(anywhere) {
			<-ended
		}
		c.leave()
	}()
}

func (c *conn) leave() {
	q := &c.server.departures
	q.mu.Lock()
	defer q.mu.Unlock()
	c.departure.left = true
	if at := slices.Index(q.present(), c); at >= 0 {
		q.queue.Store(new(slices.Concat(q.present()[:at], q.present()[at+1:])))
	}
}

func (q *departures) present() []*conn {
	if queue := q.queue.Load(); queue != nil {
		return *queue
	}
	return nil
}

// A precedence says which departed writes come before a command. The zero value has none.
type precedence struct {
	// upTo is the last ticket that counts. Without it, a stream of departures could hold a command up for ever.
	upTo      uint64
	hashSlots []int
	// onlyUnstarted leaves out the writes that have jobs.
	onlyUnstarted bool
	// onlyOnKeys leaves out the writes that go everywhere.
	onlyOnKeys bool
	// passes, if set, is left out too.
	passes *bequest
	// isNext, if set, reports whether the earlier commands of its own connection have ended. See progress.go.
	isNext func() bool
}

// precedenceIn is for a command that is being handled now.
func (c *conn) precedenceIn(hashSlots []int) precedence {
	p := precedence{upTo: c.server.departures.last.Load(), hashSlots: hashSlots}
	if own := c.departure.ticket.Load(); own != 0 {
		p.upTo = own - 1
	}
	return p
}

// obstacle returns a connection that a command must wait for, and a channel that is closed when that may have changed.
// It prefers the latest, by whose end the others have ended too, as a rule.
func (q *departures) obstacle(p precedence) (*conn, <-chan struct{}) {
	if p.upTo == 0 {
		return nil, nil
	}
	for _, c := range slices.Backward(q.present()) {
		d, p := &c.departure, p
		if d.ticket.Load() > p.upTo {
			continue
		} else if !isClosed(d.survey.made) {
			return c, d.survey.made
		}
		p.onlyOnKeys = p.onlyOnKeys || p.passes.isOf(d) || q.hasToured(c, p.hashSlots)
		switch {
		case !d.survey.all.meets(p):
		case d.survey.unstarted.meets(p) && !isClosed(d.allStarted):
			return c, d.allStarted
		case !p.onlyUnstarted:
			if ended := c.jobs.openWrite(p.hashSlots); ended != nil {
				return c, ended
			}
		}
	}
	return nil, nil
}

func (q *departures) holdUp(p precedence) bool {
	c, _ := q.obstacle(p)
	return c != nil
}

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

var errBehindDeparted = errors.New("the writes of a program that has hung up are still waiting for the fleet")

// awaitDeparted is the only wait for another connection's writes. After an error, the command must not be sent.
//
// If the command's own program has gone, nobody would see it fail. So it waits beyond the end of ctx, and a write then has
// the time that afterDeparted gives it. A program that is still there gets its error in time, or its library would resend.
func (c *conn) awaitDeparted(ctx context.Context, p precedence, writes bool) error {
	over, last := ctx.Done(), c.wanted
	if writes {
		last = c.owed
	}
	for q := &c.server.departures; ; {
		other, changed := q.obstacle(p)
		if other == nil {
			return nil
		}
		wait := &departedWait{other, p.isNext}
		c.departure.progress.beginWait(wait)
		// Some writes cease to be obstacles before they end: see tours.go.
		isSame := func() bool { _, now := q.obstacle(p); return now == changed }
		for answered := other.answered.Load(); !isClosed(changed) && isSame(); {
			select {
			case <-changed:
			case <-time.After(min(c.server.moment(), probeTime)):
			case <-c.whole.Done():
				c.departure.progress.endWait(wait)
				return errAbandoned
			case <-over:
				if !c.hasDeparted() || last.Err() != nil {
					c.departure.progress.endWait(wait)
					return errBehindDeparted
				}
				over = last.Done()
			}
			if now := other.answered.Load(); now != answered {
				answered = now
				c.answered.Add(1) // for those that wait for this connection in turn, too
				c.departure.progressAt.Store(new(time.Now()))
			}
		}
		c.departure.progress.endWait(wait)
	}
}

// creditEnds returns the deadline of a departed connection's commands, whose time counts from the last answer to those that
// they waited for. With the moment, it outlasts a write that they waited for and that was begun at that answer. It may be zero.
func (c *conn) creditEnds() time.Time {
	if progressAt := c.departure.progressAt.Load(); progressAt != nil && c.hasDeparted() {
		return progressAt.Add(c.server.cfg.Timeout + c.server.moment())
	}
	return time.Time{}
}

// afterDeparted returns the context of a write that has waited, which lasts until creditEnds at least.
func (c *conn) afterDeparted(ctx context.Context) (_ context.Context, done func()) {
	ends := c.creditEnds()
	if deadline, has := ctx.Deadline(); !has || !ends.After(deadline) || c.owed.Err() != nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), ends)
	stop := context.AfterFunc(c.owed, cancel)
	return ctx, func() { stop(); cancel() }
}

// makeUpForWait does the same for a request. A program that has closed only its sending side still wants its reads.
func (c *conn) makeUpForWait(r *request) {
	ends := c.creditEnds()
	if ends.IsZero() {
		return
	}
	if r.writes {
		if ctx, done := c.afterDeparted(r.ctx); ctx != r.ctx {
			r.done()
			r.ctx, r.done = ctx, done
		}
	} else if r.ctx.Err() != nil && time.Until(ends) > 0 {
		r.done()
		r.ctx, r.done = context.WithDeadline(c.wanted, ends)
		c.timedOut.Store(false)
	}
}

// queueBehindDeparted sets what a request's job must wait for. The reader itself waits for the
// writes that have no jobs yet, since the request would otherwise keep the room that those need.
func (c *conn) queueBehindDeparted(r *request) (err error) {
	q, p := &c.server.departures, c.precedenceIn(r.hashSlots)
	if !q.holdUp(p) {
		return nil
	}
	if first := (precedence{upTo: p.upTo, hashSlots: p.hashSlots, onlyUnstarted: true}); q.holdUp(first) {
		ctx, done := c.untilOverdue(r.ctx, r.due, r.hashSlots)
		c.holdUpReader(func() {
			first.passes, first.isNext = c.passBequest(ctx, r, first), c.jobs.isEmpty
			err = c.awaitDeparted(ctx, first, r.writes)
		})
		done()
		c.makeUpForWait(r)
	}
	p.onlyOnKeys = true
	if q.holdUp(p) {
		r.behind = p.upTo
	}
	return err
}

// awaitTurnIn is a job's wait. It ends early only if the connection breaks, after which nothing is sent.
// The reader has already waited for the writes that go everywhere, or has passed them.
func (c *conn) awaitTurnIn(hashSlots []int, r *request, earlier []*job, before *job) {
	if r.behind != 0 {
		isOpen := func(j *job) bool { return j != nil && !isClosed(j.ended) }
		isNext := func() bool { return !isOpen(before) && !slices.ContainsFunc(earlier, isOpen) }
		_ = c.awaitDeparted(context.Background(), precedence{upTo: r.behind, hashSlots: hashSlots, onlyOnKeys: true, isNext: isNext}, false)
	}
	awaitJobs(earlier...)
}

// awaitToList is a listing's wait. If that ends early, its context has ended or its connection has broken, and it sends nothing.
func (c *conn) awaitToList(hashSlots []int) {
	_ = c.awaitDeparted(c.stretch.ctx, c.precedenceIn(hashSlots), false)
}

// awaitHolders is for a command that also reaches the sessions for which some aliases are reserved, and only the fleet knows those.
func (c *conn) awaitHolders(ctx context.Context, writes bool, aliases ...[]byte) error {
	if err := c.awaitDeparted(ctx, c.precedenceIn(nil), writes); err != nil { // for the surveys, which as a rule find no write
		return err
	}
	p := c.precedenceIn(anywhere)
	if !c.server.departures.holdUp(p) {
		return nil
	}
	holders := make([][][]byte, len(aliases))
	var asking sync.WaitGroup
	for i, alias := range aliases {
		asking.Go(func() {
			reply, err := c.sendRead(ctx, func() ([]byte, error) { return c.server.cfg.Fleet.Read(ctx, [][]byte{[]byte("ALIAS.GET"), alias}) })
			if err == nil && reply[0] == '*' && len(elements(reply)) > 0 { // the command's own steps will meet any refusal again
				holders[i] = [][]byte{keyOf(reply)}
			}
		})
	}
	asking.Wait()
	if ctx.Err() != nil {
		return errBehindDeparted
	}
	p.hashSlots = hashSlotsOf(slices.Concat(holders...))
	if err := c.awaitDeparted(ctx, p, writes); err != nil {
		return err
	} else if !c.maySend() {
		return errAbandoned
	}
	return nil
}

// holdUpStranger runs a wait of a connection that has not logged in. Its input is not read ahead, so it
// has no survey, and everybody would wait with it if it departed. It is closed then, with none of its commands applied.
func (c *conn) holdUpStranger(wait func()) {
	defer context.AfterFunc(c.departure.begun, c.abort)()
	wait()
}
