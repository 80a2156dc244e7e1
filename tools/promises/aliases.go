package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
)

// These clients take the steps of docs/reference/commands.md by hand. As in carryAlias, an alias is a register that holds its carrier's key.

type aliasUser struct {
	*caller
	lane  *lane
	alias string
}

func (u aliasUser) op(verb, expected, value string) Op {
	return Op{Model: "register", Key: u.alias, Verb: verb, Via: "raw", Expect: expected, Value: value, From: now(), Sent: now()}
}

// write returns nil unless the write was saved.
func (u aliasUser) write(o Op, words ...string) any {
	r := u.pursue(&o, words[1], words...)
	expect(p(54, 55), o.Outcome != "refused" || !decided(r) || word(r) == "REVOKED" || word(r) == "TOOLATE" || lossHasBegun(), "%v got %v", words, r)
	if u.lane.done(o); o.Outcome == "refused" && o.Expect != "" { // nobody will free it
		u.lane.retire()
	}
	return map[bool]any{true: r}[o.Outcome == "ok"]
}

func (u aliasUser) lookUp() {
	o := u.op("get", "", "")
	r := u.insist(resend, u.alias, "ALIAS.GET", u.alias)
	if key := text(item(r, 0)); key != "" {
		r = u.insist(resend, key, "SESSION.DESCRIBE", key, "ALIAS", u.alias)
	}
	if word(r) == "" {
		o.absorb(item(r, 0))
		u.lane.done(o)
	}
}

// reserve returns a token, or "". It frees a reservation whose session does not carry the alias.
func (u aliasUser) reserve(key string) (token string) {
	o := u.op("swap", "", key)
	r := u.insist(resend, u.alias, "ALIAS.RESERVE", u.alias, key)
	if word(r) != "EXISTS" {
		return text(r)
	}
	if held := u.insist(resend, u.alias, "ALIAS.GET", u.alias); len(items(held)) == 2 {
		holder := text(item(held, 0))
		if receipt := u.insist(resend, holder, "SESSION.REVOKE", holder, u.alias, fmt.Sprint(item(held, 1))); word(receipt) == "" {
			u.insist(resend, u.alias, "ALIAS.RELEASE", u.alias, fmt.Sprint(receipt))
		} else if word(receipt) == "EXISTS" {
			o.absorb(failure("CONFLICT"))
			u.lane.done(o)
		}
	}
	return ""
}

// A carrier is the session that has an alias. Its fence is nil if there is none, or that is in doubt.
type carrier struct {
	key   string
	fence any
}

func (u aliasUser) create(key, token string) carrier {
	return carrier{key, item(u.write(u.op("swap", "", key), "SESSION.CREATE", key, "owner", "value", "ALIAS", u.alias, token), 1)}
}

func (u aliasUser) pass(c carrier, heir string) carrier {
	words := atomicOf([]string{"SESSION.DELETE", c.key, fmt.Sprint(c.fence)}, []string{"SESSION.CREATE", heir, "owner", "value", "ALIAS", u.alias, "INHERIT"})
	return carrier{heir, item(item(u.write(u.op("swap", c.key, heir), words...), 1), 1)}
}

func (u aliasUser) free(c carrier) {
	fence := fmt.Sprint(c.fence)
	u.write(u.op("swap", c.key, ""), pick([]string{"SESSION.DELETE", c.key, fence}, []string{"SESSION.UPDATE", c.key, fence, "free", "UNALIAS", u.alias, "TTL", "100"})...)
}

// contendForAlias fights the other clients for one of a few.
func contendForAlias(group int, c *caller) {
	u := aliasUser{caller: c, lane: laneOf(group, "alias")}
	u.alias, _, _ = u.lane.take()
	key := keyIn(rand.N(w.groups), "carrier")
	u.lookUp()
	token := u.reserve(key)
	if token == "" {
		return
	}
	sleep(pick(0, 0, 0, 0.1))
	for holder := u.create(key, token); holder.fence != nil; holder = u.pass(holder, holder.key+"h") {
		if u.lookUp(); chance(0.5) {
			u.free(holder)
			return
		}
	}
}

// holdAliases keeps some aliases for a long time among many that it drops, so that sweeps are frequent and pass over live ones.
// It uses some tokens so late that the sweeper is just revoking them.
func holdAliases(c *caller) (step func()) {
	type holding struct {
		aliasUser
		carrier
		first, token string
		due          float64
	}
	var reserved, carried []*holding
	return func() {
		h := &holding{aliasUser: aliasUser{c, &lane{}, "ip:" + strings.TrimPrefix(keyIn(rand.N(w.groups), "held"), "a:")}, first: keyIn(rand.N(w.groups), "holder")}
		h.token, h.due = h.reserve(h.first), now()+8*rand.Float64()/float64(int(1)<<rand.N(8))
		reserved = slices.DeleteFunc(append(reserved, h), func(h *holding) bool {
			if h.due <= now() && h.token != "" {
				h.carrier, carried = h.create(h.first, h.token), append(carried, h)
			}
			return h.due <= now()
		})
		if carried = those(carried, func(h *holding) bool { return h.fence != nil }); len(carried) == 0 {
			return
		}
		i := rand.N(len(carried))
		h = carried[i]
		if h.lookUp(); i >= 20 { // the first ones stay to the end
			h.free(h.carrier)
			h.fence = nil
		} else if i%2 == 0 && chance(0.125) { // to a new heir or, now and then, back to the first key
			h.carrier = h.pass(h.carrier, map[bool]string{true: h.first, false: fmt.Sprint(h.first, "h", serials.Add(1))}[h.key != h.first && chance(0.25)])
		}
	}
}
