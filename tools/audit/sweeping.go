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
	carrier           string // that session, or its heir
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
			created := l.create(h.key, "ALIAS", h.alias, h.token)
			if created.word() == "" {
				h.carrier, h.fence = h.key, created.at(1).number()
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
				l.remove(h.carrier, h.fence)
				carried = slices.Delete(carried, at, at+1)
			} else if at%2 == 0 && rand.N(8) == 0 {
				l.passHeld(&carried[at])
			}
		}
	}
}

// passHeld passes an alias to a new heir or, now and then, back to its first key.
func (l *link) passHeld(h *holding) {
	heir := fmt.Sprint("{", h.key, "}heir", serials.Add(1))
	if h.carrier != h.key && rand.N(4) == 0 {
		heir = h.key
	}
	fence, got := l.inherit(h.alias, h.carrier, h.fence, heir)
	if got.final() && l.about(h.alias, h.key).judge(unswept, got.word() == "", "at %v, passing %s on got %v", now(), h.alias, got.value) {
		h.carrier, h.fence = heir, fence
	}
}

func (l *link) expectHeld(h holding) {
	reservation, found := l.call("ALIAS.GET", h.alias), l.call("SESSION.DESCRIBE", h.key, "ALIAS", h.alias)
	if reservation.final() && found.final() {
		l.about(h.alias, h.key).judge(unswept, reservation.at(0).text() == h.key && found.at(0).text() == h.carrier,
			"at %v, %s was reserved for %v and carried by %v", now(), h.alias, reservation.value, found.value)
	}
}
