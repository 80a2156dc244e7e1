package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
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

func (g *group) hashTag() string { return hashTags[g.number] }

// prepare writes the cold sessions and the accounts, and tries the size limits.
func (g *group) prepare() {
	l := g.newLink()
	for account := range accounts {
		l.call("SESSION.CREATE", g.accountKey(account), "bank", balance{amount: openingAmount}.String(), "ID", newID())
	}
	for first, id := 0, newID(); first < coldSessions; {
		var commands [][]string
		for i := range 500 {
			commands = append(commands, []string{"SESSION.CREATE", fmt.Sprint(g.hashTag(), "cold", first+i), "cold", "value", "ID", id})
		}
		settled := true
		for _, a := range l.exchange(commands...) {
			settled = settled && a.final()
		}
		if settled {
			first, id = first+len(commands), newID()
		}
	}
	for extra, want := range []string{"", "ERR"} {
		long := func(n int) string { return g.hashTag() + strings.Repeat("x", n+extra-len(g.hashTag())) }
		id := newID()
		for what, words := range map[string][]string{
			"value": {long(10), "owner", long(1 << 20), "ID", id},
			"key":   {long(1 << 10), "owner", "value", "ID", id},
			"owner": {long(20), long(1 << 10), "value", "ID", id},
			"ID":    {long(30), "owner", "value", "ID", id + strings.Repeat("x", 64+extra-len(id))},
		} {
			got := l.call(append([]string{"SESSION.CREATE"}, words...)...)
			g.judge(bounded, got.word() == want, "the longest %s, and %d bytes more, got %v", what, extra, got.value)
		}
	}
}

// anchors returns one for each group that owns a hash slot.
func (l *link) anchors() (anchors []string) {
	for _, anchor := range l.call("SESSION.GROUPS").items() {
		anchors = append(anchors, anchor.text())
	}
	return anchors
}

// list pages through the cold sessions of all groups side by side, so that every failover meets a cursor.
// It gives up, and returns false, if a move makes one of its anchors stale.
func (l *link) list(rest time.Duration) bool {
	seen, cursors := map[string]int{}, map[string]string{}
	for _, anchor := range l.anchors() {
		cursors[anchor] = "0"
	}
	for ; len(cursors) > 0; time.Sleep(rest) {
		for anchor, cursor := range cursors {
			page := l.call("SESSION.LIST", anchor, cursor, "OWNER", "cold", "COUNT", "400")
			if !page.final() || !l.judgeAnchored(page) {
				return false
			}
			for _, description := range page.at(1).items() {
				seen[description.at(0).text()]++
			}
			if cursors[anchor] = page.at(0).text(); cursors[anchor] == "0" {
				delete(cursors, anchor)
			}
		}
	}
	for _, g := range l.groups[:groups] {
		wrong := 0
		for i := range coldSessions {
			key := fmt.Sprint(g.hashTag(), "cold", i)
			if times := seen[key]; times == 0 || times > 1 && !l.Resizing {
				wrong++
			}
			delete(seen, key)
		}
		g.judge(listed, wrong == 0 || l.abandoned.Err() != nil, "at %v: %d sessions were listed twice or not at all", now(), wrong)
	}
	l.ledger.judge(listed, len(seen) == 0, "at %v: %d sessions were listed that nobody had made", now(), len(seen))
	return true
}

// judgeAnchored reports whether a command with an anchor succeeded. Only a move or a lossy recover may make it fail.
func (l *link) judgeAnchored(r reply) bool {
	outdated := r.word() == "STALE" && (l.Resizing || l.Beyond) ||
		r.word() == "ERR" && strings.Contains(fmt.Sprint(r.value), "since it gave that cursor") && l.Beyond && l.confirmedSince(1)
	l.judge(answered, r.word() == "" || !r.final() || outdated, "at %v, a command with an anchor got %v", now(), r.value)
	if r.word() != "" {
		time.Sleep(50 * time.Millisecond)
	}
	return r.word() == ""
}

