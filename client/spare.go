package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// A group that is in steady use has a spare connection, to the voter that is next in line to lead. It carries
// nothing until calls are late. It then carries the question who leads (search.go), and if that voter has
// won, the calls. So a slow moment or a failover takes no handshake, however many clients there are.
const (
	// One group's spare is seen to in each tendGap, and each group's at most once in tendEvery. That is
	// within the ten seconds for which a preferred voter must be back before leadership returns to it.
	tendGap, tendEvery = 50 * time.Millisecond, 4 * time.Second
	// A group is in steady use if it has served so many calls since its spare was last seen to.
	steadyCalls = 16
	// handBackWait is how long a new connection waits for a spare that is still holding the question.
	handBackWait = 20 * time.Millisecond

	// Dials that no call needs have a budget. Otherwise an overload, in which every group is late,
	// would have every client add hundreds of handshakes a second to it.
	optionalDialGap, optionalDialBurst = 50 * time.Millisecond, 100
)

// A spare is a group's part in this. The group's mutex guards it.
type spare struct {
	socket *socket // nil if there is none, or it is in use
	// asked has a channel for each voter that is being asked, which is closed when that is over.
	asked map[string]chan struct{}

	calls    int // served since tendedAt
	tendedAt time.Duration
}

// A dialBudget is a token bucket, kept as the time at which it will be full.
type dialBudget struct {
	mu     sync.Mutex
	fullAt time.Duration
}

// spend takes a token, if that leaves at least so many.
func (b *dialBudget) spend(leave int) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := clock()
	next := max(b.fullAt, now) + optionalDialGap
	if next-now > time.Duration(optionalDialBurst-leave)*optionalDialGap {
		return false
	}
	b.fullAt = next
	return true
}

// takeSpare returns the spare connection if it is to this voter, and otherwise nil.
func (g *group) takeSpare(addr string) *socket {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.spareAddr() != addr {
		return nil
	}
	s := g.spare.socket
	g.spare.socket = nil
	return s
}

// promoteSpare is takeSpare for a voter that now leads. That voter is the first to know, so it is about to answer.
func (g *group) promoteSpare(ctx context.Context, addr string) *socket {
	g.mu.Lock()
	over := g.spare.asked[addr]
	g.mu.Unlock()
	if over != nil {
		select {
		case <-over:
		case <-time.After(handBackWait):
		case <-ctx.Done():
		}
	}
	return g.takeSpare(addr)
}

// spareAddr returns the voter to which there is a spare connection, if any. g.mu must be held, as for the next two.
func (g *group) spareAddr() string {
	if s := g.spare.socket; s != nil && coalesce.HasEnded(s.raw()) {
		g.dropSpare()
	}
	if g.spare.socket == nil {
		return ""
	}
	return g.spare.socket.addr
}

func (g *group) dropSpare() {
	if g.spare.socket != nil {
		g.spare.socket.Close()
		g.spare.socket = nil
	}
}

// keepSpare keeps the more useful of s and the spare. Its voter has just given the route.
func (g *group) keepSpare(s *socket, r route) {
	rank := func(addr string) int {
		i := slices.Index(r.members, addr)
		switch {
		case addr == r.leader && !(g.connected() && g.conn.addr == addr):
			return -1
		case addr == r.leader || i < 0:
			return len(r.members)
		}
		return i
	}
	if old := g.spareAddr(); g.closed || old != "" && rank(old) < rank(s.addr) {
		s.Close()
		return
	}
	g.dropSpare()
	g.spare.socket = s
}

// followers returns the voters other than the leader. An up-to-date voter lists them in the order in which they campaign.
func (r route) followers() []string {
	return slices.DeleteFunc(slices.Clone(r.members), func(addr string) bool { return addr == r.leader })
}

// tendSpares is called by the watchdog in each tendGap. It goes round the groups, and opens at most one spare.
func (c *Client) tendSpares() {
	groups := *c.fleet.groups.Load()
	for range min(len(groups), 32) {
		c.lastTended = (c.lastTended + 1) % len(groups)
		if groups[c.lastTended].tendSpare() {
			return
		}
	}
}

// tendSpare reports whether the group lacks the spare that it should have, and if so begins to get it.
func (g *group) tendSpare() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	s, now := &g.spare, clock()
	if now-s.tendedAt < tendEvery || s.calls < steadyCalls || g.searching || g.closed || !g.connected() {
		return false
	}
	followers, has := g.route.followers(), g.spareAddr()
	lacks := len(followers) > 0 && has != followers[0]
	if lacks && !g.client.optionalDials.spend(optionalDialBurst/2) {
		return true
	}
	s.calls, s.tendedAt = 0, now
	if lacks {
		g.client.workers.Go(func() { g.openSpare(followers, has) })
	}
	return lacks
}

// openSpare tries the followers in order. One that is down is not next in line, and one that
// has the spare already is only asked for the route, in case an earlier one has a new address.
func (g *group) openSpare(followers []string, has string) {
	for i, addr := range followers {
		if i > 0 && addr != has && !g.client.optionalDials.spend(optionalDialBurst/2) {
			return
		}
		ctx, cancel := context.WithTimeout(g.client.ctx, tendEvery)
		s, err := g.socketTo(ctx, addr)
		var r route
		if err == nil {
			r, err = g.askRoute(ctx, s)
			if err != nil {
				s.Close()
			}
		}
		cancel()
		if err == nil {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.keepSpare(s, r)
			if r.leader == g.route.leader && !g.route.newerThan(r) {
				g.route = r
			}
			return
		}
	}
}
