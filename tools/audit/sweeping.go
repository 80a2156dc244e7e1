package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// A holding is an alias that only one client uses, and the session for which it is reserved.
type holding struct {
	alias, key, token string
	fence             int64
	due               time.Duration
}

// holdAliases keeps some aliases for a long time among many that it drops, so that sweeps are frequent and
// pass over live ones. It uses some tokens so late that the sweeper is just revoking them. The aliases and
// the keys are all over the hash slots, so a resize moves either, or both.
func (g *group) holdAliases(ctx context.Context) {
	var reserved, carried []holding
	for l := g.newLink(); ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		serial := serials.Add(1)
		h := holding{alias: fmt.Sprint("held", serial), key: fmt.Sprint("holder", serial)}
		h.token, h.due = l.call("ALIAS.RESERVE", h.alias, h.key).text(), now()+rand.N(8*time.Second)>>rand.N(8)
		reserved = slices.DeleteFunc(append(reserved, h), func(h holding) bool {
			if h.due > now() {
				return false
			}
			created := l.call("SESSION.CREATE", h.key, "owner", "value", "ALIAS", h.alias, h.token, "ID", "1")
			if created.word() == "" {
				h.fence = created.at(1).number()
				carried = append(carried, h)
			} else {
				g.add(g.Counts, "late alias tokens that got "+created.word(), 1)
			}
			return true
		})
		if len(carried) > 0 {
			at := rand.N(len(carried))
			h := carried[at]
			l.expectHeld(h)
			if at >= 20 { // the first ones stay to the end
				l.call("SESSION.DELETE", h.key, fmt.Sprint(h.fence), "ID", "2")
				carried = slices.Delete(carried, at, at+1)
			}
		}
	}
}

func (l *link) expectHeld(h holding) {
	reservation, found := l.call("ALIAS.GET", h.alias), l.call("SESSION.DESCRIBE", h.key, "ALIAS", h.alias)
	if reservation.final() && found.final() {
		l.judge(unswept, reservation.at(0).text() == h.key && found.at(0).text() == h.key,
			"at %v, %s was reserved for %v and carried by %v", now(), h.alias, reservation.value, found.value)
	}
}
