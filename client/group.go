package client

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"example.com/muster/internal/store/cacheline"
)

var (
	errNoAnswer   = errors.New("no answer came in time")
	errSuperseded = errors.New("another voter leads the group now")
)

// A group is the client's way to one group of the fleet: a queue of calls, and a
// connection to the voter that it takes for the leader. A call stays in the queue
// until a connection is ready to send it, so one that fails there was not applied.
type group struct {
	client *Client
	number int
	// anchor is as in the client's map, or empty if that gives the group nothing.
	anchor atomic.Pointer[string]
	share  share
	links  links         // link.go
	wake   chan struct{} // tells run that there may be something to send
	// lastLeader is route.leader, for other groups' searches, which do not hold mu.
	lastLeader atomic.Pointer[string]
	listeners  listeners // notice.go
	hearing    hearing   // silence.go
	// shedAt is when it last refused a call for lack of room, as a reading of clock, or zero.
	shedAt atomic.Int64

	mu        sync.Mutex
	queue     callList
	throttles throttles // throttle.go
	conn      *conn     // that new calls go to; nil if there is none
	closed    bool
	// flusher is set while the queue is left to the end of a turn, such as the Flush of a Pipeline. See spacing.go.
	flusher *unsent
	regular regular
	// footprint is that of the latest connection.
	footprint cacheline.Footprint

	route route
	// failed is why route.leader could not be used, if that is the latest news of it.
	failed error
	// changed is closed and replaced whenever route.leader changes.
	changed chan struct{}
	// redial spaces connections that serve nothing.
	redial backoff

	lateness  lateness    // watchdog.go
	outage    outage      // outage.go
	searching bool        // search.go
	spares    spares      // spare.go
	detour    detourState // detour.go
	audit     audit       // position.go
	logLead   logLead     // suspend.go
	// steadySince is when logLead was first known, or last jumped ahead.
	steadySince time.Duration
}

func newGroup(c *Client, number int, voters []string) *group {
	g := &group{
		client: c, number: number, route: route{leader: voters[0], members: voters},
		wake: make(chan struct{}, 1), changed: make(chan struct{}), audit: audit{turn: make(chan struct{}, 1)},
	}
	g.spares = spares{idle: map[string]*socket{}, asked: map[string]chan struct{}{}, tendedAt: clock() - tendEvery*3/4}
	g.lastLeader.Store(&voters[0])
	g.anchor.Store(new(string))
	return g
}

// send queues a call, and waits until that attempt has ended or ctx has.
// An error reply is returned as an errorReply.
func (g *group) send(ctx context.Context, c *call) (reply []byte, sent bool, err error) {
	g.mu.Lock()
	err = g.enqueue(ctx, c)
	first, quiet := err == nil && g.needsWaking(c), g.quietConn()
	g.mu.Unlock()
	if err != nil {
		return nil, false, err
	}
	if c.link != nil {
		c.link.NoteQueued()
	}
	if first {
		g.wakeOrSend(quiet)
	}
	return g.await(ctx, c)
}

// enqueue begins an attempt, or says why it cannot. g.mu must be held, so that adopt cannot miss the call.
func (g *group) enqueue(ctx context.Context, c *call) error {
	switch {
	case c.ownID.lacksDate:
		return errUndatedID
	case ctx.Err() != nil, !c.aging.inDoubt && c.terms.isWithdrawn():
		return errNoAnswer
	case g.closed:
		return ErrClosed
	case !g.owns(c):
		return errRerouted
	}
	if g.queue.len == 0 { // so a packet is about to be sent
		g.footprint.Prefetch()
	}
	c.sent, c.sentOld = false, false
	g.regular.vote(c.attendant)
	if g.conn != nil && c.isHurried() {
		g.conn.spacing.hurried = true
	}
	g.promote(c)
	switch t := &g.throttles[c.terms.class]; {
	case t.held.len > 0:
		t.held.push(c) // which wakes nobody
	case c.terms.class == PriorityEmergency && g.queue.len >= maxInFlight: // the voter cannot see this queue
		g.queue.pushFront(c)
	default:
		g.queue.push(c)
	}
	return nil
}

