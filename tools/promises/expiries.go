package main

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

// deadlineOf returns the soonest that a session of some version may expire, by its last saved TTL or by any that is in doubt.
func deadlineOf(writes []*Op, version int64) float64 {
	var latest int64
	saved, inDoubt := math.Inf(1), math.Inf(1)
	for _, o := range writes {
		due := map[bool]float64{true: o.From + float64(o.TTL)/1000, false: math.Inf(1)}[o.TTL > 0]
		if o.Outcome == "unknown" {
			inDoubt = min(inDoubt, due)
		} else if (o.Verb == "create" || o.TTL != 0) && latest < o.GotVersion && o.GotVersion <= version {
			latest, saved = o.GotVersion, due
		}
	}
	return min(saved, inDoubt)
}

// judgeExpiry checks a session that one client created with a TTL, perhaps wrote again, and then left alone.
func (v *verdict) judgeExpiry(ops, events []*Op) {
	created := ops[0]
	if v.Lossy {
		return
	}
	for _, e := range events {
		due, value, inDoubt := created.From+float64(created.TTL)/1000, created.Value, map[string]bool{}
		for _, o := range ops[1:] {
			if inDoubt[o.Value] = o.Outcome == "unknown"; o.Outcome == "ok" && !o.isRead() {
				value, due = cmp.Or(o.Value, value), max(due, o.From+float64(o.TTL)/1000*float64(oneIf(o.TTL > 0)))
			}
		}
		v.rule(p(51), created.Outcome != "refused" && (e.GotValue == value || e.GotValue != "" && inDoubt[e.GotValue]), "%v does not fit %v", e, created)
		v.rule(append(p(49), v.Stakes...), e.To >= due, "early: %v followed %v, which was due at %.3fs", e, created, due)
	}
	if i := slices.IndexFunc(ops, func(o *Op) bool { return o.Via == "final" }); v.Complete && created.Outcome == "ok" && i >= 0 {
		v.rule(p(50), ops[i].Outcome == "NOTFOUND", "%v never expired", created)
		v.rule(p(51, 73), len(events) > 0, "no event followed %v", created)
	}
}

// judgeExpiryFeeds requires that each consumer of EXPIRED was told of just the expiries that the feed of all events had.
func (v *verdict) judgeExpiryFeeds(writes map[string][]*Op, feed map[string][]Event) {
	type expiry struct {
		via, key, value string
		version         int64
	}
	told, happened := map[expiry]bool{}, map[expiry]bool{}
	for _, o := range v.Ops {
		if o.Model == "event" && followed(o.Key) {
			told[expiry{o.Via, o.Key, o.GotValue, o.GotVersion}] = true
			due := deadlineOf(writes[o.Key], o.GotVersion)
			v.rule(p(49), o.To >= due || !v.Complete, "early: %v was due at %.3fs", &o, due)
		}
	}
	for _, events := range feed {
		for _, e := range events {
			for _, via := range map[bool][]string{true: {"raw", "go"}}[e.Kind == "expired"] {
				x := expiry{via, e.Key, e.Value, e.Version}
				happened[x] = v.rule(p(51, 73), told[x] || !v.Complete, "no consumer via %s was told of %+v", via, e)
			}
		}
	}
	for x := range told {
		v.rule(p(51), happened[x] || !v.Complete, "%+v was no expiry", x)
	}
}

// pollExpiries is a stock client's consumer of them.
func pollExpiries() {
	c := newCaller("app")
	if inEveryGroup(c, func(anchor string) any { return c.insist(patience, anchor, "EXPIRED.SUBSCRIBE", anchor, "a:expiries") }) == nil {
		panic("no consumer could subscribe")
	}
	go func() {
		for ; !feedsAreOver.Load(); sleep(0.05 * ease) {
			for _, anchor := range map[bool][]string{false: anchors(c)}[hushed.Load()] {
				r := c.insist(0.5, anchor, "EXPIRED.READ", anchor, "a:expiries", "COUNT", "500")
				expect(p(51, 103), word(r) != "NOTFOUND" && number(item(r, 1)) == 0 || lossHasBegun(), "a consumer that kept up got %.100s", fmt.Sprint(r))
				for _, d := range items(item(r, 2)) {
					recordExpiry("raw", text(item(d, 0)), text(item(d, 1)), number(item(d, 2)))
				}
				if word(r) == "" {
					c.insist(0.5, anchor, "EXPIRED.ACK", anchor, "a:expiries", fmt.Sprint(item(r, 0)))
				}
			}
		}
	}()
}

