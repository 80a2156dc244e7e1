package main

import (
	"fmt"
	"math/rand/v2"
)

// A carrier is a session that has been given an alias.
type carrier struct {
	tenure
	fence int64
}

func (g *group) newCarrier(alias string) carrier {
	key := fmt.Sprint(g.hashTag(), "carrier", serials.Add(1))
	return carrier{tenure: tenure{alias: alias, key: key, maybe: span{now(), forever}}}
}

// inherit deletes a session, and gives its alias to a new one, whose fence it returns.
func (l *link) inherit(alias, key string, fence int64, heir string) (int64, reply) {
	words := withID("SESSION.ATOMIC", heir, "3", "SESSION.DELETE", key, fmt.Sprint(fence),
		"7", "SESSION.CREATE", heir, "owner", "value", "ALIAS", alias, "INHERIT")
	got := l.perform(words, func() reply {
		created := l.stampOf(heir)
		if created.items() == nil {
			return created
		}
		return reply{[]reply{{}, created}}
	})
	if !got.final() {
		got = reply{lost} // an earlier attempt may have been applied
	}
	return got.at(1).at(1).number(), got
}

// passOn looks aliases up while c carries one, and may then pass it down a line of heirs. pass is a transaction that
// deletes one carrier and creates the next, whose fence it returns. passOn records each tenure but the last, and
// leaves that in c. It returns false if it has recorded that too, since nobody knows which session is left.
func (g *group) passOn(c *carrier, lookUp func(alias string), pass func(heir string) (int64, reply)) bool {
	var line []tenure
	defer func() {
		for _, t := range line {
			t.heldUntil = c.certain.to
			keep(g.history, &g.tenures, t)
		}
	}()
	for {
		c.certain.from = now()
		for _, alias := range []string{c.alias, g.contendedAlias(), g.contendedAlias(), c.alias} {
			lookUp(alias)
		}
		c.certain.to = now()
		if rand.N(2) == 0 || g.readOnly.Load() > 0 {
			return true
		}
		heir := g.newCarrier(c.alias)
		fence, got := pass(heir.key)
		if !got.final() && !got.turnedAway() {
			keep(g.history, &g.tenures, c.tenure)
			keep(g.history, &g.tenures, heir.tenure)
			return false
		}
		if got.word() != "" {
			g.about(c.alias, c.key).judge(saved, !got.final(), "at %v, passing %s on from %s got %v", now(), c.alias, c.key, got.value)
			return true
		}
		g.add(g.Counts, "aliases passed on", 1)
		c.maybe.to, heir.fence = now(), fence
		line, *c = append(line, c.tenure), heir
	}
}
