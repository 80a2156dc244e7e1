package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
)

// featureLoad adds puts, patches, searches, lookups, events, timers and fenced owners to a light load.
func featureLoad() {
	plantCrowd()
	follow(dial(client.Options{}))
	lightLoad(0.05)
	addFeatureClients()
}

func addFeatureClients() {
	for g := range w.groups {
		for _, by := range []way{rawWay(newCaller("app")), rawWay(newCaller("app")), goWay, proxyWay()} {
			every(0.03, func() { useDocument(g, by) })
		}
		alarms, stirrer := newCaller("app"), newCaller("app")
		every(0.05, func() { setAlarm(g, alarms) })
		every(0.005, func() { stirCrowd(stirrer) })
		every(0.05, useLookups())
	}
	// The user reader has no prefixes, and so its ranges use the index.
	for via, find := range map[string]finder{"raw": rawFinder(newCaller("reader")), "go": goFinder, "proxy": proxyFinder} {
		every(0.3, func() { searchDocuments(via, find); searchCrowd(via, find) })
	}
	every(0.5, countCrowd)
	every(0.3, fenceOwners())
}

func briefly() (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), 12*time.Second)
}

// follow starts a stock client's consumer, and two loops that share a Go consumer's name.
func follow(c *client.Client) {
	poller := newCaller("app")
	prefix := map[bool]string{true: followedPrefix}[rec.Wide]
	subscribe(poller, "a:raw", map[bool][]string{true: {"PREFIX", prefix}}[rec.Wide]...)
	go pollEvents(poller, "a:raw")
	ctx, cancel := patiently()
	defer cancel()
	must(c.SubscribeEvents(ctx, "a:go", client.Selection{Prefix: prefix}))
	rec.Subscribed = true
	for _, c := range []*client.Client{c, dial(client.Options{})} {
		go consumeEvents(c, "go", true)
	}
	if rec.Wide {
		must(c.SubscribeEvents(ctx, "a:selective", client.Selection{Prefix: selectedPrefix}))
		go consumeEvents(c, "selective", false)
	}
}

func consumeEvents(c *client.Client, via string, concurrent bool) {
	for ; !feedsAreOver.Load(); sleep(0.5) {
		err := client.Bytes(c).ConsumeEvents(context.Background(), client.EventConsumer[[]byte]{Name: "a:" + via, Concurrent: concurrent, Handle: func(_ context.Context, e client.Event[[]byte]) error {
			recordEvent(Event{Via: via, Key: e.Key, Kind: string(e.Kind), Value: string(e.Value), Owner: e.Owner, Name: e.Timer + e.FormerOwner,
				Serial: e.Serial, Version: e.Version, Times: e.Times})
			return nil
		}})
		expect(p(140), feedsAreOver.Load(), "ConsumeEvents ended with %v", err)
	}
}

func goWriteDocument(ctx context.Context, o *Op, options []client.Option) (reply any, _ error) {
	switch o.Expect {
	case "IFABSENT":
		options = append(options, client.IfAbsent())
	case "IFPRESENT":
		options = append(options, client.IfPresent())
	}
	tag := client.Tag("shade", o.Shade)
	switch o.Verb {
	case "patch":
		stamp, err := anyStore().Patch(ctx, o.Key, 0, append(options, tag, client.Splice(0, len(secretValue), []byte(o.Value)), client.Append([]byte(".")))...)
		return []any{stamp.Version, stamp.Fence}, err
	case "put":
		version, created, err := anyStore().Put(ctx, o.Key, []byte(o.Value), append(options, tag)...)
		return []any{version, map[bool]int64{true: 1}[created]}, err
	}
	return anyStore().Remove(ctx, o.Key, options...)
}

func (q query) filter() client.Filter {
	first := string(shades[q.from])
	var each []client.Condition
	for _, shade := range shades[q.from:] {
		each = append(each, client.Equal("shade", string(shade)))
	}
	team := client.Equal("team", q.team)
	if q.team == "" {
		team = client.Not(client.AtLeast("team", "0"))
	}
	forms := []client.Condition{client.AtLeast("shade", first), client.And(client.AtMost("shade", "z"), client.Not(client.Less("shade", first))), client.Or(each...)}
	return client.Filter{Where: client.And(team, forms[q.form])}
}

func goFinder(q query) map[string]hit {
	ctx, cancel := briefly()
	defer cancel()
	found, err := anyStore().Find(ctx, q.filter(), 0)
	if err != nil {
		return nil
	}
	hits := map[string]hit{}
	for _, s := range found {
		hits[s.Key] = hit{string(s.Value), s.Version}
	}
	expect(p(137), len(hits) == len(found), "Find gave %d sessions, with %d keys", len(found), len(hits))
	return hits
}

func countCrowd() {
	ctx, cancel := briefly()
	defer cancel()
	if n, err := goClients[0].Count(ctx, query{team: teamOf(rand.N(teams)), form: rand.N(3)}.filter()); err == nil {
		expect(p(137), n == crowdSize/teams, "Count gave %d, and not %d", n, crowdSize/teams)
	}
}

