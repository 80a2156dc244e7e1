package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/muster/client/internal/coalesce"
)

// A group that is in steady use has a spare connection to each follower. They carry nothing until calls are late.
// One then carries the question who leads (search.go), and the winner's carries the calls. So a slow moment, a failover
// or a handover takes no handshake. A voter does those one at a time, and for 200 clients they outlast the election.
//
// Only so many groups have a place for spares. Any other dials its followers when its calls are late.
const (
	placesInClient, placesInProcess = 64, 256
	// A group loses its place and its spares once it has been neither late nor in steady use for spareLife.
	spareLife = time.Minute
	// A process opens at most one spare in each tendGap. A group that has them all, or could not get one, rests for tendEvery.
	tendGap, tendEvery = 50 * time.Millisecond, 4 * time.Second
	// A group is in steady use if it has served so many calls since its spares were last seen to.
	steadyCalls = 16
	// handBackWait is how long a new connection waits for a spare that is still holding the question.
	handBackWait = 20 * time.Millisecond
)

// spares are a group's part in this. The group's mutex guards them.
type spares struct {
	idle map[string]*socket // by address
	// asked has a channel for each voter that is being asked, which is closed when that is over.
	asked map[string]chan struct{}

	placed   bool          // it has one of the places
	wantedAt time.Duration // when it last asked a follower, or was placed and in steady use

	calls    int // served since tendedAt
	tendedAt time.Duration
	failures int // to open one, so that a follower that is down does not hold up the others
}

// everyClient counts the places that the clients of a process have taken. Its mutex also guards each client's own count.
var everyClient struct {
	mu     sync.Mutex
	places int
}

// takePlace reports whether the group has a place for spares. g.mu must be held, as for leavePlace.
func (g *group) takePlace() bool {
	everyClient.mu.Lock()
	defer everyClient.mu.Unlock()
	if !g.spares.placed && g.client.places < placesInClient && everyClient.places < placesInProcess {
		g.spares.placed = true
		g.client.places++
		everyClient.places++
	}
	return g.spares.placed
}

// leavePlace closes all the spares.
func (g *group) leavePlace() {
	g.dropSpares(nil)
	if g.spares.placed {
		everyClient.mu.Lock()
		defer everyClient.mu.Unlock()
		g.spares.placed = false
		g.client.places--
		everyClient.places--
	}
}

// takeSpare returns the spare connection to a voter, or nil.
func (g *group) takeSpare(addr string) *socket {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.hasSpare(addr) {
		return nil
	}
	s := g.spares.idle[addr]
	delete(g.spares.idle, addr)
	return s
}

// promoteSpare is takeSpare for a voter that now leads. That voter is the first to know, so it is about to answer.
func (g *group) promoteSpare(ctx context.Context, addr string) *socket {
	g.mu.Lock()
	over := g.spares.asked[addr]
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

// hasSpare reports whether there is an open spare connection to a voter. g.mu must be held, as for the next three.
func (g *group) hasSpare(addr string) bool {
	if s := g.spares.idle[addr]; s != nil && coalesce.HasEnded(s.raw()) {
		s.Close()
		delete(g.spares.idle, addr)
	}
	return g.spares.idle[addr] != nil
}

// sparedFollower returns the most preferred follower to which there is a spare connection, if any.
func (g *group) sparedFollower() string {
	followers := g.route.followers()
	if i := slices.IndexFunc(followers, g.hasSpare); i >= 0 {
		return followers[i]
	}
	return ""
}

// keepSpare keeps s, unless its voter has one.
func (g *group) keepSpare(s *socket) {
	g.spares.wantedAt = clock()
	if g.closed || g.hasSpare(s.addr) {
		s.Close()
	} else {
		g.spares.idle[s.addr] = s
	}
}

// dropSpares closes all but those to some voters.
func (g *group) dropSpares(except []string) {
	for addr, s := range g.spares.idle {
		if !slices.Contains(except, addr) {
			s.Close()
			delete(g.spares.idle, addr)
		}
	}
}

// followers returns the voters other than the leader. An up-to-date voter lists them in the order of preference.
func (r route) followers() []string {
	return slices.DeleteFunc(slices.Clone(r.members), func(addr string) bool { return addr == r.leader })
}

// tendSpares is called by the watchdog in each tendGap. It goes round the groups, and opens at most one spare.
func (c *Client) tendSpares() {
	groups := *c.fleet.groups.Load()
	for range min(len(groups), 32) {
		c.lastTended = (c.lastTended + 1) % len(groups)
		if groups[c.lastTended].tendSpare(clock()) {
			return
		}
	}
}

// tendSpare reports whether the group lacks a spare that it should have, and if so begins to get it.
func (g *group) tendSpare(now time.Duration) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := &g.spares
	if now-s.tendedAt < tendEvery || g.searching || g.closed {
		return false
	}
	wanted := s.calls >= steadyCalls && g.connected() && g.takePlace()
	if !wanted {
		if now-s.wantedAt > spareLife {
			g.leavePlace()
		}
		return false
	}
	s.wantedAt = now
	g.dropSpares(g.route.followers())
	lacking := slices.DeleteFunc(g.route.followers(), g.hasSpare)
	if len(lacking) == 0 {
		s.calls, s.tendedAt, s.failures = 0, now, 0
		return false
	}
	granted := spareDials.spend()
	if granted {
		s.tendedAt = now
		addr := lacking[s.failures%len(lacking)]
		g.client.workers.Go(func() { g.openSpare(addr) })
	}
	return true
}

func (g *group) openSpare(addr string) {
	opened := g.refreshSpare(addr)
	g.mu.Lock()
	other := g.sparedFollower()
	if opened {
		g.spares.tendedAt -= tendEvery // the next need not wait
	} else {
		g.spares.calls, g.spares.failures = 0, g.spares.failures+1
	}
	g.mu.Unlock()
	if !opened && other != "" {
		g.refreshSpare(other) // which knows if that voter has a new address
	}
}

// refreshSpare asks a follower for the route, keeps the connection, and reports whether that worked.
func (g *group) refreshSpare(addr string) bool {
	ctx, cancel := context.WithTimeout(g.client.ctx, tendEvery)
	defer cancel()
	s, err := g.socketTo(ctx, addr)
	if err != nil {
		return false
	}
	r, err := g.askRoute(ctx, s)
	if err != nil {
		s.Close()
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.keepSpare(s)
	if r.leader == g.route.leader && !g.route.newerThan(r) {
		g.route = r
	}
	return true
}
