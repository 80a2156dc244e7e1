package sim

import (
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// The clients that deal with whole groups, by anchors from the routing map.

// An anchor is a group, and the digest that a map gives it.
type anchor struct {
	group  int
	digest uint64
}

func anchorsOf(m keyspace.Map) (anchors []anchor) {
	for group := range m.Groups() {
		if len(m.RangesOf(group)) > 0 {
			anchors = append(anchors, anchor{group, m.Digest(group)})
		}
	}
	return anchors
}

// sendTo sends an op under an anchor. The reply's status is Stale if it was refused for any reason.
func (f *Fleet) sendTo(a anchor, op session.Op, then func(Reply)) {
	op.Fence = a.digest
	p := f.leaderOrAny(f.Groups[a.group])
	p.world.Send(p, &op, timeout, func(reply Reply) {
		if reply.Refusal != nil {
			reply.Status = session.Stale
		}
		then(reply)
	})
}

// forEachAnchor is what a client does with the whole fleet. It visits each anchor of one map, and
// after a failure takes a fresh map and visits those anchors of it that it has not done.
func (f *Fleet) forEachAnchor(visit func(a anchor, then func(ok bool)), then func()) {
	anchors := anchorsOf(f.hints)
	f.rng.Shuffle(len(anchors), func(i, j int) { anchors[i], anchors[j] = anchors[j], anchors[i] })
	done := map[anchor]bool{}
	var next func()
	next = func() {
		i := slices.IndexFunc(anchors, func(a anchor) bool { return !done[a] })
		if i < 0 {
			then()
			return
		}
		visit(anchors[i], func(ok bool) {
			if done[anchors[i]] = ok; !ok {
				anchors = anchorsOf(f.hints)
			}
			f.After(f.rng.upTo(200*ms), next)
		})
	}
	next()
}

// await runs until something that takes a callback has called it.
func (f *Fleet) await(what string, do func(then func())) {
	done := false
	do(func() { done = true })
	f.Await(what, func() bool { return done })
}

func (f *Fleet) subscribe() {
	f.await("the consumer has subscribed", func(then func()) {
		f.forEachAnchor(func(a anchor, then func(bool)) {
			f.sendTo(a, session.Op{Kind: session.Subscribe, Key: consumer}, func(r Reply) { then(r.Status == session.OK) })
		}, then)
	})
}

// consume goes round the groups for ever. It subscribed once, to those that there were then.
func (f *Fleet) consume() {
	f.forEachAnchor(f.readEvents, func() { f.After(f.rng.upTo(second), f.consume) })
}

// readEvents reads and acknowledges a group's events until there are none.
func (f *Fleet) readEvents(a anchor, then func(ok bool)) {
	asked := f.numberingUnder(a)
	f.sendTo(a, readFeed, func(page Reply) {
		f.clientsRequire(page.Status != session.NotFound, "feed", "group %d lacks the consumer", a.group)
		f.countMissed(asked, &page.Result)
		if len(page.Page) == 0 && page.N == 0 {
			then(page.Status != session.Stale)
			return
		}
		for _, s := range page.Page {
			seen := &f.clients.feed.events
			if !slices.ContainsFunc(*seen, func(e expiry) bool { return e.key == string(s.Key) && e.version == s.Version }) {
				*seen = append(*seen, expiry{string(s.Key), s.Version, f.now})
				f.tally["client: expiry events consumed"]++
			}
		}
		f.sendTo(a, session.Op{Kind: session.Acknowledge, Key: consumer, Cursor: page.Cursor}, func(Reply) { f.readEvents(a, then) })
	})
}

func (f *Fleet) drainEvents() {
	f.await("every group's events are read", func(then func()) { f.forEachAnchor(f.readEvents, then) })
}

// residents is how many sessions are created at the start, and never touched again.
const residents = 6

func residentKey(i int) []byte { return fmt.Appendf(nil, "resident %d", i) }

// countResidents requires that each is still there, unless a plan has owned up to its loss. No disaster excuses this.
func (f *Fleet) countResidents() {
	for i := range f.residents {
		key := residentKey(i)
		if !f.isOwnedUpTo(keyspace.HashSlot(key)) && f.Do(session.Op{Kind: session.Get, Key: key}).Status != session.OK {
			f.Fail("emptied-in-silence", "%s is gone, and no plan listed hash slot %d", key, keyspace.HashSlot(key))
		}
	}
}

// takeOver lists the fleet's sessions over and over, and must find every resident each time.
func (f *Fleet) takeOver() {
	found := map[string]bool{}
	f.forEachAnchor(func(a anchor, then func(bool)) { f.listGroup(a, 0, found, then) }, func() {
		for i := range residents {
			f.clientsRequire(found[string(residentKey(i))], "skipped", "a take-over did not list %s", residentKey(i))
		}
		f.tally["client: take-overs"]++
		f.think(2, f.takeOver)
	})
}

func (f *Fleet) listGroup(a anchor, cursor uint64, found map[string]bool, then func(ok bool)) {
	f.sendTo(a, session.Op{Kind: session.Scan, Cursor: cursor, Limit: 3}, func(page Reply) {
		for _, s := range page.Page {
			found[string(s.Key)] = true
		}
		if page.Status == session.Stale || page.Cursor == 0 {
			then(page.Status == session.OK)
		} else {
			f.listGroup(a, page.Cursor, found, then)
		}
	})
}

// startListeners starts the consumer and the take-overs.
func (f *Fleet) startListeners() {
	f.subscribe()
	for i := range residents {
		f.Do(session.Op{Kind: session.Set, Key: residentKey(i)})
	}
	f.residents = residents
	f.consume()
	f.takeOver()
}
