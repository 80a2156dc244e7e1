package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// These clients try the commands that the main load does not.

const (
	// coldSessions are written once, so that only snapshots carry them through the faults.
	coldSessions = 10_000
	aliasClients = 6
	aliases      = 8
)

func (g *group) anchor() string { return hashTags[g.number] }

// prepare subscribes to expiry events, writes the cold sessions, and tries the size limits.
func (g *group) prepare() {
	l := g.newLink()
	l.call("EXPIRED.SUBSCRIBE", g.anchor(), "audit")
	for first := 0; first < coldSessions; {
		var commands [][]string
		for i := range 500 {
			commands = append(commands, []string{"SESSION.CREATE", fmt.Sprint(g.anchor(), "cold", first+i), "cold", "value", "ID", "1"})
		}
		settled := true
		for _, a := range l.exchange(commands...) {
			settled = settled && a.final()
		}
		if settled {
			first += len(commands)
		}
	}
	for extra, want := range []string{"", "ERR"} {
		long := func(n int) string { return g.anchor() + strings.Repeat("x", n+extra-len(g.anchor())) }
		for what, words := range map[string][]string{
			"value": {long(10), "owner", long(1 << 20), "ID", "1"},
			"key":   {long(1 << 10), "owner", "value", "ID", "1"},
			"owner": {long(20), long(1 << 10), "value", "ID", "1"},
			"ID":    {long(30), "owner", "value", "ID", long(64)},
		} {
			got := l.call(append([]string{"SESSION.CREATE"}, words...)...)
			g.judge(bounded, got.word() == want, "the longest %s, and %d bytes more, got %v", what, extra, got.value)
		}
	}
}

// list pages through the cold sessions, slowly enough for a cursor to meet failovers.
func (l *link) list(rest time.Duration) {
	seen := map[string]int{}
	for cursor := "0"; l.abandoned.Err() == nil; time.Sleep(rest) {
		page := l.call("SESSION.LIST", l.anchor(), cursor, "OWNER", "cold", "COUNT", "400")
		for _, description := range page.at(1).items() {
			seen[description.at(0).text()]++
		}
		if cursor = page.at(0).text(); cursor == "0" || cursor == "" && page.final() {
			wrong := len(seen) - coldSessions
			for i := range coldSessions {
				if seen[fmt.Sprint(l.anchor(), "cold", i)] != 1 {
					wrong = max(wrong, 0) + 1
				}
			}
			l.judge(listed, wrong == 0, "group %d at %v: %d sessions were listed twice or not at all", l.number, now(), wrong)
			return
		}
	}
}

func (g *group) consume(ctx context.Context) {
	for l := g.newLink(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		l.readEvents()
	}
}

// readEvents reads and acknowledges some events, and reports whether there were any.
func (l *link) readEvents() bool {
	page := l.call("EXPIRED.READ", l.anchor(), "audit", "COUNT", "500")
	for _, e := range page.at(2).items() {
		key, err := strconv.Atoi(strings.TrimPrefix(e.at(0).text(), l.anchor()))
		if err != nil {
			l.judge(notEarly, false, "%s has no TTL, but expired", e.at(0).text())
			continue
		}
		keep(l.history, &l.events[key], event{version: e.at(2).number(), value: serialOf(e.at(1).text()), at: now()})
	}
	if len(page.at(2).items()) == 0 {
		return false
	}
	l.call("EXPIRED.ACK", l.anchor(), "audit", fmt.Sprint(page.at(0).value))
	return true
}

// increment checks a plain counter, which has no IDs. It may be ahead of its successes by the
// number of UNKNOWNs at most, and may never fall back.
func (g *group) increment(ctx context.Context) {
	var successes, unknown, last int64
	for l := g.newLink(); ctx.Err() == nil; {
		switch a := l.exchange([]string{"INCR", g.anchor() + "counter"})[0]; {
		case a.final():
			successes++
			if n := a.number(); !g.judge(counted, last < n && n <= successes+unknown,
				"%v: %v followed %d, after %d successes and %d unknown", a.span, a.value, last, successes, unknown) {
				successes, unknown = n, 0
			}
			last = a.number()
		case !a.turnedAway():
			unknown++
		}
	}
}

// contendForAliases fights the other clients for a few aliases, by the steps in docs/commands.md.
// The session is in this group, and the reservation in either.
func (g *group) contendForAliases(ctx context.Context) {
	var links [groups]*link
	for i, other := range g.groups {
		links[i] = other.newLink()
	}
	send := func(words ...string) reply {
		if strings.HasPrefix(words[1], hashTags[0]) {
			return links[0].call(words...)
		}
		return links[1].call(words...)
	}
	pick := func() string { return fmt.Sprint(hashTags[rand.N(groups)], "alias", rand.N(aliases/groups)) }
	for ctx.Err() == nil {
		t := tenure{alias: pick(), key: fmt.Sprint(g.anchor(), "carrier", serials.Add(1))}
		token := send("ALIAS.RESERVE", t.alias, t.key)
		if token.word() != "" {
			if held := send("ALIAS.GET", t.alias); len(held.items()) == 2 {
				if receipt := send("SESSION.REVOKE", held.at(0).text(), t.alias, fmt.Sprint(held.at(1).value)); receipt.word() == "" {
					send("ALIAS.RELEASE", t.alias, fmt.Sprint(receipt.value))
				}
			}
			continue
		}
		t.maybe.from = now()
		created := send("SESSION.CREATE", t.key, "owner", "value", "ALIAS", t.alias, fmt.Sprint(token.value), "ID", "1")
		if created.word() != "" {
			continue
		}
		t.certain.from = now()
		for _, alias := range []string{t.alias, pick(), pick()} {
			found := lookup{alias: alias, span: span{from: now()}}
			if held := send("ALIAS.GET", alias); len(held.items()) == 2 {
				found.key = send("SESSION.DESCRIBE", held.at(0).text(), "ALIAS", alias).at(0).text()
			}
			if found.to = now(); g.abandoned.Err() == nil {
				keep(g.history, &g.lookups, found)
			}
		}
		t.certain.to = now()
		deleted := send("SESSION.DELETE", t.key, fmt.Sprint(created.at(1).value), "ID", "2")
		t.maybe.to = now()
		g.judge(saved, deleted.word() == "" || !deleted.final(), "%v: deleting %s got %v", t.maybe, t.key, deleted.value)
		keep(g.history, &g.tenures, t)
	}
}
