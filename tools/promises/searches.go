package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
)

// A query selects some shades. With a team it selects among that team of the crowd, and otherwise among the documents.
type query struct {
	team string
	// from is the first of the shades, which run to the last. form says how the filter is written.
	from, form int
}

func (q query) words() []string {
	first := string(shades[q.from])
	filter := []string{"GE", "shade", first}
	switch q.form {
	case 1:
		filter = []string{"AND", "2", "LE", "shade", "z", "NOT", "LT", "shade", first}
	case 2:
		filter = []string{"OR", fmt.Sprint(len(shades) - q.from)}
		for _, shade := range shades[q.from:] {
			filter = append(filter, "EQ", "shade", string(shade))
		}
	}
	if q.team == "" {
		return slices.Concat([]string{"WHERE", "AND", "2", "NOT", "GE", "team", "0"}, filter)
	}
	return slices.Concat([]string{"WHERE", "AND", "2", "EQ", "team", q.team}, filter)
}

// A hit is one session in a search's result.
type hit struct {
	value   string
	version int64
}

// A finder returns nil if the search failed.
type finder func(q query) map[string]hit

func anchors(c *caller) (list []string) {
	for _, a := range items(c.insist(2, keyIn(rand.N(w.groups), "any"), "SESSION.GROUPS")) {
		list = append(list, text(a))
	}
	return list
}

// page follows one cursor to its end, and reports whether it got there.
func (q query) page(anchor, prefix string, hits map[string]hit, call func(words ...string) any) bool {
	count := fmt.Sprint(20 + rand.N(500))
	for cursor := "0"; ; {
		r := call(slices.Concat([]string{"SESSION.FIND", anchor, cursor}, q.words(), []string{"COUNT", count, "WITHVALUES"})...)
		if expect(p(46), word(r) != "ERR", "a search got %v", r); word(r) != "" {
			return false
		}
		for _, d := range items(item(r, 1)) {
			hits[prefix+text(item(d, 0))] = hit{text(item(d, 1)), number(item(d, 2))}
		}
		if cursor = fmt.Sprint(item(r, 0)); cursor == "0" {
			return true
		}
	}
}

func rawFinder(c *caller) finder {
	return func(q query) map[string]hit {
		hits, all := map[string]hit{}, anchors(c)
		if len(all) == 0 || slices.ContainsFunc(all, func(anchor string) bool {
			return !q.page(anchor, "", hits, func(words ...string) any { return c.insist(resend, anchor, words...) })
		}) {
			return nil
		}
		return hits
	}
}

func proxyFinder(q query) map[string]hit {
	c, _ := login(proxyAddr, nil, "default", w.password("proxy"))
	if c == nil {
		return nil
	}
	defer c.close()
	hits := map[string]hit{}
	if !q.page("any", "a:", hits, func(words ...string) any { return c.call(12, words...) }) {
		return nil
	}
	return hits
}

// searchDocuments records what a search said of the newest documents, and of one other.
func searchDocuments(via string, find finder) {
	q, from := query{from: rand.N(len(shades)), form: rand.N(3)}, now()
	hits := find(q)
	to := now()
	documents.Lock()
	keys := slices.Clone(documents.keys)
	documents.Unlock()
	if hits == nil || len(keys) == 0 {
		return
	}
	for key := range hits {
		expect(p(137), slices.Contains(keys, key), "the search %v via %s invented %s", q.words(), via, key)
	}
	for _, key := range append(keys[max(0, len(keys)-3*w.groups):], keys[rand.N(len(keys))]) {
		o := Op{Model: "document", Key: key, Verb: "find", Via: via, Shade: shades[q.from:], From: from, Sent: from, To: to, Outcome: "NOTFOUND"}
		if h, found := hits[key]; found {
			o.Outcome, o.GotValue, o.GotVersion = "ok", h.value, h.version
		}
		add(&rec.Ops, o)
	}
}

// The crowd fills several pages in each group. Its members keep changing their shades, and never their teams.
var crowd []string

const crowdSize, teams = 4500, 3

func teamOf(member int) string { return fmt.Sprint(member % teams) }

func shadeMember(member int) []string {
	return []string{"SESSION.PUT", crowd[member], "v", "TAG", "team", teamOf(member), "TAG", "shade", anyShade()}
}

func plantCrowd() {
	c := newCaller("app")
	defer c.close()
	for len(crowd) < crowdSize {
		var puts [][]string
		key := keyIn(rand.N(w.groups), "crowd")
		for i := range 20 {
			crowd = append(crowd, fmt.Sprint(key, "-", i))
			puts = append(puts, shadeMember(len(crowd)-1))
		}
		if !await(patience, func() bool {
			replies, _ := c.attempt(key, now()+resend, puts...)
			return !slices.ContainsFunc(replies, func(r any) bool { return word(r) != "" })
		}) {
			panic("the crowd could not be written")
		}
	}
}

func stirCrowd(c *caller) {
	member := rand.N(crowdSize)
	c.insist(2, crowd[member], [][]string{shadeMember(member), {"SESSION.PATCH", crowd[member], "0", "TAG", "shade", anyShade()}}[rand.N(2)]...)
}

func searchCrowd(via string, find finder) {
	q := query{team: teamOf(rand.N(teams)), form: rand.N(3)}
	hits := find(q)
	if hits == nil {
		return
	}
	var missed []string
	for member, key := range crowd {
		if _, found := hits[key]; !found && teamOf(member) == q.team {
			missed = append(missed, key)
		}
	}
	expect(p(137), len(missed) == 0 && len(hits) == crowdSize/teams, "the search %v via %s found %d of %d, and missed %.200s", q.words(), via, len(hits), crowdSize/teams, fmt.Sprint(missed))
}
