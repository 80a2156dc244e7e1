package routes

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// fanout is how many neighbours a voter tells, and how many tell it.
	fanout = 4

	// rumourGap is the least time between two rumours from one voter. A lone
	// change never waits for it; a wave of elections is gathered by it.
	rumourGap = 150 * time.Millisecond

	// movesGapPerVoter takes the place of rumourGap while all the news is of hash slots. A resize makes such
	// news for as long as it lasts, and each rumour wakes the whole fleet. Meanwhile the sources redirect.
	movesGapPerVoter = time.Millisecond

	// A group tells the fleet of its new hash slots once they have not changed for ClaimsSettle, or after
	// longestSettling. Every voter checks three signatures for each such route, so a series of moves
	// should make one route and not one each.
	ClaimsSettle, longestSettling = 250 * time.Millisecond, 10 * time.Second

	// overruleAfter is longer than a deposed leader goes on believing that it leads.
	overruleAfter = 5 * time.Second
)

// A node is one voter's part in keeping the map. It has no socket, clock or
// lock: times are monotonic, and what it wants done is returned.
type node struct {
	Config
	random *rand.Rand

	current *Map
	shared  bool  // current has been handed out, so a change must copy it
	own     Route // the latest that this voter has said of its own group
	// overruleAt is when this leader will overrule the map, or zero if they agree.
	overruleAt time.Duration
	// settledAt is when a change of own's claims may be told, or zero if none is being held back.
	// The first such change was at settlingSince.
	settledAt, settlingSince time.Duration

	// See signature.go. Any goroutine may set alarm.
	alarm             atomic.Bool
	waryUntil         time.Duration
	hasDeferredChecks bool // some listed route may have one

	neighbours []int        // voters, each numbered slots*group + slot
	news       map[int]bool // groups whose routes the neighbours are owed
	urgent     bool         // some of that is not about hash slots
	lastRumour time.Duration

	sums        [buckets]uint32 // of current
	nextRepair  time.Duration
	repairGap   time.Duration
	partners    []int  // see partner
	compareWith string // an address that is owed a digest, or ""

	touch touch

	seeking  bool
	visitors []visitor // least recently heard first
	found    []string  // not yet handed to Config.Found
}

// An envelope is a message for the voters at some client addresses.
type envelope struct {
	to []string
	message
}

func newNode(cfg Config, random *rand.Rand, now time.Duration) *node {
	n := &node{Config: cfg, random: random, news: make(map[int]bool), lastRumour: now - time.Hour}
	n.adopt(cfg.Layout)
	n.hurry(now)
	return n
}

// neighboursOf returns a voter's successors in several rings, each a shuffle
// of the fleet that every voter computes alike. So a rumour reaches everyone,
// in about log(voters) hops, and misses a voter only if all of its
// predecessors are down. Targets drawn afresh would miss some by chance alone.
func neighboursOf(self, voters int) []int {
	var neighbours []int
	for seed := range uint64(fanout) {
		ring := rand.New(rand.NewPCG(seed, seed)).Perm(voters)
		neighbours = append(neighbours, ring[(slices.Index(ring, self)+1)%voters])
	}
	slices.Sort(neighbours)
	return slices.Compact(neighbours)
}

// snapshot returns the map as it is now.
func (n *node) snapshot() *Map {
	n.shared = true
	return n.current
}

// editable returns the current map, after copying it if it has been handed out.
func (n *node) editable() *Map {
	if n.shared {
		next := *n.current
		next.Version, next.listed = next.Version+1, slices.Clone(next.listed)
		n.current = &next
		n.shared = false
	}
	return n.current
}

// addrsOf returns the addresses of the given voters, other than this one's.
func (n *node) addrsOf(voters ...int) []string {
	var addrs []string
	for _, voter := range voters {
		group, slot := voter/slots, voter%slots
		addr := cmp.Or(n.current.listed[group].Members[slot], n.Defaults[group].Members[slot])
		if addr != n.Addr {
			addrs = append(addrs, addr)
		}
	}
	return addrs
}

// publish records what this voter knows at first hand.
func (n *node) publish(now time.Duration, r Route) {
	if !r.usable() {
		return
	}
	if n.own.usable() && (r.Claims != n.own.Claims || r.deed != n.own.deed) {
		n.settlingSince = cmp.Or(n.settlingSince, now)
		n.settledAt = min(now+ClaimsSettle, n.settlingSince+longestSettling)
	}
	n.own = r
	n.correct(now)
}

// holdsBack reports whether all that the map lacks of this voter's own route is claims that have yet to settle.
func (n *node) holdsBack() bool {
	listed := n.current.listed[n.Group]
	return n.settledAt != 0 && n.own.Leader == listed.Leader && n.own.Members == listed.Members
}

