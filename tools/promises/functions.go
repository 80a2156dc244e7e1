package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
)

// A function does whole procedures through the proxy. It drops one whose command goes unanswered, or was not applied.
type function struct {
	program
	dropped bool
}

func (f *function) do(words ...string) any {
	if f.dropped {
		return unsent
	}
	r := f.exchange(resend, words)[0]
	f.dropped = !decided(r) || strings.HasPrefix(fmt.Sprint(r), "ERR not applied")
	return r
}

func (f *function) expect(promise int, held bool, format string, args ...any) {
	if !f.dropped {
		f.dropped = !expect(p(promise), held, format, args...)
	}
}

// functionKey returns a new key, as the proxy's first database shows it.
func functionKey() string { return strings.TrimPrefix(bulkKeyIn(rand.N(w.groups), "function"), "a:") }

func isTaken(r any) bool { return strings.HasPrefix(fmt.Sprint(r), "ERR TAKEN") }

// passAliases gives two aliases to one session after another. Other functions compete for the second, and note in holders who has it.
func (f *function) passAliases(holders *sync.Map) {
	own := fmt.Sprint("ip:own", serials.Add(1))
	for f.dropped = false; !f.dropped && !stopping.Load() && chance(0.9); {
		key, shared := functionKey(), fmt.Sprint("ip:shared", int(now()/3))
		created := f.do("SESSION.CREATE", key, "owner", "value", "ALIAS", own, "RESERVE", "ALIAS", shared, "RESERVE")
		if isTaken(created) && strings.Contains(fmt.Sprint(created), shared) {
			continue
		}
		f.expect(424, len(items(created)) == 2, "%s was free, yet a create with it got %v", own, created)
		if f.dropped {
			return
		}
		other, had := holders.LoadOrStore(shared, key)
		f.expect(424, !had, "%s and %s both had %s", key, other, shared)
		r := f.do("SESSION.LOOKUP", pick(own, shared))
		f.expect(424, item(r, 0) == key, "an alias of %s led to %v", key, r)
		r = f.do("SESSION.CREATE", functionKey(), "owner", "value", "ALIAS", own, "RESERVE")
		f.expect(424, isTaken(r), "%s had %s, yet another create with it got %v", key, own, r)
		holders.Delete(shared)
		r = f.do("SESSION.DELETE", key, fmt.Sprint(item(created, 1)))
		f.expect(424, len(items(r)) == 2, "deleting %s got %v", key, r)
		r = f.do("SESSION.LOOKUP", own)
		f.expect(424, r == nil, "%s led to %v after its session was deleted", own, r)
	}
}

// loseAnInstance has an owner's sessions listed, shared between two heirs, and expired, and must hear of all that.
func (f *function) loseAnInstance() {
	f.dropped = false
	owner, heirs := fmt.Sprint("instance", serials.Add(1)), map[string]string{}
	for _, r := range []any{f.do("EVENTS.SUBSCRIBE", "-", "function", "HANDOVER"), f.do("EXPIRED.SUBSCRIBE", "-", "function")} {
		f.expect(426, r == "OK", "subscribing got %v", r)
	}
	for range 8 {
		key := functionKey()
		heirs[key] = pick("chosen", "rest")
		r := f.do("SESSION.CREATE", key, owner, "value", "TAG", "heir", heirs[key])
		f.expect(425, len(items(r)) == 2, "a create got %v", r)
	}
	listed := map[string]bool{}
	for cursor := "0"; !f.dropped; {
		page := f.do("SESSION.LIST", "-", cursor, "OWNER", owner)
		for _, description := range items(item(page, 1)) {
			listed[text(item(description, 0))] = true
		}
		f.expect(425, word(page) == "", "a listing got %v", page)
		cursor = text(item(page, 0))
		if cursor == "0" {
			break
		}
	}
	taken, fenced := f.do("SESSION.TAKEOVER", owner, "chosen", "TAG", "heir", "chosen"), f.do("OWNER.FENCE", "-", owner, "HEIR", "rest", "TTL", "600000")
	late := f.do("SESSION.CREATE", functionKey(), owner, "value")
	f.expect(425, word(taken)+word(fenced) == "" && word(late) == "FENCED", "%s: the take-over got %v, the fence %v, and a later create %v", owner, taken, fenced, late)
	for key, heir := range heirs {
		r := f.do("SESSION.GET", key)
		f.expect(425, listed[key] && len(listed) == len(heirs) && item(r, 2) == heir, "%s was to go to %s and is %v, after the listing %v", key, heir, r, listed)
		fence := fmt.Sprint(item(r, 3))
		r = f.do("SESSION.DELETE", key, fence, "IFOWNER", "stranger")
		f.expect(429, word(r) == "FENCED", "a stranger read the fence of %s, and its delete got %v", key, r)
		r = f.do("SESSION.TOUCH", key, fence, "100", "IFOWNER", heir)
		f.expect(425, word(r) == "", "an heir's write got %v", r)
	}
	f.hearOf("EVENTS", heirs, func(event any) any { return item(event, 4) })
	f.hearOf("EXPIRED", heirs, func(event any) any { return event })
}

// hearOf now and then hangs up with a page, as a consumer that crashes would.
func (f *function) hearOf(family string, heirs map[string]string, description func(event any) any) {
	heard := map[string]bool{}
	for until := now() + 2*patience; len(heard) < len(heirs) && !f.dropped; {
		page := f.do(family+".READ", "-", "function")
		f.expect(426, word(page) == "" && number(item(page, 1)) == 0 && now() < until, "%s.READ got %v, having told of %v among %v", family, page, heard, heirs)
		if chance(0.2) {
			f.hangUp()
			continue
		}
		for _, event := range items(item(page, 2)) {
			if key := text(item(description(event), 0)); heirs[key] != "" {
				heard[key] = true
				f.expect(426, item(description(event), 3) == heirs[key], "%s went to %s, yet its event is %v", key, heirs[key], event)
			}
		}
		f.do(family+".ACK", "-", "function", text(item(page, 0)))
	}
}

// writeAfterAnother sends a write before the one that it must follow, and then again with a new ID. Each is repeated until it is decided.
func writeAfterAnother(c *caller) {
	key, first, from := bulkKeyIn(rand.N(w.groups), "after"), newID(), now()
	var got []any
	for _, once := range [][]string{{newID(), "AFTER", key, first}, {first}, {newID(), "AFTER", key, first}} {
		r := c.insist(from+resend-now(), key, slices.Concat([]string{"ONCE"}, once, []string{"INCR", key})...)
		if !decided(r) || word(r) == "TOOLATE" {
			return
		}
		got = append(got, r)
	}
	expect(p(430), word(got[0]) == "EARLY" && got[1] == int64(1) && got[2] == int64(2), "an early increment of %s, the first, and one after it got %v", key, got)
}

func functions(seconds float64) {
	amidMoves(func() {
		lightLoad(0.2)
		holders := new(sync.Map)
		for range 3 {
			f := new(function)
			every(0.1, func() { f.passAliases(holders) })
		}
		every(0.2, new(function).loseAnInstance)
		c := newCaller("app")
		every(0.1, func() { writeAfterAnother(c) })
	}, faultsAmidMoves(), seconds/2, p(4, 11, 34))
}
