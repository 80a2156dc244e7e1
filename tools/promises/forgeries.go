package main

import (
	"math"
	"slices"
	"strings"
)

// changeFirst edits the first item that change accepts.
func changeFirst[T any](list func(*Record) []T, change func(*T) bool) func(*Record) bool {
	return func(r *Record) bool {
		for i := range list(r) {
			if change(&list(r)[i]) {
				return true
			}
		}
		return false
	}
}

// changeCell gives another reply to a command that was sent alone, and had a result.
func changeCell(name string, change func(reply any) any) func(*Record) bool {
	return changeOp(func(_ *Record, o *Op) bool {
		if o.Model != "cell" || o.Outcome != "ok" || len(o.Commands) > 1 || o.Commands[0][0] != name {
			return false
		}
		forged := change(o.Reply.any)
		if forged != nil {
			o.Reply = Reply{forged}
		}
		return forged != nil
	})
}

// withItem replaces one item of a reply that has it.
func withItem(i int, x any) func(any) any {
	return func(reply any) any {
		if len(items(reply)) <= i {
			return nil
		}
		return slices.Replace(slices.Clone(items(reply)), i, i+1, x)
	}
}

func changeListing(counted bool, change func(*Listing)) func(*Record) bool {
	return changeFirst(func(r *Record) []Listing { return r.Listings }, func(l *Listing) bool {
		if l.Counted != counted || !slices.Contains(l.Promises, 84) || !counted && !l.Once {
			return false
		}
		l.Seen = slices.Clone(l.Seen)
		change(l)
		return true
	})
}

func changeDate(change func(*Date)) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Dates, func(d Date) bool { return d.Refusal == "" && d.To-d.From < 0.1 })
		if i < 0 || len(r.Skews) > 0 {
			return false
		}
		change(&r.Dates[i])
		return true
	}
}

func changeEvent(kind string, change func(*Event)) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Events, func(e Event) bool { return e.Kind == kind && followed(e.Key) })
		if i >= 0 {
			change(&r.Events[i])
		}
		return i >= 0
	}
}

func changeProbe(change func(*Probe)) func(*Record) bool {
	return func(r *Record) bool {
		i := slices.IndexFunc(r.Probes, func(q Probe) bool { return q.Ready })
		if i >= 0 {
			q := r.Probes[i]
			change(&q)
			r.Probes = append(r.Probes, q)
		}
		return i >= 0
	}
}

func changeRestored(model string, change func(*Op)) func(*Record) bool {
	return changeOp(func(_ *Record, o *Op) bool {
		fits := o.Via == "restored" && o.Model == model && o.Outcome == "ok" && (model == "log" || o.GotTTL == -1)
		if fits {
			change(o)
		}
		return fits
	})
}

