package main

import (
	"cmp"
	"slices"
	"testing"
)

const aKey = "a:{t-1}session1"

// at places an op between two times, in milliseconds.
func at(from, to float64, o Op) Op {
	o.Model, o.Key, o.Via, o.Outcome = cmp.Or(o.Model, "session"), cmp.Or(o.Key, aKey), cmp.Or(o.Via, "raw"), cmp.Or(o.Outcome, "ok")
	o.From, o.Sent, o.To = from/1000, from/1000, to/1000
	return o
}

func (o *Op) moveTo(from, to float64) { *o = at(from, to, *o) }

func reads(value, owner string, version, fence int64) Op {
	return Op{Verb: "get", GotValue: value, GotOwner: owner, GotVersion: version, GotFence: fence, GotTTL: -1}
}

// honestRecord keeps every promise. It ends with the value 5 at version 20.
func honestRecord() *Record {
	r := &Record{Groups: 1, Complete: true, Subscribed: true, Wide: true, Ops: []Op{
		0:  at(0, 10, Op{Verb: "create", Value: "1", Owner: "1", GotVersion: 10, GotFence: 10}),
		1:  at(20, 90, Op{Verb: "update", Fence: 10, IfVersion: 10, Value: "2", GotVersion: 11, GotFence: 10}),
		2:  at(30, 40, reads("1", "1", 10, 10)),
		3:  at(50, 60, reads("2", "1", 11, 10)),
		4:  at(100, 110, Op{Verb: "handover", Fence: 10, Value: "3", Owner: "3", GotVersion: 12, GotFence: 12, Pipe: 1, Place: 1, Attempts: 1}),
		5:  at(101, 111, reads("3", "3", 12, 12)),
		6:  at(120, 130, Op{Verb: "update", Fence: 10, Value: "4", Outcome: "FENCED"}),
		7:  at(140, 150, Op{Verb: "touch", Fence: 12, TTL: 100, GotVersion: 13, GotFence: 12}),
		8:  at(250, 260, Op{Verb: "get", Outcome: "NOTFOUND"}),
		9:  at(300, 310, Op{Verb: "create", Value: "5", Owner: "5", GotVersion: 20, GotFence: 20}),
		10: at(400, 410, reads("5", "5", 20, 20)),
		11: at(95, 105, reads("2", "1", 30, 30)),
		12: at(270, 270, Op{Model: "event", GotValue: "3", GotVersion: 13}),
		13: at(270, 270, Op{Model: "event", Via: "go", GotValue: "3", GotVersion: 13}),
	}, Probes: []Probe{
		{From: 0, To: 0.09, Host: "1", Ready: true, Era: 5, Generation: 1, Boot: "old"},
		{From: 0.05, To: 0.06, Host: "2", Ready: true, Era: 5, Generation: 2, Boot: "new"},
		{From: 0.1, To: 0.11, Host: "1"},
	}, Bans: []Ban{{From: 0.095, To: 0.5, Host: "1", Promises: p(9)}}}
	r.Ops[5].Pipe, r.Ops[5].Place, r.Ops[5].Attempts, r.Ops[10].Via, r.Ops[11].Via = 1, 2, 1, "final", "restored"
	for _, via := range []string{"raw", "go", "selective"} {
		for i, e := range []Event{
			{Kind: "created", Value: "1", Owner: "1", Version: 10}, {Kind: "updated", Value: "2", Owner: "1", Version: 11},
			{Kind: "handover", Value: "3", Owner: "3", Name: "1", Version: 12}, {Kind: "updated", Value: "3", Owner: "3", Version: 13},
			{Kind: "expired", Value: "3", Owner: "3", Version: 13}, {Kind: "created", Value: "5", Owner: "5", Version: 20},
		} {
			e.Via, e.Key, e.Serial, e.At = via, aKey, int64(i+1), 0.32
			r.Events = append(r.Events, e)
		}
	}
	return r
}

// expectVerdict requires a breach of a promise, or with 0 of none.
func expectVerdict(t *testing.T, name string, r *Record, promise int) {
	t.Helper()
	if v := judge(r); promise == 0 && len(v.examples) > 0 || promise != 0 && v.broken[promise] == 0 || v.undecided > 0 {
		t.Errorf("%s: want a breach of %d, got %v", name, promise, v.examples)
	}
}