// await waits until an attempt has ended, or ctx has.
func (g *group) await(ctx context.Context, c *call) (reply []byte, sent bool, err error) {
	for withdrawn := c.terms.withdrawn; ; withdrawn = nil {
		select {
		case <-c.done:
			return c.reply, c.sent, c.err
		case <-withdrawn:
			g.withdraw(c)
		case <-ctx.Done():
			return g.abandon(c)
		}
	}
}

// withdraw ends an attempt if neither it nor an earlier one can have reached a voter.
func (g *group) withdraw(c *call) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.isQueued(c) && !c.sent && !c.aging.inDoubt {
		c.list.remove(c).finish(nil, g.whyUnanswered())
	}
}

// isQueued reports whether a call waits to be sent, and is not held back by an overload. g.mu must be held.
func (g *group) isQueued(c *call) bool {
	t := &g.throttles[c.terms.class]
	return c.list == &g.queue || c.list == &t.old && t.window == 0
}

// abandon ends the wait for an attempt whose context has ended.
func (g *group) abandon(c *call) (reply []byte, sent bool, err error) {
	g.mu.Lock()
	switch t := &g.throttles[c.terms.class]; {
	case c.list == nil: // the attempt is just ending
		g.mu.Unlock()
		<-c.done
		return c.reply, c.sent, c.err
	case g.isQueued(c):
		c.list.remove(c)
	case c.list == &t.held || c.list == &t.old:
		c.list.remove(c)
		g.mu.Unlock()
		return nil, false, errHeldBack
	default: // it keeps its place, since replies are matched by their order
		c.abandonedIn, c.body = g, nil
		g.client.admission.count(&g.share)
	}
	defer g.mu.Unlock()
	return nil, c.sent, g.whyUnanswered()
}

// whyUnanswered is the error of a call that ran out of time. It is never an
// errorReply, which would be taken for the reply to that call.
func (g *group) whyUnanswered() error {
	why := cmp.Or(g.failed, errNoAnswer).Error()
	_, refuses := errors.AsType[errorReply](g.failed)
	switch leader := g.route.leader; {
	case !g.lateness.stillFollowed:
	case refuses || errors.Is(g.failed, syscall.ECONNREFUSED):
		why += "; no other leader has been elected, so see in `muster status` whether the group has a majority"
	default:
		why += "; a follower says that " + leader + " still leads, so either the group has lost its majority " +
			"or that voter cannot be reached from here, even through a follower, and `muster status` shows which"
	}
	return errors.New(why)
}

// run connects whenever calls wait for a connection, and writes them to it.
func (g *group) run() {
	for g.awaitCalls() {
		g.mu.Lock()
		ready := g.conn != nil // a detour has made it
		if !ready {
			g.conn = g.newConn(g.route.leader)
		}
		c := g.conn
		g.mu.Unlock()

		if !ready {
			if err := g.connect(c); err != nil {
				g.cannotUse(c, err)
				continue
			}
		}
		c.write()
		g.listeners.askAgain()
	}
}

func (g *group) newConn(addr string) *conn {
	ctx, cancel := context.WithCancel(g.client.ctx)
	return &conn{group: g, addr: addr, ctx: ctx, cancel: cancel, number: g.client.conns.Add(1)}
}

// awaitCalls returns when it is time for another connection, or false once the client is closed.
func (g *group) awaitCalls() bool {
	ctx := g.client.ctx
	g.mu.Lock()
	wait, changed, ready := g.redial, g.changed, g.conn != nil
	g.redial.next()
	g.mu.Unlock()
	if wait > 0 && !ready {
		wait.sleepUnless(ctx, changed)
	}
	for ctx.Err() == nil {
		var tick <-chan time.Time
		g.mu.Lock()
		if g.conn != nil {
			g.mu.Unlock()
			return true
		}
		if g.queue.len+g.throttles.waiting() > 0 {
			if g.dialDue(g.outage.leader) {
				g.outage.leader = newDial()
				g.mu.Unlock()
				return true
			}
			tick = time.After(g.outage.tick())
		}
		g.mu.Unlock()
		select {
		case <-g.wake:
		case <-tick:
		case <-ctx.Done():
		}
	}
	return false
}

