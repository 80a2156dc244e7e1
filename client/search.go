package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// When a group's calls are late, the client asks one follower to answer as soon as the
// leader has changed. If it has not, and cannot be reached from here, see detour.go.
const (
	// questionWait is how long a follower holds the question. The next goes to another,
	// in case this one is cut off from the election, and is there about when that ends.
	questionWait = 100 * time.Millisecond
	// askNextAfter is how long a voter has to show that it is alive before another is
	// tried as well. A follower often fails together with its leader.
	askNextAfter = 30 * time.Millisecond
	// maxAsking bounds the voters that are being tried at once.
	maxAsking = 6
	// A voter that did not help is left alone for a quarter of the time that the search
	// has taken, within these bounds, so that a long outage causes few connections.
	shortestRest, longestRest = 20 * time.Millisecond, time.Second
)

// A route is a voter's answer to SESSION.LEADER. It is a hint: a wrong one costs a redirect.
type route struct {
	era, term int64
	leader    string
	members   []string
}

func (r route) newerThan(o route) bool {
	return cmp.Or(cmp.Compare(r.era, o.era), cmp.Compare(r.term, o.term)) > 0
}

func (g *group) askRoute(ctx context.Context, s *socket, options ...any) (r route, err error) {
	anchor := *g.anchor.Load()
	question := []any{"SESSION.LEADER", keyspace.NumberedKey(anchor, g.number)}
	reply, err := s.exchange(ctx, append(question, options...)...)
	f := fieldsOf(reply, &err)
	r.era, r.term, r.leader = f.number(), f.number(), f.text()
	for members := f.array(); members.more(); {
		r.members = append(r.members, members.text())
	}
	if f.more() && f.text() != anchor {
		select {
		case g.client.fleet.outdated <- s.addr:
		default:
		}
	}
	return r, err
}

// suspect sees that a search is running. g.mu must be held.
func (g *group) suspect() {
	g.lateness.waited, g.lateness.suspected = max(g.lateness.waited, lateAfter), true
	if !g.searching && !g.closed {
		g.searching = true
		g.client.workers.Go(g.search)
	}
}

// An inquiry is how far the asking of one voter has got.
type inquiry int

const (
	over      inquiry = iota
	calling           // it has not answered yet, or its answer is overdue
	listening         // it is alive, and holds the question
	resting           // it did not help
)

type progress struct {
	addr    string
	inquiry inquiry
}

// search keeps one live voter holding the question, for as long as the group is late.
// In a long outage that stays the same one, and others are tried beside it at the pace of outage.go.
func (g *group) search() {
	began := clock()
	inquiries, news := map[string]inquiry{}, make(chan progress)
	var lastBegun time.Duration
	begin := func(addr string) {
		inquiries[addr], lastBegun = calling, g.client.watchTime()
		go g.inquire(addr, min(max((clock()-began)/4, shortestRest), longestRest), news)
	}
	for first := true; ; first = false {
		g.mu.Lock()
		if first && !g.outage.long() {
			g.outage.turn = 0
		}
		wanted, recent := true, g.client.watchTime()-lastBegun < g.unhurried(askNextAfter)
		for _, state := range inquiries {
			wanted = wanted && state != listening && (state != calling || !recent)
		}
		late, spare := g.lateness.suspected && g.share.calls.Load() > 0 && !g.closed, g.sparedFollower()
		switch {
		case !late && len(inquiries) == 0:
			g.searching = false
			g.mu.Unlock()
			return
		case !late || len(inquiries) >= maxAsking:
		case wanted && (first || g.outage.long()) && spare != "" && inquiries[spare] == over:
			g.outage.turn++
			begin(spare) // which takes no dial
		case (wanted || g.outage.long() && clock()-g.outage.search.at >= g.unhurried(questionWait)) && g.dialDue(g.outage.search):
			addr := g.whomToAsk(g.outage.turn)
			g.outage.turn++
			if inquiries[addr] != over {
				break
			}
			paid := g.payToAsk(addr)
			if paid {
				g.outage.search = newDial()
				begin(addr)
			}
		}
		tick := g.outage.tick()
		g.mu.Unlock()

		select {
		case p := <-news:
			inquiries[p.addr] = p.inquiry
			if p.inquiry == over {
				delete(inquiries, p.addr)
			}
		case <-time.After(tick):
		}
	}
}

// unhurried lengthens a wait to a quarter of the delay so far, once a follower has answered that no other voter leads.
// The group is then probably short of CPU, and every question and handshake takes more from it. g.mu must be held.
func (g *group) unhurried(wait time.Duration) time.Duration {
	if !g.lateness.stillFollowed {
		return wait
	}
	return min(max(wait, g.lateness.waited/4), longestRest)
}

// payToAsk charges the budget for a dial if the leader may only be slow, and reports whether the voter may be asked.
// In a longer outage a client is paced by outage.go. But the cause may be that its process is swamped
// by handshakes, so the process's budget still holds. g.mu must be held.
func (g *group) payToAsk(addr string) bool {
	if g.hasSpare(addr) || g.failed != nil && !errors.Is(g.failed, context.DeadlineExceeded) {
		return true
	}
	return (g.failed != nil || g.outage.long() || g.client.searchDials.spend()) && allSearchDials.spend()
}

