package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// Hash slots move between groups, and groups come and go. The client's map is only a hint, since
// a group refuses what is not its own. It is corrected in four ways, and never on a timer:
//
//   - A redirect names the group that has one hash slot now (see redirected).
//   - A voter that says who leads a group also gives its anchor. If that is not the one
//     that the client knows, the map is fetched again. So a retired group is noticed.
//   - A command for a whole group is refused if its anchor is stale (see everywhere).
//   - A look-up that is about to call a session absent, or a write that takes an alias, compares anchors (see checkMap).

// reloadGap is the least time between two fetches of the map in the background.
const reloadGap = 50 * time.Millisecond

var (
	errRerouted = errors.New("the key belongs to another group now")
	errStale    = errors.New("muster: hash slots are moving")
	errStuck    = fmt.Errorf("%w: a move of hash slots is stuck", ErrUnavailable)
)

// fleetMap is the client's idea of the fleet.
type fleetMap struct {
	owners [keyspace.HashSlots]atomic.Pointer[group]
	// groups only grows. One that has been retired is merely idle.
	groups  atomic.Pointer[[]*group]
	anchors atomic.Pointer[[]anchor]
	// outdated takes the address of a voter whose map differs. It has room for one.
	outdated chan string
	// reloading is held during a fetch. It guards reloadedAt, which is when the last one began.
	reloading  chan struct{}
	reloadedAt time.Duration
	// checkedUntil is a reading of clock. See checkMap, and for nextCheck checkMapAhead.
	checkedUntil, nextCheck atomic.Int64

	mu       sync.Mutex // held while adding a group or adopting a layout
	byNumber map[int]*group
}

// An anchor is a key that stands for a group and exactly the hash slots that one map gives it.
type anchor struct {
	key   string
	group int
}

// groupNumbered returns a group, and starts it if it is new. c.fleet.mu must be held.
func (c *Client) groupNumbered(number int, voters []string) *group {
	f := &c.fleet
	g := f.byNumber[number]
	if g == nil {
		g = newGroup(c, number, voters)
		g.closed = c.ctx.Err() != nil
		if !g.closed {
			c.workers.Go(g.run)
		}
		f.byNumber[number] = g
		f.groups.Store(new(append(slices.Clip(*f.groups.Load()), g)))
	}
	return g
}

// knownGroup returns a group that has been in the map.
func (c *Client) knownGroup(number int) *group {
	c.fleet.mu.Lock()
	defer c.fleet.mu.Unlock()
	return c.fleet.byNumber[number]
}

// adopt replaces the map.
func (c *Client) adopt(l *layout) {
	f := &c.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	hashSlots := map[int][]int{}
	for hashSlot, number := range l.owners {
		hashSlots[number] = append(hashSlots[number], hashSlot)
		if g := f.owners[hashSlot].Load(); g == nil || g.number != number {
			f.owners[hashSlot].Store(c.groupNumbered(number, l.voters[number]))
		}
	}
	anchorOf := map[int]string{}
	for _, a := range l.anchors {
		anchorOf[a.group] = a.key
	}
	for _, g := range *f.groups.Load() {
		g.adopt(anchorOf[g.number], l.voters[g.number], hashSlots[g.number])
	}
	f.anchors.Store(&l.anchors)
	if c.names != nil {
		c.names.prefetch(c.ctx, l)
	}
}

// adopt takes what a new map says of the group. There are no voters if it owns nothing.
func (g *group) adopt(anchor string, voters []string, hashSlots []int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.failUnsent(func(c *call) bool { return !g.owns(c) }, errRerouted)
	g.audit.hashSlots = hashSlots
	if voters != nil && g.conn == nil && *g.anchor.Load() == "" {
		g.turnTo(voters[0])
		g.route = route{leader: voters[0], members: voters}
	}
	g.anchor.Store(&anchor)
	if g.client.fleet.anchors.Load() == nil { // the first map, before any write
		g.hearing.probedFor.Store(&anchor)
	}
}

// anyHashSlot marks a call that stays with the group to which it is given.
const anyHashSlot = -1

func (g *group) owns(c *call) bool {
	return c.hashSlot == anyHashSlot || g.client.fleet.owners[c.hashSlot].Load() == g
}

// movedAway parses "MOVED hash-slot leader group", which is how a voter sends a connection
// that is unordered to another group. It reports whether the failure is that, and the group is not g.
func (g *group) movedAway(failure error) (leader string, number int, moved bool) {
	reply, _ := failure.(errorReply)
	if words := strings.Fields(string(reply)); len(words) == 4 && words[0] == "MOVED" {
		number, bad := strconv.Atoi(words[3])
		return words[2], number, bad == nil && number != g.number
	}
	return "", 0, false
}