func TestTheJudgeCatchesDoctoredHistories(t *testing.T) {
	for _, c := range []struct {
		name   string
		want   int
		doctor func(r *Record, ops []Op)
	}{
		{"nothing", 0, func(*Record, []Op) {}},
		{"a stale read", 2, func(_ *Record, ops []Op) { ops[2].moveTo(95, 99) }},
		{"a read that goes back, during a write", 2, func(_ *Record, ops []Op) { ops[2].moveTo(70, 80) }},
		{"a read of the future", 2, func(_ *Record, ops []Op) { ops[3].moveTo(12, 15) }},
		{"a value that nobody wrote", 2, func(_ *Record, ops []Op) { ops[3].GotValue = "forged" }},
		{"the wrong owner", 2, func(_ *Record, ops []Op) { ops[5].GotOwner = "1" }},
		{"a false FENCED", 38, func(_ *Record, ops []Op) { ops[6].Fence = 12 }},
		{"conditions checked out of order", 38, func(_ *Record, ops []Op) { ops[6].IfVersion, ops[6].Outcome = 1, "CONFLICT" }},
		{"a session that vanishes", 2, func(_ *Record, ops []Op) { ops[8].moveTo(12, 15) }},
		{"a write lost by the end", 1, func(_ *Record, ops []Op) { ops[10].Outcome = "NOTFOUND" }},
		{"an old owner's write", 38, func(_ *Record, ops []Op) { ops[7].Fence, ops[7].GotFence = 10, 10 }},
		{"a version used twice", 37, func(_ *Record, ops []Op) { ops[4].GotVersion = 11 }},
		{"a fence used twice", 37, func(_ *Record, ops []Op) { ops[9].GotFence, ops[10].GotFence = 12, 12 }},
		{"a version that falls", 37, func(_ *Record, ops []Op) { ops[9].GotVersion, ops[10].GotVersion = 5, 5 }},
		{"a refused write that is seen", 43, func(_ *Record, ops []Op) { ops[1].Outcome = "refused" }},
		{"a read that overtakes", 47, func(_ *Record, ops []Op) {
			ops[5].GotValue, ops[5].GotOwner, ops[5].GotVersion, ops[5].GotFence = "2", "1", 11, 10
		}},
		{"an early null", 49, func(_ *Record, ops []Op) { ops[8].moveTo(200, 210) }},
		{"an early create", 2, func(_ *Record, ops []Op) { ops[9].moveTo(200, 210); ops[8].moveTo(195, 260) }},
		{"an early event", 49, func(r *Record, _ []Op) { r.Events[4].At = 0.2 }},
		{"an early expiry for its consumer", 49, func(_ *Record, ops []Op) { ops[12].moveTo(200, 200) }},
		{"an expiry that its consumer misses", 51, func(r *Record, ops []Op) { r.Ops = ops[:13] }},
		{"an expiry that the feed misses", 139, func(r *Record, _ []Op) { r.Events = slices.Delete(r.Events, 4, 5) }},
		{"an expiry of a live session", 51, func(r *Record, ops []Op) {
			r.Ops = append(ops, at(900, 900, Op{Model: "event", GotValue: "5", GotVersion: 20}))
		}},
		{"ready after its successor", 3, func(r *Record, _ []Op) { r.Probes[0].From = 0.07 }},
		{"ready after a later era", 3, func(r *Record, _ []Op) { r.Probes[0].From, r.Probes[1].Slot, r.Probes[1].Era = 0.07, 3, 6 }},
		{"two processes in one incarnation", 3, func(r *Record, _ []Op) { r.Probes[1].Generation = 1 }},
		{"a copy that is ready", 9, func(r *Record, _ []Op) { r.Probes[2].Ready = true }},
		{"a copy that answers", 9, func(_ *Record, ops []Op) { ops[5].Host = "1" }},
		{"a latched group that answers the Go client", 9, func(r *Record, ops []Op) { r.Bans[0].Host, ops[5].Via = "", "go" }},
		{"a backup that lacks a saved write", 106, func(_ *Record, ops []Op) { ops[11].GotValue = "1" }},
		{"a backup that lacks a session", 106, func(_ *Record, ops []Op) { ops[11].Outcome = "NOTFOUND" }},
		{"a fence that survives a restore", 107, func(_ *Record, ops []Op) { ops[11].GotFence = 20 }},
	} {
		r := honestRecord()
		c.doctor(r, r.Ops)
		expectVerdict(t, c.name, r, c.want)
	}
}