// whomToAsk goes round the followers, and then picks a voter from elsewhere in the fleet, which knows where the
// group is even if all its voters have moved. That takes a handshake each time, so it waits until a follower
// has failed, or until a failover would be over. g.mu must be held.
func (g *group) whomToAsk(turn int) string {
	followers := g.route.followers()
	if len(followers) > 0 && g.outage.misses == 0 && g.lateness.waited < detourAfter {
		return followers[turn%len(followers)]
	}
	round, place := turn/(len(followers)+1), turn%(len(followers)+1)
	if place < len(followers) {
		return followers[place]
	}
	return g.elsewhere(round)
}

// elsewhere picks another group's voter in one round and one of Addrs in the next, since either kind may be dead.
// In a long outage a round takes seconds, so it spends none on the group's own voters if there are others. g.mu must be held.
func (g *group) elsewhere(round int) string {
	var others []*group
	for _, other := range *g.client.fleet.groups.Load() {
		if other != g && *other.anchor.Load() != "" {
			others = append(others, other)
		}
	}
	given := slices.DeleteFunc(slices.Clone(g.client.options.Addrs), func(addr string) bool {
		return slices.Contains(g.route.members, addr)
	})
	choice := g.client.options.Addrs
	switch {
	case len(others) > 0 && (round%2 == 0 || len(given) == 0):
		choice = others[rand.N(len(others))].contacts(round/2%2 == 1)
	case len(given) > 0:
		choice = given
	}
	return choice[rand.N(len(choice))]
}

// contacts returns the group's last leader, or its followers if they are wanted, for another group's search.
// That search holds its own group's lock, so it must not wait for this one, and makes do with the leader if it is taken.
func (g *group) contacts(wantFollowers bool) []string {
	if wantFollowers && g.mu.TryLock() {
		defer g.mu.Unlock()
		if followers := g.route.followers(); len(followers) > 0 {
			return followers
		}
	}
	return []string{*g.lastLeader.Load()}
}

func (g *group) inquire(addr string, rest time.Duration, news chan<- progress) {
	if !g.ask(addr, func(i inquiry) { news <- progress{addr, i} }) {
		g.mu.Lock()
		g.outage.misses++
		g.mu.Unlock()
		news <- progress{addr, resting}
		sleep(g.client.ctx, rest)
	}
	news <- progress{addr, over}
}

// ask asks a voter who leads, and if that is no news, to tell us when it changes.
// It reports whether the voter was of use: it had news, or is a follower that is not behind us.
func (g *group) ask(addr string, tell func(inquiry)) bool {
	ctx, cancel := context.WithTimeout(g.client.ctx, g.client.dialTimeout())
	defer cancel()
	over := make(chan struct{})
	g.mu.Lock()
	g.spares.asked[addr] = over
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.spares.asked, addr)
		close(over)
	}()
	s, err := g.socketTo(ctx, addr)
	if err != nil {
		return false
	}
	began := clock()
	r, err := g.askRoute(ctx, s)
	// Only the leader's own followers hear of an election at once.
	if err == nil && g.hear(r) == agrees {
		if addr == r.leader || !slices.Contains(r.members, addr) {
			g.mu.Lock()
			defer g.mu.Unlock()
			if addr == r.leader && !g.connected() {
				g.keepSpare(s) // the calls are waiting for just this
			} else {
				s.Close()
			}
			return false
		}
		r, err = g.holdQuestion(ctx, s, r.leader, clock()-began, tell)
	}
	if err != nil {
		s.Close()
		return false
	}
	news := g.hear(r)

	g.mu.Lock()
	defer g.mu.Unlock()
	g.outage.misses = 0
	g.lateness.stillFollowed = news == agrees && g.lateness.late()
	g.lateness.witness = addr
	g.keepSpare(s)
	return news != outdated
}

// holdQuestion has a follower wait for another leader. If its answer is overdue, another voter is asked as well,
// but this connection stays open: a follower that is only short of CPU would be made slower by a new handshake.
func (g *group) holdQuestion(ctx context.Context, s *socket, leader string, roundTrip time.Duration,
	tell func(inquiry),
) (route, error) {
	tell(listening)
	g.mu.Lock()
	wait := g.unhurried(questionWait)
	g.mu.Unlock()
	told := make(chan struct{})
	overdue := time.AfterFunc(wait+askNextAfter+2*roundTrip, func() {
		tell(calling)
		close(told)
	})
	r, err := g.askRoute(ctx, s, "UNLESS", leader, "WAIT", wait.Milliseconds())
	stopped := overdue.Stop()
	if !stopped {
		<-told
	}
	return r, err
}

func (g *group) socketTo(ctx context.Context, addr string) (*socket, error) {
	if s := g.takeSpare(addr); s != nil {
		return s, nil
	}
	return g.client.open(ctx, addr, g.client.poller)
}

// A hint is how another voter's route compares with ours.
type hint int

const (
	agrees hint = iota
	followed
	outdated
)

// hear acts on a route. If it names a leader of a later term, the calls in flight are
// repeated there. A route that is no newer is followed only if ours leads nowhere.
func (g *group) hear(r route) hint {
	g.mu.Lock()
	defer g.mu.Unlock()
	newer := r.newerThan(g.route)
	if newer {
		g.redial = 0
		g.redialAtOnce()
	}
	switch {
	case r.leader == g.route.leader:
		if !g.route.newerThan(r) {
			g.route = r
		}
		return agrees
	case newer:
	case g.failed == nil && g.route.newerThan(r):
		return outdated
	case g.failed == nil:
		return agrees // in one term it is one leader, whether by name or by IP
	}
	if g.conn != nil {
		g.conn.reset(errSuperseded)
	}
	g.turnTo(r.leader)
	g.route = r
	return followed
}
