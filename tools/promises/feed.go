package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// An Event is one that a consumer was given. Each consumer's are recorded in the order in which it handled them.
type Event struct {
	At                    float64
	Via, Key, Kind, Value string
	// Name is a timer's, or the former owner's.
	Owner, Name            string
	Serial, Version, Times int64
}

// An Alarm is a timer that was set with a new session. Its times come no sooner than First, and then Every so many seconds.
type Alarm struct {
	Key, Outcome      string
	Set, First, Every float64
	Times             int64
	// Dated is set if it goes by the wall clock.
	Dated bool
	// Name is that of the timer. A session may have several.
	Name string
}

const (
	// followedPrefix is what a wide load's consumers ask for, and selectedPrefix what the one called "selective" does.
	followedPrefix = secretKey + "-"
	selectedPrefix = followedPrefix + "1"
)

// feedsAreOver is set before a restore, whose events belong to no key's history.
var feedsAreOver atomic.Bool

func followed(key string) bool {
	return strings.Contains(key, "}session") || strings.Contains(key, "}document") || strings.Contains(key, "}alarm") ||
		strings.Contains(key, "}cell") || strings.Contains(key, "}mortal")
}

func recordEvent(e Event) {
	if e.At, e.Value = now(), unpadded(e.Value); (followed(e.Key) || e.Via == "selective") && !feedsAreOver.Load() {
		add(&rec.Events, e)
	}
}

func subscribe(c *caller, name string, selection ...string) {
	if !await(patience, func() bool {
		all := anchors(c)
		return len(all) > 0 && !slices.ContainsFunc(all, func(anchor string) bool {
			return c.insist(resend, anchor, append([]string{"EVENTS.SUBSCRIBE", anchor, name, "ID", newID()}, selection...)...) != "OK"
		})
	}) {
		panic("no consumer could subscribe")
	}
}

// pollEvents is a stock client's consumer, which sometimes crashes before it has acknowledged a page.
func pollEvents(c *caller, name string) {
	for ; !feedsAreOver.Load(); sleep(0.02 * ease) {
		if hushed.Load() {
			continue
		}
		for _, anchor := range anchors(c) {
			r := c.insist(0.5, anchor, "EVENTS.READ", anchor, name, "COUNT", fmt.Sprint(1+rand.N(1000)))
			if expect(p(140), word(r) != "NOTFOUND" && number(item(r, 1)) == 0 || feedsAreOver.Load(), "a consumer that kept up got %.100s", fmt.Sprint(r)); word(r) != "" {
				continue
			}
			for _, e := range items(item(r, 2)) {
				d := item(e, 4)
				recordEvent(Event{Via: "raw", Kind: text(item(e, 0)), Serial: number(item(e, 1)), Times: number(item(e, 3)),
					Key: text(item(d, 0)), Value: text(item(d, 1)), Version: number(item(d, 2)), Owner: text(item(d, 3)), Name: text(item(e, 2))})
			}
			if rand.N(5) > 0 {
				c.insist(0.5, anchor, "EVENTS.ACK", anchor, name, fmt.Sprint(item(r, 0)))
			}
		}
	}
}

// setAlarm creates a session with a timer. In a wide load it has two, and may then be handed over.
func setAlarm(group int, c *caller) {
	key := keyIn(group, "alarm")
	words, alarms := []string{"SESSION.CREATE", key, "owner", fresh()}, []Alarm{{Name: "t"}}
	if rec.Wide {
		alarms = append(alarms, Alarm{Name: "u"})
	}
	for i := range alarms {
		a, ms := &alarms[i], 1+rand.Int64N(6000)
		a.Key, a.Set, a.First, a.Times, a.Dated = key, now(), now()+float64(ms)/1000, 1, rand.N(2) == 0
		when := []string{"TIMER", a.Name, "AFTER", fmt.Sprint(ms)}
		if at := time.Now().UnixMilli() + ms; a.Dated {
			when, a.First = []string{"TIMER", a.Name, "AT", fmt.Sprint(at)}, time.UnixMilli(at).Sub(epoch).Seconds()
		}
		if period := 10 + rand.Int64N(1500); rand.N(2) == 0 {
			a.Every, a.Times = float64(period)/1000, 2+rand.Int64N(4)
			when = append(when, "EVERY", fmt.Sprint(period), "TIMES", fmt.Sprint(a.Times))
		}
		words = append(words, when...)
	}
	r := c.insist(resend, key, append(words, "ID", newID())...)
	expect(p(46), word(r) != "ERR" || turnedAway(r), "%v got %v", words, r)
	for _, a := range alarms {
		a.Outcome = map[bool]string{true: "ok", false: "unknown"}[word(r) == ""]
		add(&rec.Alarms, a)
	}
	if rec.Wide && word(r) == "" && chance(0.3) {
		c.insist(resend, key, "SESSION.HANDOVER", key, fmt.Sprint(item(r, 1)), "other", "ID", newID())
	}
}

// awaitFeed waits until the consumers have had all that they are owed. The judge says what they lack.
func awaitFeed() {
	await(patience, func() bool {
		sleep(1)
		recMu.Lock()
		v := newVerdict(&Record{Ops: rec.Ops, Events: rec.Events, Alarms: rec.Alarms, Subscribed: true, Complete: true, Wide: rec.Wide})
		recMu.Unlock()
		v.judgeFeed()
		return v.broken[51]+v.broken[140]+v.broken[142] == 0
	})
}

