package client

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// If the network keeps this client from a leader that its followers can hear, it takes a detour: a follower
// splices a connection to the leader. That is a connection like any other, except that the leader reads it for only
// ten seconds (see internal/serve/frontend/splice.go). So the next is made after five.
//
// A leader that is swamped by handshakes looks cut off too, and a detour costs it two more. So detours are slow to
// begin if the leader may be swamped, and draw on the process's budget for dials.
const (
	// A detour begins once a group has served nothing for detourAfter, which is longer than a failover, and a
	// new connection to its leader has failed or had directHeadStart.
	detourAfter, directHeadStart = 500 * time.Millisecond, 150 * time.Millisecond
	// acceptedHeadStart is for a connection that has been accepted. That is almost always a slow leader's, but may be a proxy's.
	acceptedHeadStart = 2 * time.Second
	// spliceTimeout bounds an attempt through one follower.
	spliceTimeout = 2 * time.Second
	// After a detour that could not begin, the next waits for this share of the outage, within these bounds.
	// After one that has run out of time it waits for the whole, since the leader is then slow for its followers too.
	detourPauseShare, shortestDetourPause, longestDetourPause = 4, 100 * time.Millisecond, 10 * time.Second
	// maxBeginning bounds the detours that a client is trying to begin.
	maxBeginning = 8
	// directPause follows a failure to connect directly during a detour.
	directPause = time.Second
)

// detourState is what a group keeps for this. The group's mutex guards it.
type detourState struct {
	running     bool
	unconnected time.Duration // for which calls have had no connection, as the watchdog counts
	notBefore   time.Duration // a reading of clock
	last        dial
}

// considerDetour is called each watchEvery while the group has calls in progress. g.mu must be held.
func (g *group) considerDetour() {
	d, l := &g.detour, &g.lateness
	d.unconnected += watchEvery
	if g.connected() || !l.late() {
		d.unconnected = 0
	}
	_, refuses := errors.AsType[errorReply](g.failed) // so it can be reached
	headStart := directHeadStart
	if g.conn != nil && g.conn.accepted.Load() {
		headStart = acceptedHeadStart
	}
	cutOff := l.waited >= detourAfter && d.unconnected >= headStart && l.stillFollowed && !refuses
	due := !d.running && !g.closed && clock() >= d.notBefore && g.dialDue(d.last)
	if !cutOff || !due || g.client.detoursBeginning.Load() >= maxBeginning {
		return
	}
	paid := allSearchDials.spend()
	if paid {
		g.client.detoursBeginning.Add(1)
		d.running, d.last = true, newDial()
		leader, follower := g.route.leader, l.witness
		g.client.workers.Go(func() { g.takeDetour(leader, follower) })
	}
}

func (g *group) connected() bool { return g.conn != nil && g.conn.socket != nil }