// consume subscribes in every group, and then reads events.
func (f *fleet) consume(ctx context.Context) {
	l := f.groups[0].newLink()
	for ; !f.subscribed.Load() && ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		f.subscribed.Store(!slices.ContainsFunc(f.groups[:groups], func(g *group) bool {
			refuses := func(name string) bool { return l.call("EXPIRED.SUBSCRIBE", g.hashTag(), name).word() != "" }
			return refuses(sharedConsumer) || refuses("audit")
		}))
	}
	f.eachGroup(func(g *group) { // so that one group's outage does not hide another's early event
		for l := g.newLink(); ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
			if !f.Resizing {
				l.readEvents(g.hashTag())
			} else if g.number == 0 {
				l.readEvents(l.anchors()...)
			}
		}
	})
}

// readEvents reads and acknowledges some events of each anchor's group, and reports whether there may be more.
func (l *link) readEvents(anchors ...string) (more bool) {
	for _, anchor := range anchors {
		page := l.call("EXPIRED.READ", anchor, "audit", "COUNT", "500")
		if page.word() == "NOTFOUND" && (l.Resizing || l.Beyond || l.Sparse) { // a group learns of consumers with their sessions; a sparse fleet has none
			continue
		}
		if !l.judgeAnchored(page) {
			more = more || page.word() == "STALE"
		}
		for _, e := range page.at(2).items() {
			key, err := strconv.Atoi(strings.TrimPrefix(e.at(0).text(), hashTags[0]))
			if err != nil {
				l.judge(notEarly, false, "%s has no TTL, but expired", e.at(0).text())
				continue
			}
			keep(l.history, &l.events[key], event{version: e.at(2).number(), value: serialOf(e.at(1).text()), at: now()})
		}
		if len(page.at(2).items()) > 0 || page.at(1).number() > 0 {
			l.call("EXPIRED.ACK", anchor, "audit", fmt.Sprint(page.at(0).value))
			more = true
		}
	}
	return more
}

// increment checks a plain counter, which has no IDs. It may be ahead of its successes by the
// number of UNKNOWNs at most, and may never fall back.
func (g *group) increment(ctx context.Context) {
	var successes, unknown, last int64
	for l := g.newLink(); ctx.Err() == nil; {
		switch a := l.exchange([]string{"INCR", g.hashTag() + "counter"})[0]; {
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

// contendedAlias returns one of the few aliases that clients fight for, but none of an idle group.
func (f *fleet) contendedAlias() string {
	home := f.groups[rand.N(groups)]
	if home.idle() {
		home = f.groups[0]
	}
	return fmt.Sprint(home.hashTag(), "alias", rand.N(aliases/groups))
}

// contendForAliases fights the other clients for a few aliases, by the steps in docs/reference/commands.md.
// The session is in this group, and the reservation in either.
func (g *group) contendForAliases(ctx context.Context) {
	var links [groups]*link
	for i, other := range g.groups[:groups] {
		links[i] = other.newLink()
	}
	send := func(words ...string) reply {
		if strings.HasPrefix(words[1], hashTags[0]) {
			return links[0].call(words...)
		}
		return links[1].call(words...)
	}
	lookUp := func(alias string) {
		found := lookup{alias: alias, span: span{from: now()}}
		if held := send("ALIAS.GET", alias); len(held.items()) == 2 {
			found.key = send("SESSION.DESCRIBE", held.at(0).text(), "ALIAS", alias).at(0).text()
		}
		found.to = now()
		if g.abandoned.Err() == nil {
			keep(g.history, &g.lookups, found)
		}
	}
	for ctx.Err() == nil {
		t := g.newCarrier(g.contendedAlias())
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
		created := links[g.number].create(t.key, "ALIAS", t.alias, fmt.Sprint(token.value))
		if created.word() != "" {
			continue
		}
		t.fence = created.at(1).number()
		pass := func(heir string) (int64, reply) { return links[g.number].inherit(t.alias, t.key, t.fence, heir) }
		if !g.passOn(&t, lookUp, pass) {
			continue
		}
		deleted := links[g.number].remove(t.key, t.fence)
		t.maybe.to = now()
		g.judge(saved, deleted.word() == "" || !deleted.final(), "%v: deleting %s got %v", t.maybe, t.key, deleted.value)
		keep(g.history, &g.tenures, t.tenure)
	}
}