func TestASessionWithAWriteInDoubtIsStillJudged(t *testing.T) {
	read := func(from float64, value string, version int64) Op {
		return at(from, from+5, reads(value, "5", version, 20))
	}
	null := func(from float64) Op { return at(from, from+5, Op{Verb: "get", Outcome: "NOTFOUND"}) }
	saves := func(from float64, version int64) Op {
		return at(from, from+5, Op{Verb: "update", Fence: 20, Value: "7", GotVersion: version, GotFence: 20})
	}
	doubt := func(o Op) Op { o.Outcome, o.Fence = "unknown", cmp.Or(o.Fence, 20); return at(500, 505, o) }
	updates, removes, handsOver := doubt(Op{Verb: "update", Value: "6"}), doubt(Op{Verb: "delete"}), doubt(Op{Verb: "handover", Value: "6", Owner: "5"})
	isFenced := at(600, 605, Op{Verb: "update", Fence: 20, Value: "9", Outcome: "FENCED"})
	for _, c := range []struct {
		name string
		want int
		then []Op
	}{
		{"it lands long afterwards", 0, []Op{updates, read(600, "5", 20), saves(700, 21), read(800, "6", 22)}},
		{"a delete is seen only by a null", 0, []Op{removes, read(550, "5", 20), null(600)}},
		{"a handover is seen only by FENCED", 0, []Op{handsOver, isFenced}},
		{"it is seen before it was sent", 2, []Op{updates, read(450, "6", 21)}},
		{"it is seen, and then undone", 2, []Op{updates, read(600, "6", 21), read(700, "5", 20)}},
		{"it is applied twice", 2, []Op{updates, read(600, "6", 21), saves(700, 22), read(800, "6", 23)}},
		{"it has two versions", 2, []Op{updates, read(600, "6", 21), read(700, "6", 22)}},
		{"it takes a saved write's version", 2, []Op{updates, saves(600, 21), read(700, "6", 21)}},
		{"a saved write beside it is lost", 2, []Op{updates, saves(600, 21), read(700, "5", 20)}},
		{"a value that nobody wrote", 2, []Op{updates, read(600, "8", 21)}},
		{"its condition had failed", 2, []Op{doubt(Op{Verb: "update", IfVersion: 19, Value: "6"}), read(600, "6", 21)}},
		{"it had an old fence", 2, []Op{doubt(Op{Verb: "update", Fence: 12, Value: "6"}), read(600, "6", 21)}},
		{"an update is no reason for a null", 2, []Op{updates, null(600)}},
		{"nor for FENCED", 2, []Op{updates, isFenced}},
		{"a null before the delete was sent", 2, []Op{removes, null(450)}},
		{"a deleted session is read again", 2, []Op{removes, null(600), read(700, "5", 20)}},
		{"a deleted session is written again", 2, []Op{removes, null(600), saves(700, 21)}},
		{"an old owner writes after the handover", 2, []Op{handsOver, isFenced, saves(700, 21)}},
		{"one delete accounts for a null, and then the session exists", 2, []Op{removes, null(600), at(700, 705, Op{Verb: "create", Value: "9", Outcome: "EXISTS"})}},
		{"one delete accounts for a null, and an update is seen next", 2, []Op{removes, updates, null(600), read(700, "6", 21)}},
		{"a null and FENCED each need the only fence", 2, []Op{removes, handsOver, null(550), isFenced}},
		{"a handover keeps the fence", 2, []Op{handsOver, read(600, "6", 21)}},
	} {
		expectVerdict(t, c.name, &Record{Ops: append(honestRecord().Ops[:11], c.then...)}, c.want)
	}
}

func TestAnAliasHasOneCarrierAndLeadsToIt(t *testing.T) {
	swap := func(from float64, expected, value string) Op {
		return at(from, from+5, Op{Model: "register", Key: "ip:1", Verb: "swap", Expect: expected, Value: value})
	}
	finds := func(from float64, key string) Op {
		return at(from, from+5, Op{Model: "register", Key: "ip:1", Verb: "get", GotValue: key})
	}
	gone := swap(20, "a", "")
	gone.Outcome = "NOTFOUND"
	expectVerdict(t, "an honest life", &Record{Ops: []Op{swap(0, "", "a"), finds(10, "a"), swap(20, "a", "b"), swap(30, "b", ""), finds(40, "")}}, 0)
	for name, then := range map[string][]Op{
		"on two sessions":                {swap(20, "", "b")},
		"hidden":                         {finds(20, "")},
		"hidden while it is passed on":   {swap(20, "a", "b"), finds(21, "")},
		"leading astray":                 {swap(20, "a", ""), finds(30, "a")},
		"on a session that has vanished": {gone},
	} {
		expectVerdict(t, name, &Record{Ops: append(then, swap(0, "", "a"))}, 52)
	}
}