// useLookups is the only writer of a few sessions, which keep leaving three values and returning to them.
func useLookups() (step func()) {
	values, keys := []string{fresh(), fresh(), fresh()}, make([]string, 6)
	has, abandoned := map[string]string{}, map[string]bool{}
	return func() {
		ctx, cancel := briefly()
		defer cancel()
		i, value := rand.N(len(keys)), values[rand.N(3)]
		if keys[i] == "" {
			keys[i] = keyIn(i, "lookup")
		}
		var err error
		if key := keys[i]; has[key] != "" && rand.N(4) == 0 {
			_, err = anyStore().Remove(ctx, key)
			value = ""
		} else {
			_, _, err = anyStore().Put(ctx, key, nil, client.LookupTag("a:supi", value))
		}
		if has[keys[i]] = value; err != nil {
			abandoned[keys[i]], keys[i] = true, ""
		}
		value = values[rand.N(3)]
		infos, err := goClients[rand.N(2)].Find(ctx, client.Filter{Where: client.ByLookupOnly("a:supi", value)}, 0)
		if err != nil {
			return
		}
		found := map[string]bool{}
		for _, info := range infos {
			_, known := has[info.Key]
			found[info.Key] = expect(p(138), known, "a lookup invented %s", info.Key)
		}
		for key := range has {
			if !abandoned[key] {
				expect(p(138), found[key] == (has[key] == value), "%s has the value %q, and a lookup of %q gave %v", key, has[key], value, found)
			}
		}
	}
}

// fenceOwners fences an owner that is still writing. It then writes as that owner, and as one that was fenced earlier.
func fenceOwners() (step func()) {
	var attempts []func()
	return func() {
		if attempt := fenceOwner(); attempt != nil {
			attempts = append(attempts, attempt)
			attempt()
			attempts[rand.N(len(attempts))]()
		}
	}
}

func fenceOwner() (attempt func()) {
	ctx, cancel := briefly()
	defer cancel()
	owner, how := fresh(), client.Fencing{Heirs: [][]string{nil, {"heir1", "heir2"}}[rand.N(2)]}
	var owned []client.Info
	var fencing atomic.Bool
	create := func() {
		key := keyIn(len(owned), "fenced")
		if stamp, err := anyStore().Create(ctx, key, owner, nil); err == nil {
			owned = append(owned, client.Info{Key: key, Stamp: stamp})
		} else if errors.Is(err, client.ErrFenced) {
			_, err := anyStore().Get(ctx, key)
			expect(p(43, 143), fencing.Load() && err != nil, "the create of %s got ErrFenced before its owner was fenced, or was applied", key)
		}
	}
	for range 6 {
		create()
	}
	var done atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for !done.Load() && ctx.Err() == nil && len(owned) < 20 {
			create()
		}
	})
	fencing.Store(true)
	var err error
	if rec.Wide && chance(0.5) {
		err = fenceByCommands(owner, how.Heirs)
	} else {
		_, err = goClients[0].FenceOwner(ctx, owner, how)
	}
	done.Store(true)
	if writer.Wait(); err != nil || len(owned) == 0 {
		return nil
	}
	for _, old := range owned {
		if s, err := anyStore().Get(ctx, old.Key); err == nil || errors.Is(err, client.ErrNotFound) {
			expect(p(144), err == nil && (s.Owner != owner) == (how.Heirs != nil) && (s.Fence > old.Fence) == (how.Heirs != nil),
				"%s was fenced with the heirs %v, and its %s then had the owner %q: %v", owner, how.Heirs, old.Key, s.Owner, err)
		}
	}
	return func() {
		c, old := newCaller("app"), owned[rand.N(len(owned))]
		defer c.close()
		fence := fmt.Sprint(old.Fence)
		for _, words := range [][]string{{"SESSION.CREATE", keyIn(rand.N(w.groups), "fenced"), owner, "v"}, [][]string{
			{"SESSION.UPDATE", old.Key, fence, "v"}, {"SESSION.PATCH", old.Key, fence, "SPLICE", "END", "0", "v"}, {"SESSION.TOUCH", old.Key, fence, "1"},
			{"SESSION.DELETE", old.Key, fence}, {"SESSION.SCHEDULE", old.Key, fence, "TIMER", "t", "AFTER", "1"},
			{"SESSION.ATOMIC", old.Key, "4", "SESSION.UPDATE", old.Key, fence, "v"},
			{"SESSION.HANDOVER", old.Key, fmt.Sprint(max(old.Fence, number(item(c.insist(2, old.Key, "SESSION.GET", old.Key), 3)))), owner},
		}[rand.N(7)]} {
			if r := c.insist(2, words[1], words...); decided(r) {
				expect(p(143), word(r) == "FENCED", "%s had been fenced, with the heirs %v, but %v got %v", owner, how.Heirs, words, r)
			}
		}
	}
}

func fenceByCommands(owner string, heirs []string) error {
	c := newCaller("app")
	defer c.close()
	var named []string
	for _, heir := range heirs {
		named = append(named, "HEIR", heir)
	}
	if inEveryGroup(c, func(anchor string) (r any) {
		for cursor := "0"; ; {
			r = c.insist(resend, anchor, slices.Concat([]string{"OWNER.FENCE", anchor, owner, "PREFIX", "a:"}, named, []string{"CURSOR", cursor})...)
			if cursor = fmt.Sprint(item(r, 0)); cursor == "0" || word(r) != "" {
				return r
			}
		}
	}) == nil {
		return client.ErrUnavailable
	}
	return nil
}