// connect gives c the spare connection to its voter, if there is one that still works, or else a new one.
func (g *group) connect(c *conn) error {
	if c.follower == "" {
		if s := g.promoteSpare(c.ctx, c.addr); s != nil {
			c.accepted.Store(true)
			ctx, cancel := context.WithTimeout(c.ctx, g.client.options.AttemptTimeout)
			defer cancel()
			if g.begin(ctx, c, s) == nil {
				return nil
			}
		}
	}
	ctx, cancel := context.WithTimeout(c.ctx, g.client.dialTimeout())
	defer cancel()
	s, err := c.open(ctx)
	if err != nil {
		return err
	}
	err = g.begin(ctx, c, s)
	if _, bad := badLogin(err); bad {
		if latest, _ := g.client.loginFor(ctx, c.addr); latest != s.login {
			return errors.New("the password was rotated during the login") // so the calls wait for the next
		}
	}
	return err
}

// begin is the one place where the client begins to use a connection for a group's
// calls, whether to another voter or afresh to the same. No call is sent on it before
// begin has returned nil, so this is where to check anything about that voter.
func (g *group) begin(ctx context.Context, c *conn, s *socket) error {
	// The calls are independent, so the voter may refuse some and serve later ones.
	s.post("CLIENT", "UNORDERED")
	s.postFor(c.learnContinuity, "CLIENT", "POSITIONS")
	s.post("CLIENT", "GUESSES")
	if g.client.options.RepairsAliases {
		s.post("CLIENT", "REPAIR")
	}
	s.postFor(c.deadline.learn, "CLIENT", "DEADLINE")
	s.postFor(c.learnPriority, "CLIENT", "PRIORITY")
	s.postFor(c.deadline.learnLogTime, "CLIENT", "LOGTIME")
	s.postFor(c.learnIDWindow, "CLIENT", "IDWINDOW")
	r, err := g.askRoute(ctx, s)

	g.mu.Lock()
	defer g.mu.Unlock()
	if len(r.members) > 0 && c.ctx.Err() == nil {
		g.route.members = r.members
	}
	err = cmp.Or(err, c.ctx.Err())
	if err != nil {
		s.Close()
		return err
	}
	c.socket = s
	if _, era, _ := boundsOf(c.continuity); !c.inNoEra {
		g.client.identity.Meet(s.fleet, g.number, era)
	}
	if r.leader == c.addr {
		g.route = r
	}
	return nil
}

// cannotUse acts on a failure to connect.
func (g *group) cannotUse(c *conn, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.conn != c {
		return // it was given up for another voter
	}
	c.reset(err)
	if reply, bad := badLogin(err); bad && g.client.refused.byMost(g.route.members) {
		g.failUnsent(anyCall, reply)
		g.outage.lasted, g.outage.misses = 0, 0 // the voter is there, and login.go paces the dials
	}
	g.failed = err
	g.suspect()
}

func (g *group) nextChange() <-chan struct{} {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.changed
}

func (g *group) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.closed = true
	g.failUnsent(anyCall, ErrClosed)
	g.leavePlace()
	g.listeners.askAgain()
}

// turnTo makes another voter the one to connect to. g.mu must be held, as for all below.
func (g *group) turnTo(addr string) {
	if addr != g.route.leader {
		g.route.leader, g.failed = addr, nil
		g.lastLeader.Store(&addr)
		g.lateness.forgive()
		close(g.changed)
		g.changed = make(chan struct{})
		g.redialAtOnce()
		g.client.leaderChanges.Add(1)
		g.client.log(slog.LevelInfo, "turning to another voter", "group", g.number, "voter", addr)
	}
}

// failUnsent ends the attempts of some of the calls that are queued or held back.
func (g *group) failUnsent(chosen func(*call) bool, err error) {
	g.queue.failIf(chosen, err)
	for i := range g.throttles {
		g.throttles[i].held.failIf(chosen, err)
		g.throttles[i].old.failIf(chosen, err)
	}
}

// served notes that the voter in use has decided a call.
func (g *group) served() {
	g.failed, g.redial = nil, 0
	g.spares.calls++
	g.endOutage()
	g.lateness.forgive()
}

// expire fails the queued calls that may no longer be sent. If one has been in flight
// for too long since then, it resets the connection, so that the kernel stops sending it.
func (g *group) expire(now time.Duration) {
	if g.conn != nil {
		for c := range g.conn.inFlight.all() {
			if now >= c.expires+lastAttemptTime {
				g.conn.reset(errNoAnswer)
				break
			}
		}
	}
	g.failUnsent(func(c *call) bool { return now >= c.expires }, g.whyUnanswered())
}