// wideForgeries are of what only a wide load, or the programs behind the proxy, record.
var wideForgeries = []forgery{
	{"a cell's session has another value", 59, changeCell("SESSION.GET", withItem(0, "forged"))},
	{"a cell's session has another tag", 227, changeCell("SESSION.DESCRIBE", withItem(6, []any{"x", "forged"}))},
	{"a cell's fenced write succeeds", 38, changeCell("SESSION.UPDATE", func(r any) any {
		return map[bool]any{true: []any{int64(1 << 62), int64(7)}}[word(r) == "FENCED"]
	})},
	{"half of an MSET is seen", 57, changeCell("MGET", withItem(1, "forged"))},
	{"an increment is applied twice", 59, changeCell("HINCRBY", func(r any) any { return map[bool]any{true: -number(r)}[number(r) > 0] })},
	{"a failed transaction names the wrong write", 247, changeCell("SESSION.ATOMIC", func(r any) any {
		return map[bool]any{true: failure(word(r) + " (in write 3)")}[word(r) != "" && !unseen(r)]
	})},
	{"a cell's write has no event", 281, changeOp(func(r *Record, o *Op) bool {
		if !r.Subscribed || o.Model != "cell" || len(o.Commands) > 1 || o.Commands[0][0] != "SESSION.CREATE" || items(o.Reply.any) == nil {
			return false
		}
		r.Events = slices.DeleteFunc(r.Events, func(e Event) bool { return e.Key == o.Commands[0][1] })
		return true
	})},
	{"a repeat gets a new reply", 239, changeFirst(func(r *Record) []Repeat { return r.Repeats }, func(r *Repeat) bool {
		fits := r.Age < window && len(r.Commands) == 1
		if fits {
			r.Again = Reply{"forged"}
		}
		return fits
	})},
	{"a listing misses a session", 84, changeListing(false, func(l *Listing) { l.Seen[0] = 0 })},
	{"a listing has a session twice", 84, changeListing(false, func(l *Listing) { l.Seen[0] = 2 })},
	{"a listing invents a session", 84, changeListing(false, func(l *Listing) { l.Strangers = []string{"forged"} })},
	{"a count is short", 84, changeListing(true, func(l *Listing) { l.Count-- })},
	{"a date comes early", 49, changeDate(func(d *Date) { d.Left -= 10 })},
	{"a date comes late", 50, changeDate(func(d *Date) { d.Left += 10 })},
	{"a date is refused", 59, changeDate(func(d *Date) { d.Refusal = "ERR" })},
	{"a TTL runs too fast", 2, changeOp(func(_ *Record, o *Op) bool {
		fits := o.Model == "session" && o.Verb == "get" && o.Via != "restored" && o.GotTTL > 3_000_000
		if fits {
			o.GotTTL = 1000
		}
		return fits
	})},
	{"a consumer of expiries misses one", 73, func(r *Record) bool {
		i := slices.IndexFunc(r.Ops, func(o Op) bool { return o.Model == "event" && followed(o.Key) })
		if i < 0 || !r.Wide || !r.Subscribed {
			return false
		}
		key := r.Ops[i].Key
		r.Ops = slices.DeleteFunc(r.Ops, func(o Op) bool { return o.Model == "event" && o.Via == "raw" && o.Key == key })
		return true
	}},
	{"an event names the wrong former owner", 139, changeEvent("handover", func(e *Event) { e.Name = "forged" })},
	{"an expiry's event comes early", 49, changeEvent("expired", func(e *Event) { e.At = 0 })},
	{"a consumer gets what it did not select", 259, func(r *Record) bool {
		r.Events = append(r.Events, Event{Via: "selective", Key: "forged"})
		return r.Wide && r.Subscribed
	}},
	{"an alias leads to the wrong session", 53, changeOp(func(_ *Record, o *Op) bool {
		fits := strings.HasPrefix(o.Key, "ip:") && o.Verb == "get" && o.Outcome == "ok"
		if fits {
			o.GotValue = "forged"
		}
		return fits
	})},
	{"ErrUnknown has no cause", 120, func(r *Record) bool { r.Doubts = append(r.Doubts, Doubt{}); return true }},
	{"a voter of an old era is ready", 29, changeProbe(func(q *Probe) { q.From, q.To, q.Slot, q.Era = 1e6, 1e6, 5, q.Era-1 })},
	{"a process is two incarnations", 184, changeProbe(func(q *Probe) { q.Generation++ })},
	{"a voter is refused though nothing was copied", 189, func(r *Record) bool { r.Refusals = []Refusal{{Boot: "forged"}}; return r.Pristine }},
	{"a latched group answers the Go client", 5, changeOp(func(r *Record, o *Op) bool {
		fits := o.Via == "go" && o.Model == "log" && o.Outcome == "ok"
		if fits {
			r.Bans = []Ban{{From: o.From, To: o.To, Group: r.firstOwner(o.Key), Promises: p(5)}}
		}
		return fits
	})},
	{"a restored session has another value", 106, changeRestored("session", func(o *Op) { o.GotValue = "forged" })},
	{"a fence survives a restore", 107, changeRestored("session", func(o *Op) { o.GotFence = 1 })},
	{"a restored list has another element", 1, changeRestored("log", func(o *Op) { o.GotList = []string{"forged"} })},
}

// lossForgeries are of what no loss excuses.
var lossForgeries = []forgery{
	{"a write is lost that followed the recover", 27, func(r *Record) bool {
		i := slices.IndexFunc(r.Markers, func(m Marker) bool { return !r.recoveredDuring(m.Sent, math.MaxFloat32) })
		return i >= 0 && loseMarker(r, i)
	}},
	{"a write is lost that no plan listed", 28, func(r *Record) bool {
		i := slices.IndexFunc(r.Markers, func(m Marker) bool {
			return r.recoveredDuring(m.Sent, math.MaxFloat32) && m.Index != 0 && !r.listed(r.firstOwner(m.Key), m.Term, m.Index)
		})
		return i >= 0 && !r.Moving && loseMarker(r, i)
	}},
	{"a silent client is not told of its loss", 69, changeFirst(func(r *Record) []Silence { return r.Silences }, func(s *Silence) bool {
		s.Gone, s.Told = true, false
		return true
	})},
	{"a read before a loss is wrong", 2, changeOp(func(r *Record, o *Op) bool {
		fits := len(r.Losses) > 0 && o.To < r.Losses[0].From && o.Model == "session" && o.Verb == "get" && o.Outcome == "ok" && r.firstOwner(o.Key) == 0
		if fits {
			o.GotValue = "forged"
		}
		return fits
	})},
}

func loseMarker(r *Record, i int) bool {
	r.Markers[i].Kept = false
	return !slices.ContainsFunc(r.Losses, func(l Loss) bool { return l.Unplanned })
}