// prolong creates a session with a TTL, and touches, updates and reads it before it leaves it to expire.
func prolong(by way) {
	ttl := pick[int64](50, 300, 1500, 4000, 9000)
	created := perform(&lane{}, by, Op{Model: "session", Key: keyIn(rand.N(w.groups), "mortal"), Verb: "create", Owner: "owner", Value: fresh(), TTL: ttl})[0]
	for i := rand.N(8); i > 0 && created.Outcome == "ok" && !stopping.Load(); i-- {
		sleep(rand.Float64() * min(0.6, float64(ttl)/1500))
		o := pick(Op{Verb: "get"}, Op{Verb: "get"}, Op{Verb: "touch", TTL: ttl}, Op{Verb: "update", Value: fresh()})
		o.Model, o.Key, o.Fence = "session", created.Key, created.GotFence
		perform(&lane{}, by, o)
	}
}

// timeLongTTLs reads sessions with an hour left, which may never fall faster than real time.
func timeLongTTLs(by way) {
	l := laneOf(rand.N(w.groups), "lasting")
	key, fence, _ := l.take()
	o := Op{Model: "session", Key: key, Verb: "get"}
	if fence == 0 {
		o.Verb, o.Owner, o.Value, o.TTL = "create", "owner", fresh(), 3_600_000
	}
	perform(l, by, o)
}

// timeIdleGroup creates a session, leaves its group alone through whatever faults come, and reads it just before its TTL ends.
func timeIdleGroup(group int) {
	c, key := newCaller("app"), keyIn(group, "lasting")
	defer c.close()
	findLeader(rawWay(c), Op{Model: "session", Key: key, Verb: "get"}) // the wait for a leader would hide an early expiry
	o := perform(&lane{}, rawWay(c), Op{Model: "session", Key: key, Verb: "create", Owner: "owner", Value: fresh(), TTL: 1000 + rand.Int64N(12000)})[0]
	sleep(o.From + float64(o.TTL)/1000 - 0.2 - now())
	c.close()
	findLeader(rawWay(c), Op{Model: "session", Key: key, Verb: "get"})
}

// A Date is a plain key that was set at From to end at Due, by PX or PXAT. A read that ended at To found that it had so much Left.
type Date struct {
	Key, Option string
	// Refusal is the error that the write got, if any.
	Refusal             string
	From, Due, To, Left float64
}

func setDate(c *caller) {
	d, end := Date{Key: keyIn(rand.N(w.groups), "date"), Option: pick("PX", "PXAT", "PXAT"), From: now()}, time.Now().Add(20*time.Second).UnixMilli()
	d.Due = time.UnixMilli(end).Sub(epoch).Seconds()
	r := c.insist(resend/2, d.Key, "ONCE", newID(), "SET", d.Key, "x", d.Option, map[string]string{"PX": "20000", "PXAT": fmt.Sprint(end)}[d.Option])
	if word(r) == "" {
		r = c.insist(resend/4, d.Key, "PTTL", d.Key)
	}
	if d.To, d.Left, d.Refusal = now(), float64(number(r))/1000, string(asFailure(r)); decided(r) && !lossHasBegun() {
		add(&rec.Dates, d)
	}
}

func asFailure(r any) failure { f, _ := r.(failure); return f }

// judgeDates allows no early end while the promise covers the wrong clocks, and no refusal or late end while none has been wrong.
func (v *verdict) judgeDates() {
	for _, d := range v.Dates {
		rightClocks := !slices.ContainsFunc(v.Skews, func(s Skew) bool { return s.From <= d.To })
		switch {
		case d.Refusal != "":
			v.rule(p(59), !rightClocks, "every clock was right, but %+v was refused", d)
		case d.Option == "PXAT" && v.mostWrongClocks(d.Key, d.From, d.To) > coveredClocks:
			v.excused["dates that were not judged, since over two of their group's clocks were wrong"]++
		default:
			v.rule(p(49), d.To+d.Left >= d.Due-0.02 || d.To > d.Due-0.1, "early: %+v", d)
			v.rule(p(50), d.To+d.Left <= d.Due+1.5 || d.To-d.From >= 0.1 || !rightClocks, "late: %+v", d)
		}
	}
}