func (v *verdict) judgeFeed() {
	if !v.Subscribed {
		return
	}
	writes := map[string][]*Op{}
	for i := range v.Ops {
		if o := &v.Ops[i]; followed(o.Key) && o.Model != "event" && !o.isRead() && (o.Outcome == "ok" || o.Outcome == "unknown") {
			writes[o.Key] = append(writes[o.Key], o)
		}
	}
	consumers := map[string]string{"raw": "", "go": ""}
	if v.Wide {
		consumers["selective"] = selectedPrefix
	}
	for via, prefix := range consumers {
		handled := v.withoutRepeats(via)
		for key, events := range handled {
			v.rule(p(259), strings.HasPrefix(key, prefix), "%+v was not selected", events[0])
			if followed(key) {
				v.rule(p(139), writes[familyOf(key)] != nil || strings.Contains(key, "}alarm"), "nobody wrote the key of %+v", events[0])
				v.judgeSequence(events)
			}
		}
		for key, ops := range writes {
			if !strings.HasPrefix(key, prefix) {
				continue
			} else if ops[0].Model == "cell" {
				v.judgeCellEvents(via, ops, slices.Concat(handled[key+"a"], handled[key+"b"]))
			} else {
				v.judgeEvents(via, ops, handled[key])
			}
		}
		for _, a := range v.Alarms {
			if strings.HasPrefix(a.Key, prefix) {
				v.judgeAlarm(via, a, handled[a.Key])
			}
		}
		if via == "raw" && v.Wide {
			v.judgeExpiryFeeds(writes, handled)
		}
	}
}

// withoutRepeats drops what the documents call a repeat, which must then be one.
func (v *verdict) withoutRepeats(via string) map[string][]Event {
	handled := map[string][]Event{}
	for _, e := range v.Events {
		switch before := handled[e.Key]; {
		case e.Via != via:
		case len(before) == 0 || before[len(before)-1].Serial < e.Serial:
			handled[e.Key] = append(before, e)
		default:
			v.rule(p(139), slices.ContainsFunc(before, func(b Event) bool { b.At = e.At; return b == e }), "%+v is new, yet came after %+v", e, before[len(before)-1])
		}
	}
	return handled
}

// judgeSequence requires that each of a key's events can follow the one before.
func (v *verdict) judgeSequence(events []Event) {
	last := Event{Kind: "deleted"}
	for _, e := range events {
		follows := e.Version == last.Version && e.Value == last.Value
		switch e.Kind {
		case "created":
			follows = e.Version > last.Version
		case "updated":
			follows = e.Version > last.Version && e.Owner == last.Owner
		case "handover":
			follows = e.Version > last.Version && e.Name == last.Owner
		}
		v.rule(p(139), follows && last.removes() == (e.Kind == "created"), "%+v followed %+v", e, last)
		last = e
	}
}

func (e Event) removes() bool { return e.Kind == "deleted" || e.Kind == "expired" }

// judgeEvents requires that one key's events tell its history: each saved write once, and no other.
func (v *verdict) judgeEvents(via string, writes []*Op, events []Event) {
	byVersion, deletions := map[int64]Event{}, 0
	for _, e := range events {
		switch e.Kind {
		case "deleted":
			deletions++
		case "expired":
			due := deadlineOf(writes, e.Version)
			v.rule(p(49), e.At >= due || !v.Complete, "early: %+v was due at %.3fs", e, due)
		default:
			byVersion[e.Version] = e
		}
	}
	fits := func(o *Op, e Event) bool {
		kind := "updated"
		if o.Verb == "create" || o.Verb == "put" && (o.GotFence == 1 || o.Outcome == "unknown" && e.Kind == "created") {
			kind = "created"
		} else if o.Verb == "handover" {
			kind = "handover"
		}
		return e.Kind == kind && strings.HasPrefix(e.Value, o.Value)
	}
	var doubtful []*Op
	deletes := map[string]int{}
	for _, o := range writes {
		switch e, told := byVersion[o.GotVersion]; {
		case o.Verb == "delete":
			deletes[o.Outcome]++
		case o.Outcome == "unknown":
			doubtful = append(doubtful, o)
		case told || v.Complete:
			v.rule(p(140), told && fits(o, e), "the consumer via %s had no event of %v, but %+v", via, o, e)
			delete(byVersion, o.GotVersion)
		}
	}
	if !v.Complete { // some calls may be missing from the record
		return
	}
	for _, e := range byVersion {
		v.rule(p(139), len(byVersion) <= len(doubtful) && slices.ContainsFunc(doubtful, func(o *Op) bool { return fits(o, e) }), "no write explains %+v", e)
	}
	v.rule(p(140), deletes["ok"] <= deletions && deletions <= deletes["ok"]+deletes["unknown"], "%s had the deletes %v, and %d events of them via %s", writes[0].Key, deletes, deletions, via)
}

func (v *verdict) judgeAlarm(via string, a Alarm, events []Event) {
	times := int64(0)
	for _, e := range events {
		if e.Kind != "timer" || e.Name != a.Name {
			continue
		}
		times += e.Times
		early := e.At < a.First+float64(times-1)*a.Every
		if early && a.Dated && v.mostWrongClocks(a.Key, a.Set, e.At) > coveredClocks {
			v.excused["early timers while over two of their group's clocks were wrong"]++
			continue
		}
		v.rule(p(141), !early, "early: %+v was time %d of %+v", e, times, a)
	}
	v.rule(p(142), times == a.Times || times < a.Times && (a.Outcome != "ok" || !v.Complete), "the consumer via %s heard of %d times of %+v", via, times, a)
}
