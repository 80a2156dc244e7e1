package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"
)

// An Event is one that a consumer was given. Each consumer's are recorded in the order in which it handled them.
type Event struct {
	At                     float64
	Via, Key, Kind, Value  string
	Serial, Version, Times int64
}

// An Alarm is a timer that was set with a new session. Its times come no sooner than First, and then Every so many seconds.
type Alarm struct {
	Key, Outcome string
	First, Every float64
	Times        int64
}

var consumers = []string{"raw", "go"}

func followed(key string) bool {
	return strings.Contains(key, "}session") || strings.Contains(key, "}document") || strings.Contains(key, "}alarm")
}

func recordEvent(e Event) {
	if e.At = now(); followed(e.Key) {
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
	for ; ; sleep(0.02) {
		for _, anchor := range anchors(c) {
			r := c.insist(0.5, anchor, "EVENTS.READ", anchor, name, "COUNT", fmt.Sprint(1+rand.N(1000)))
			if expect(p(140), word(r) != "NOTFOUND" && number(item(r, 1)) == 0, "a consumer that kept up got %.100s", fmt.Sprint(r)); word(r) != "" {
				continue
			}
			for _, e := range items(item(r, 2)) {
				d := item(e, 4)
				recordEvent(Event{Via: "raw", Kind: text(item(e, 0)), Serial: number(item(e, 1)), Times: number(item(e, 3)),
					Key: text(item(d, 0)), Value: text(item(d, 1)), Version: number(item(d, 2))})
			}
			if rand.N(5) > 0 {
				c.insist(0.5, anchor, "EVENTS.ACK", anchor, name, fmt.Sprint(item(r, 0)))
			}
		}
	}
}

func setAlarm(group int, c *caller) {
	ms := 1 + rand.Int64N(6000)
	a := Alarm{Key: keyIn(group, "alarm"), First: now() + float64(ms)/1000, Times: 1}
	when := []string{"AFTER", fmt.Sprint(ms)}
	if at := time.Now().UnixMilli() + ms; rand.N(2) == 0 {
		when, a.First = []string{"AT", fmt.Sprint(at)}, time.UnixMilli(at).Sub(epoch).Seconds()
	}
	if period := 10 + rand.Int64N(1500); rand.N(2) == 0 {
		a.Every, a.Times = float64(period)/1000, 2+rand.Int64N(4)
		when = append(when, "EVERY", fmt.Sprint(period), "TIMES", fmt.Sprint(a.Times))
	}
	r := c.insist(resend, a.Key, slices.Concat([]string{"SESSION.CREATE", a.Key, "owner", fresh(), "TIMER", "t"}, when, []string{"ID", newID()})...)
	expect(p(46), word(r) != "ERR", "the timer %v got %v", when, r)
	a.Outcome = map[bool]string{true: "ok", false: "unknown"}[word(r) == ""]
	add(&rec.Alarms, a)
}

// awaitFeed waits until the consumers have had all that they are owed. The judge says what they lack.
func awaitFeed() {
	await(patience, func() bool {
		sleep(1)
		rec.mu.Lock()
		v := newVerdict(&Record{Ops: rec.Ops, Events: rec.Events, Alarms: rec.Alarms, Subscribed: true, Complete: true})
		rec.mu.Unlock()
		v.judgeFeed()
		return v.broken[140]+v.broken[142] == 0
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
	for _, via := range consumers {
		handled := v.withoutRepeats(via)
		for key := range handled {
			v.rule(p(139), writes[key] != nil || strings.Contains(key, "}alarm"), "nobody wrote the key of %+v", handled[key][0])
		}
		for key, ops := range writes {
			v.judgeEvents(via, ops, handled[key])
		}
		for _, a := range v.Alarms {
			v.judgeAlarm(via, a, handled[a.Key])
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

// judgeEvents requires that one key's events tell its history: each saved write once, in order, and no other.
func (v *verdict) judgeEvents(via string, writes []*Op, events []Event) {
	var last Event
	byVersion, present, deletions := map[int64]Event{}, false, 0
	for _, e := range events {
		removes := e.Kind == "deleted" || e.Kind == "expired"
		v.rule(p(139), present != (e.Kind == "created") && (removes && e.Version == last.Version || !removes && e.Version > last.Version), "%+v followed %+v", e, last)
		if last, present = e, !removes; present {
			byVersion[e.Version] = e
		} else if e.Kind == "deleted" {
			deletions++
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
		if e.Kind == "timer" {
			times += e.Times
			v.rule(p(141), e.At >= a.First+float64(times-1)*a.Every, "early: %+v was time %d of %+v", e, times, a)
		}
	}
	v.rule(p(142), times == a.Times || times < a.Times && (a.Outcome != "ok" || !v.Complete), "the consumer via %s heard of %d times of %+v", via, times, a)
}
