package main

import (
	"cmp"
	"slices"
	"time"
)

// A null or a failed condition names no state, so two of them may each fit, and yet contradict each other: one doubt
// cannot have deleted a session for the first, and left it for the second. This check therefore walks through a session's
// versions with every guess that is still possible. Such an answer changes nothing, so it is placed in the first state
// that it fits. Until it has been, nothing that was sent after it had been answered may take effect.

// checkOrder requires one order in which all the answers fit.
func (t *timeline) checkOrder(seen []*sighting, unnamed []*op) {
	slices.SortFunc(unnamed, func(a, b *op) int { return cmp.Compare(a.from, b.from) })
	guesses, lastRead := []*guess{{}}, time.Duration(0)
	// advance returns all that the session can have become by some time, after the reads of its last version.
	advance := func(by time.Duration) []*guess {
		sent := 0
		for sent < len(unnamed) && unnamed[sent].from <= by {
			sent++
		}
		for _, g := range guesses {
			g.open = append(slices.Clip(g.open), unnamed[:sent]...)
			g.close(by)
		}
		unnamed = unnamed[sent:]
		return t.onward(slices.DeleteFunc(slices.Clone(guesses), func(g *guess) bool { return g.limit(by) < lastRead }), by)
	}
	for _, v := range seen {
		var next []*guess
		for _, g := range advance(v.by) {
			if v.write != nil && v.write.from > g.limit(v.by) {
				continue
			}
			if g = v.reach(g); g != nil && !slices.ContainsFunc(next, g.addsNothingTo) {
				next = append(next, g)
			}
		}
		if len(next) == 0 {
			t.judge(linear, false, "no order leads from %v to version %d by %v, and fits %v", guesses[0].cause, v.version, v.by, guesses[0].open)
			return
		}
		guesses, lastRead = next, 0
		for _, o := range v.reads {
			lastRead = max(lastRead, o.from)
		}
	}
	fits := slices.ContainsFunc(advance(forever), func(g *guess) bool { return len(g.open) == 0 })
	t.judge(linear, fits, "no order that follows %v fits %v", guesses[0].cause, guesses[0].open)
}

// limit returns the latest that the guess's state can end, if the next version has begun by some time.
func (g *guess) limit(by time.Duration) time.Duration {
	for _, o := range g.open {
		by = min(by, o.to)
	}
	return by
}

// close places the open answers that fit the guess's state, and that were sent before it had to end.
func (g *guess) close(by time.Duration) {
	var open []*op
	for _, o := range g.open {
		if g.verdict(o) != o.outcome {
			by = min(by, o.to)
		}
	}
	for _, o := range g.open {
		if g.verdict(o) != o.outcome || o.from > by {
			open = append(open, o)
		}
	}
	g.open = open
}