// correct puts this voter's own knowledge in the map, but only if the map is
// wrong without it. A fleet that is as fleet.toml describes it has no news.
func (n *node) correct(now time.Duration) {
	listed := n.current.listed[n.Group]
	if n.own.usable() && n.own.supersedes(listed) && !n.own.samePlaces(listed) && !n.holdsBack() {
		n.learn(groupRoute{n.Group, new(n.own)})
		n.hurry(now) // all of the neighbours may be down, and nobody else knows
	}
}

func (n *node) leads() bool { return !n.seeking && n.own.usable() && n.own.Leader == n.Slot }

// overrule has a leader outbid a route that contradicts it for too long. That was
// stamped by some other run of the group: a copy of the fleet with the same keys,
// or the group itself before it was restored. It would otherwise stand for good.
func (n *node) overrule(now time.Duration) {
	listed := n.current.listed[n.Group]
	switch {
	case !n.leads() || n.own.samePlaces(listed) || n.holdsBack():
		n.overruleAt = 0
	case n.overruleAt == 0:
		n.overruleAt = now + overruleAfter
	case now >= n.overruleAt:
		truth := n.own
		truth.Stamp = Stamp{Era: listed.Stamp.Era, Term: listed.Stamp.Term + 1}
		n.learn(groupRoute{n.Group, &truth})
		n.hurry(now)
		n.overruleAt = 0
	}
}

// learn adopts a route if it is news.
func (n *node) learn(r groupRoute) {
	if r.Stamp != (Stamp{}) && r.supersedes(n.current.listed[r.group]) {
		n.list(r)
	}
}

// list puts a route in the map, and owes it to the neighbours.
func (n *node) list(r groupRoute) {
	old := n.current.listed[r.group]
	n.hasDeferredChecks = n.hasDeferredChecks || r.deferred != nil
	n.editable().listed[r.group] = r.Route
	if r.Claims != "" && !r.unproven && (r.Claims != old.Claims || r.deed != old.deed || old.unproven) {
		n.current.Keyspace = n.current.Keyspace.With(r.shownDeed().HashSlots...)
	}
	if r.Claims != old.Claims {
		n.settleTies(r.group, old)
	}
	n.sums[r.group%buckets] ^= checksum(r.group, old) ^ checksum(r.group, r.Route)
	n.news[r.group] = true
	n.urgent = n.urgent || r.Claims == old.Claims || r.Leader != old.Leader || r.Members != old.Members
	if r.group == n.Group {
		n.discover(r.Members[:]...)
	}
}

// receive takes in a message and returns the answer, which is often empty.
func (n *node) receive(now time.Duration, m message) (answer message) {
	for _, r := range m.routes {
		n.learn(r)
	}
	n.correct(now)
	if m.total != 0 && m.total != n.total() {
		n.nextRepair = min(n.nextRepair, now+mismatchGap)
	}
	if m.digest != nil {
		answer = n.compare(m.digest)
	}
	for _, a := range m.seeking {
		answer.seen = append(answer.seen, n.introduce(now, a)...)
	}
	for _, a := range m.seen {
		if a.group == n.Group {
			n.discover(a.addr)
		}
	}
	return answer
}

// work returns what is due to be sent. Call it after every input, and at wake.
func (n *node) work(now time.Duration) (envelopes []envelope, wake time.Duration) {
	if n.settledAt != 0 && now >= n.settledAt {
		n.settledAt, n.settlingSince = 0, 0
		n.correct(now)
	}
	n.overrule(now)
	if len(n.news) > 0 && now >= n.nextRumour() {
		envelopes = append(envelopes, n.rumour())
		n.lastRumour, n.urgent = now, false
	}
	if n.touch.wanted {
		envelopes = append(envelopes, n.askNextGroup())
	}
	if n.compareWith != "" {
		envelopes, n.compareWith = append(envelopes, n.offerDigest(n.compareWith)), ""
	}
	if now >= n.nextRepair {
		envelopes = append(envelopes, n.repair(now))
		if n.shouldVisit() {
			envelopes = append(envelopes, n.visit())
		}
	}
	wake = n.nextRepair
	if len(n.news) > 0 {
		wake = min(wake, n.nextRumour())
	}
	for _, at := range [...]time.Duration{n.overruleAt, n.settledAt} {
		if at != 0 {
			wake = min(wake, at)
		}
	}
	return envelopes, wake
}

func (n *node) nextRumour() time.Duration {
	if n.urgent {
		return n.lastRumour + rumourGap
	}
	return n.lastRumour + max(rumourGap, time.Duration(n.voters())*movesGapPerVoter)
}

func (n *node) rumour() envelope {
	l := envelope{to: n.addrsOf(n.neighbours...), message: message{total: n.total()}}
	for _, group := range slices.Sorted(maps.Keys(n.news)) {
		l.routes = append(l.routes, groupRoute{group, n.current.listed[group]})
	}
	clear(n.news)
	return l
}