// redirected corrects the map if a call's failure says that its hash slot has left g, and reports whether it did.
func (c *Client) redirected(g *group, call *call, failure error) bool {
	leader, number, moved := g.movedAway(failure)
	if !moved {
		return false
	}
	c.fleet.mu.Lock()
	defer c.fleet.mu.Unlock()
	owner := c.groupNumbered(number, []string{leader})
	owner.mu.Lock()
	defer owner.mu.Unlock()
	if owner.conn == nil {
		owner.turnTo(leader)
	}
	c.fleet.owners[call.hashSlot].Store(owner)
	return true
}

// reload fetches the map, from the given voter if it answers promptly. Callers that wait together share one fetch.
// A failure needs no remedy: if the map still matters, another voter will show that it is out of date.
func (c *Client) reload(ctx context.Context, from string) {
	f, asked := &c.fleet, clock()
	select {
	case f.reloading <- struct{}{}:
		defer func() { <-f.reloading }()
	case <-ctx.Done():
		return
	}
	if f.reloadedAt > asked {
		return
	}
	f.reloadedAt = clock()
	groups := *f.groups.Load()
	for _, g := range groups {
		if *g.lastLeader.Load() == from {
			if l, err := g.askLayout(ctx); err == nil {
				c.adopt(l)
				return
			}
		}
	}
	other := *groups[rand.N(len(groups))].lastLeader.Load()
	if l, err := c.discover(ctx, slices.Concat([]string{from, other}, c.options.Addrs)); err == nil {
		c.adopt(l)
	}
}

// askLayout asks on the connection that carries the group's calls, so that a resize takes no handshakes.
func (g *group) askLayout(ctx context.Context) (*layout, error) {
	ctx, cancel := context.WithTimeout(ctx, nextAddrAfter)
	defer cancel()
	return readLayout(func(words ...any) ([]byte, error) {
		question := &call{effect: judging, hashSlot: anyHashSlot, began: clock(), done: make(chan struct{}, 1)}
		question.expires = question.began + patience
		question.add(words...)
		reply, _, err := g.send(ctx, question)
		return reply, err
	})
}

// followMap reloads the map whenever a voter has shown that it is out of date.
func (c *Client) followMap() {
	for {
		select {
		case from := <-c.fleet.outdated:
			c.reload(c.ctx, from)
			_ = sleep(c.ctx, reloadGap)
		case <-c.ctx.Done():
			return
		}
	}
}

// reloadAfter waits a little, since a frozen move keeps anchors stale, and then asks the group that refused one.
func (c *Client) reloadAfter(ctx context.Context, stale anchor, wait *backoff) error {
	if err := wait.sleep(ctx); err != nil {
		return outOfTime(err)
	}
	c.reload(ctx, *c.groupOf([]byte(stale.key)).lastLeader.Load())
	return nil
}

// checkMap makes the map agree with that of a key's group, unless it did less than silentAfter ago.
// If anyFresh is set, one that has been fetched since will do, so that a resize cannot keep the caller waiting.
func (c *Client) checkMap(ctx context.Context, key string, anyFresh bool) error {
	for began, wait := clock(), backoff(0); c.mustCheckMap(began); {
		reply, err := c.repeat(ctx, judging, askForAnchors(key))
		agrees := c.compareAnchors(began, fieldsOf(reply, &err))
		switch {
		case err != nil:
		case agrees:
			return nil
		case clock()-began > patience:
			err = errStuck
		default:
			before := c.fleet.anchors.Load()
			err = c.reloadAfter(ctx, anchor{key: key}, &wait)
			if anyFresh && c.fleet.anchors.Load() != before {
				return err
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkMapAhead makes the first try of checkMap beside a write's reservations, if that will soon be needed.
// Otherwise each write that came meanwhile would take a third round trip.
func (m *method) checkMapAhead(key string, t *turn) {
	const ahead = silentAfter / 4
	c, now := m.client, clock()
	next := c.fleet.nextCheck.Load()
	due := c.mustCheckMap(now+ahead) && int64(now) >= next && c.fleet.nextCheck.CompareAndSwap(next, int64(now+ahead/2))
	if due {
		m.step(m.steps, new(flight), mapCheck(now)).launch(judging, askForAnchors(key), t)
	}
}

// A mapCheck is when such a question was asked.
type mapCheck time.Duration

func (asked mapCheck) landed(f *flight, _ *turn) {
	if f.err == nil {
		f.client.compareAnchors(time.Duration(asked), fieldsOf(f.reply, &f.err))
	}
	f.recycle()
}

func (c *Client) mustCheckMap(at time.Duration) bool { return int64(at) >= c.fleet.checkedUntil.Load() }

func askForAnchors(key string) *call {
	question := callFor([]byte(key))
	question.add("SESSION.GROUPS")
	return question
}

// compareAnchors reports whether the map has those of a reply. If so, it counts as checked.
func (c *Client) compareAnchors(asked time.Duration, reply *fields) bool {
	var keys []string
	for reply.more() {
		keys = append(keys, reply.text())
	}
	agrees := slices.EqualFunc(*c.fleet.anchors.Load(), keys, func(a anchor, key string) bool { return a.key == key })
	if agrees {
		c.fleet.checkedUntil.Store(int64(asked + silentAfter))
	}
	return agrees
}