// takeDetour gives the group one spliced connection after another, until it has some other connection or none.
func (g *group) takeDetour(leader, follower string) {
	began := clock()
	c := g.prepare(g.client.ctx, leader, follower, spliceTimeout)
	timedOut := c == nil && clock()-began >= spliceTimeout
	g.client.detoursBeginning.Add(-1)
	inUse := c != nil && g.replace(nil, c)
	if inUse {
		g.client.log(slog.LevelWarn, "the leader cannot be reached from here, so calls go through a follower",
			"group", g.number, "leader", leader, "follower", follower)
		g.client.detours.Add(1)
		for c.follower != "" {
			next := g.successor(c)
			replaced := g.replace(c, next)
			if !replaced || next == nil {
				break
			}
			c = next
		}
		g.client.detours.Add(-1)
		g.client.log(slog.LevelInfo, "calls no longer go through that follower", "group", g.number)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	pause := g.outage.lasted
	if !timedOut {
		pause /= detourPauseShare
	}
	g.detour.running, g.detour.notBefore = false, clock()+min(max(pause, shortestDetourPause), longestDetourPause)
}

// successor returns a direct connection as soon as there is one, or else a spliced one when c is due for it, or nil.
func (g *group) successor(c *conn) *conn {
	for clock() < c.renewAt && c.ctx.Err() == nil {
		if direct := g.prepare(c.ctx, c.addr, "", c.renewAt-clock()); direct != nil {
			return direct
		}
		_ = sleep(c.ctx, min(directPause, c.renewAt-clock()))
	}
	g.mu.Lock()
	others := slices.Clone(g.route.members)
	g.mu.Unlock()
	others = slices.DeleteFunc(others, func(a string) bool { return a == c.addr || a == c.follower })
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	for _, follower := range append([]string{c.follower}, others...) {
		if next := g.prepare(c.ctx, c.addr, follower, spliceTimeout); next != nil {
			return next
		}
	}
	return nil
}

// prepare returns a connection that is ready and not in use, or nil. It goes through a follower, if one is given.
func (g *group) prepare(ctx context.Context, leader, follower string, timeout time.Duration) *conn {
	if ctx.Err() != nil {
		return nil
	}
	c := g.newConn(leader)
	c.follower = follower
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	stop := context.AfterFunc(ctx, c.cancel)
	err := g.connect(c)
	inTime := stop()
	if !inTime || err != nil {
		c.fail(errSuperseded)
		return nil
	}
	context.AfterFunc(c.ctx, func() { c.fail(ErrClosed) }) // in case nothing ever writes to it
	return c
}

// replace has new calls go to next, if they still go to old, and reports whether they did. Either may be nil, for
// no connection. The calls in flight on old get their replies there, so none is repeated.
func (g *group) replace(old, next *conn) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case old == nil && !g.connected() && g.route.leader == next.addr:
		g.lateness.stalls = 0 // they were no sign of a slow disk
		if g.conn != nil {
			g.conn.reset(errSuperseded)
		}
	case old == nil || g.conn != old:
		if next != nil {
			next.reset(errSuperseded)
		}
		return false
	case old.inFlight.len == 0:
		old.reset(errSuperseded)
	default:
		time.AfterFunc(g.client.options.AttemptTimeout<<g.lateness.stalls, func() { old.fail(errStalled) })
	}
	g.conn = next
	if next != nil {
		next.number = g.client.conns.Add(1)
	}
	signal(g.wake)
	return true
}

// open begins the connection, directly or through its follower.
func (c *conn) open(ctx context.Context) (*socket, error) {
	client := c.group.client
	if c.follower == "" {
		return client.openTelling(ctx, c.addr, client.poller, func() { c.accepted.Store(true) })
	}
	s, err := client.openThrough(ctx, c.follower, c.addr, client.poller)
	if err == nil {
		s.postFor(c.learnLifetime, "CLIENT", "SPLICED")
	}
	return s, err
}

// learnLifetime takes the answer to CLIENT SPLICED. An older leader refuses that, and so gets no call this way.
func (c *conn) learnLifetime(reply []byte, err error) error {
	milliseconds, err := numberOf(reply, err)
	lifetime := time.Duration(milliseconds) * time.Millisecond
	if err == nil && lifetime > lastAttemptTime {
		return fmt.Errorf("the leader would read a spliced connection for %v, and so after IDs are forgotten", lifetime)
	}
	c.renewAt = clock() + lifetime/2
	return err
}

// openThrough is open, by way of a follower.
func (c *Client) openThrough(ctx context.Context, follower, leader string, poller *coalesce.Poller) (*socket, error) {
	login, err := c.loginFor(ctx, leader)
	if err != nil {
		return nil, err
	}
	s, err := c.open(ctx, follower, poller)
	if err != nil {
		return nil, err
	}
	if _, err := s.exchange(ctx, "CLIENT", "SPLICE"); err != nil {
		s.Close()
		return nil, err
	}
	return c.greet(ctx, s.raw(), login)
}
