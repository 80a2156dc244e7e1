package main

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A doubt is a write whose outcome nobody learned. It took effect at most once, at any time after it was sent.
// The checker looks for the fewest doubts that account for the session's versions, and then judges those as it does
// any other write. The rest may still account for a null or a failed condition.

// unseen stands for the version or the fence that a doubt made, if no client saw it.
const unseen = -1

// A sighting is all that the clients saw of one version.
type sighting struct {
	version int64
	write   *op // nil if no write returned this version
	reads   []*op
	events  []event
	// by is when this version, or a later one, had surely begun.
	by time.Duration
}

// sightings returns them in the order of their versions.
func sightings(writes, reads []*op, events []event) (all []*sighting) {
	byVersion := map[int64]*sighting{}
	at := func(version int64, by time.Duration) *sighting {
		if byVersion[version] == nil {
			byVersion[version] = &sighting{version: version, by: by}
		}
		v := byVersion[version]
		v.by = min(v.by, by)
		return v
	}
	for _, o := range writes {
		if v := at(o.got.version, o.to); v.write == nil {
			v.write = o
		} else { // replay will object to it
			all = append(all, &sighting{version: v.version, write: o, by: o.to})
		}
	}
	for _, o := range reads {
		v := at(o.got.version, o.to)
		v.reads = append(v.reads, o)
	}
	for _, e := range events {
		v := at(e.version, e.at)
		v.events = append(v.events, e)
	}
	all = slices.AppendSeq(all, maps.Values(byVersion))
	slices.SortFunc(all, func(a, b *sighting) int { return cmp.Compare(a.version, b.version) })
	for i := len(all) - 2; i >= 0; i-- {
		all[i].by = min(all[i].by, all[i+1].by)
	}
	return all
}

// A guess is one way in which a session may have come to a state.
type guess struct {
	state
	before *guess
	used   []*op // the doubts that took effect on the way
	// open has the nulls and failed conditions that have been sent, and have fitted no state so far. Only checkOrder sets it.
	open []*op
}

func (g *guess) then(s state) *guess { return &guess{s, g, g.used, g.open} }

// addsNothingTo reports whether all that can follow g can follow the other too.
func (g *guess) addsNothingTo(other *guess) bool {
	a, b := g.state, other.state
	a.began, a.cause, a.lastRead = b.began, b.cause, b.lastRead
	owesLess := slices.ContainsFunc(other.open, func(o *op) bool { return !slices.Contains(g.open, o) })
	return (a == b || !a.present && !b.present) && !owesLess && !slices.ContainsFunc(other.used, func(o *op) bool {
		mayReturn := o.verb == create || g.present && o.quoted.fence == g.fence
		return mayReturn && !slices.Contains(g.used, o)
	})
}

// onward returns the guesses, and then all that doubts and expiries can have made of them by some time.
func (t *timeline) onward(guesses []*guess, by time.Duration) []*guess {
	all := slices.Clone(guesses)
	add := func(g *guess) {
		if g.close(by); !slices.ContainsFunc(all, g.addsNothingTo) {
			all = append(all, g)
		}
	}
	for i := 0; i < len(all); i++ {
		g := all[i]
		limit := g.limit(by)
		if g.present && g.ttl > 0 && g.deadline <= limit && !t.owesEvent(g.state) {
			add(g.then(state{began: span{g.deadline, forever}}))
		}
		for _, doubt := range t.doubts {
			if doubt.from > limit || g.verdict(doubt) != done || slices.Contains(g.used, doubt) {
				continue
			}
			o := *doubt
			if o.to, o.outcome, o.got = forever, done, (stamp{unseen, g.fence}); o.verb == create || o.verb == handover {
				o.got.fence = unseen
			}
			next := g.then(g.after(&o))
			next.used = append(slices.Clip(g.used), doubt)
			add(next)
		}
	}
	return all
}

// owesEvent reports whether a state has a TTL, and yet cannot have expired, since the consumer would have been told.
func (t *timeline) owesEvent(s state) bool {
	return t.drained && s.present && s.ttl > 0 && !t.told[s.version]
}

// reach returns the guess that leads from g to a version, or nil if that is not what the clients saw.
func (v *sighting) reach(g *guess) *guess {
	var next guess
	switch {
	case v.write != nil && g.verdict(v.write) == done:
		next = *g.then(g.after(v.write))
	case v.write == nil && g.present && g.version == unseen:
		o := *g.cause
		if o.got.version = v.version; o.got.fence == unseen && len(v.reads) > 0 {
			o.got.fence = v.reads[0].got.fence
		}
		next = *g
		next.cause, next.stamp = &o, o.got
	default:
		return nil
	}
	if slices.ContainsFunc(v.reads, func(o *op) bool { return !next.shows(o) }) ||
		slices.ContainsFunc(v.events, func(e event) bool { return next.ttl == 0 || next.value != e.value || next.deadline > e.at }) {
		return nil
	}
	return &next
}

// resolve returns the writes in their order, with the doubts that must have taken effect among them.
// Where no doubt accounts for what was seen it adds none, and leaves the breach to be found.
func (t *timeline) resolve(seen []*sighting) (all []*op) {
	guesses := []*guess{{}}
	for _, v := range seen {
		var next []*guess
		for _, start := range guesses { // those with fewest doubts come first, so each doubt is put as late as it can be
			for _, g := range t.onward([]*guess{start}, v.by) {
				if g = v.reach(g); g != nil && !slices.ContainsFunc(next, g.addsNothingTo) {
					next = append(next, g)
				}
			}
		}
		slices.SortStableFunc(next, func(a, b *guess) int { return cmp.Compare(len(a.used), len(b.used)) })
		if g := guesses[0]; len(next) > 0 {
			guesses, t.rivals[v.version] = next, next[1:]
		} else if v.write != nil {
			guesses = []*guess{g.then(g.after(v.write))}
		}
	}
	guesses = t.onward(guesses, forever)
	last := guesses[max(0, slices.IndexFunc(guesses, func(g *guess) bool { return !t.owesEvent(g.state) && (!g.present || g.version != unseen) }))]
	for g := last; g != nil; g = g.before {
		if g.cause != nil {
			all = append(all, g.cause)
		}
	}
	slices.Reverse(all)
	// A value that was seen with its version has had its one turn, unless that version may be a later touch's.
	if !slices.ContainsFunc(t.doubts, func(doubt *op) bool { return doubt.verb == touch }) {
		t.doubts = slices.DeleteFunc(t.doubts, func(doubt *op) bool {
			return doubt.value != 0 && slices.ContainsFunc(all, func(o *op) bool { return o.value == doubt.value && o.got.version != unseen })
		})
	}
	return all
}

// detours returns the states that doubts can have led to from the timeline's i-th, by some time,
// and from which its next write, unless that is a doubt too, could still have succeeded.
func (t *timeline) detours(i int, by time.Duration) (states []state) {
	s, next := t.states[i], t.states[i+1].cause
	if len(t.doubts) == 0 {
		return nil
	}
	starts := append([]*guess{{state: s}}, t.rivals[s.version]...)
	for n, g := range t.onward(starts, by) {
		if n == 0 || n >= len(starts) && s.lastRead > by {
			continue
		}
		if next == nil || next.to == forever || slices.ContainsFunc(t.onward([]*guess{g}, next.to), func(g *guess) bool { return g.verdict(next) == done }) {
			states = append(states, g.state)
		}
	}
	return states
}
