package main

import (
	"go/build"
	"strings"
	"testing"
	"time"
)

func during(from, to time.Duration) span {
	return span{from * time.Millisecond, to * time.Millisecond}
}

// honest returns a small history that keeps every promise.
func honest() *history {
	h := &history{drained: true}
	h.ops[0] = []op{
		0:  {span: during(0, 10), verb: create, value: 1, owner: 1, outcome: done, got: stamp{10, 10}},
		1:  {span: during(20, 90), verb: update, quoted: stamp{10, 10}, value: 2, outcome: done, got: stamp{11, 10}},
		2:  {span: during(30, 40), verb: get, value: 1, owner: 1, ttl: -1, outcome: done, got: stamp{10, 10}},
		3:  {span: during(50, 60), verb: get, value: 2, owner: 1, ttl: -1, outcome: done, got: stamp{11, 10}},
		4:  {span: during(100, 110), verb: handover, quoted: stamp{0, 10}, value: 3, owner: 3, outcome: done, got: stamp{12, 12}, place: place{1, 0}},
		5:  {span: during(101, 111), verb: get, value: 3, owner: 3, ttl: -1, outcome: done, got: stamp{12, 12}, place: place{1, 1}},
		6:  {span: during(120, 130), verb: update, quoted: stamp{0, 10}, value: 4, outcome: fenced, reworded: true},
		7:  {span: during(140, 150), verb: touch, quoted: stamp{0, 12}, ttl: 100, outcome: done, got: stamp{13, 12}},
		8:  {span: during(250, 260), verb: get, outcome: absent},
		9:  {span: during(300, 310), verb: create, value: 5, owner: 5, outcome: done, got: stamp{20, 20}},
		10: {span: during(400, 410), verb: get, value: 5, owner: 5, ttl: -1, outcome: done, got: stamp{20, 20}, readBack: true},
		11: {span: during(95, 105), verb: get, value: 2, owner: 1, outcome: done, got: stamp{30, 30}, restored: true},
	}
	for i := range h.ops[0] {
		o := &h.ops[0][i]
		if o.sent = o.from; o.place.conn == 0 {
			o.place.conn = uint32(100 + i)
		}
	}
	h.events[0] = []event{{version: 13, value: 3, at: 270 * time.Millisecond}}
	h.repeats = []repeat{{first: h.ops[0][1], again: h.ops[0][1]}}
	h.probes = []probe{
		{span: during(0, 90), host: 1, ready: true, era: 5, generation: 1, boot: "old"},
		{span: during(50, 60), host: 2, ready: true, era: 5, generation: 2, boot: "new"},
		{span: during(100, 110), host: 1},
	}
	h.bans = []ban{{span: during(95, 500), rule: noCopy, host: 1}}
	h.tenures = []tenure{{"ip", "a", during(0, 40), during(10, 30), 0}, {"ip", "b", during(35, 80), during(50, 70), 0}}
	h.lookups = []lookup{{during(15, 20), "ip", "a"}, {during(32, 45), "ip", ""}}
	h.seenTransfers, h.refusedTransfers = []int32{9, 7}, []int32{8}
	return h
}

func TestTheCheckerAcceptsAnHonestHistory(t *testing.T) {
	l := newLedger("")
	if honest().check(l); len(l.Broken) > 0 {
		t.Error(l.Examples)
	}
}

func TestTheCheckerCatchesDoctoredHistories(t *testing.T) {
	for _, c := range []struct {
		name   string
		want   rule
		doctor func(h *history, ops []op)
	}{
		{"a stale read", linear, func(_ *history, ops []op) { ops[2].span = during(95, 99) }},
		{"a read that goes back, during a write", linear, func(_ *history, ops []op) { ops[2].span = during(70, 80) }},
		{"a read of the future", linear, func(_ *history, ops []op) { ops[3].span = during(12, 15) }},
		{"a value that nobody wrote", linear, func(_ *history, ops []op) { ops[3].value = -1 }},
		{"the wrong owner", linear, func(_ *history, ops []op) { ops[5].owner = 1 }},
		{"a false FENCED", linear, func(_ *history, ops []op) { ops[6].quoted.fence = 12 }},
		{"conditions checked out of order", linear, func(_ *history, ops []op) { ops[6].quoted.version, ops[6].outcome = 1, conflict }},
		{"a session that vanishes", linear, func(_ *history, ops []op) { ops[8].span = during(12, 15) }},
		{"a write lost by the end", saved, func(_ *history, ops []op) { ops[10].outcome = absent }},
		{"an old owner's write", saved, func(_ *history, ops []op) { ops[7].quoted.fence, ops[7].got.fence = 10, 10 }},
		{"a version used twice", growth, func(_ *history, ops []op) { ops[4].got.version = 11 }},
		{"a fence used twice", growth, func(_ *history, ops []op) { ops[9].got.fence = 12 }},
		{"a version that falls", growth, func(_ *history, ops []op) { ops[9].got.version = 5 }},
		{"a refused write applied", certain, func(_ *history, ops []op) { ops[6].outcome = rejectedID }},
		{"a read that overtakes", inOrder, func(_ *history, ops []op) { ops[5].got, ops[5].value, ops[5].owner = stamp{11, 10}, 2, 1 }},
		{"an early null", notEarly, func(_ *history, ops []op) { ops[8].span = during(200, 210) }},
		{"an early create", notEarly, func(_ *history, ops []op) { ops[9].span = during(200, 210) }},
		{"an early event", notEarly, func(h *history, _ []op) { h.events[0][0].at = 200 * time.Millisecond }},
		{"a missing event", reported, func(h *history, _ []op) { h.events[0] = nil }},
		{"an event for a live session", reported, func(h *history, _ []op) { h.events[0] = append(h.events[0], event{20, 5, time.Second}) }},
		{"a write that was only turned away, and yet is seen", linear, func(_ *history, ops []op) { ops[1].outcome = undecided }},
		{"a write that gets ERR", answered, func(_ *history, ops []op) { ops[6].outcome, ops[6].reworded = rejectedID, false }},
		{"a forgotten ID", once, func(h *history, _ []op) { h.repeats[0].again.got.version++ }},
		{"an ID with other arguments", once, func(h *history, _ []op) { h.repeats[0].again.value++ }},
		{"ready after its successor", oneHolder, func(h *history, _ []op) { h.probes[0].span = during(70, 90) }},
		{"ready after a later era", oneHolder, func(h *history, _ []op) { h.probes[0].span, h.probes[1].slot, h.probes[1].era = during(70, 90), 3, 6 }},
		{"two processes in one incarnation", oneHolder, func(h *history, _ []op) { h.probes[1].generation = 1 }},
		{"a copy that is ready", noCopy, func(h *history, _ []op) { h.probes[2].ready = true }},
		{"a copy that answers", noCopy, func(_ *history, ops []op) { ops[5].host = 1 }},
		{"a latched group that answers the Go client", latches, func(h *history, ops []op) {
			h.bans[0].rule, h.bans[0].host, ops[5].host = latches, noHost, noHost
		}},
		{"a backup that lacks a saved write", backedUp, func(_ *history, ops []op) { ops[11].value = 1 }},
		{"a backup that lacks a session", backedUp, func(_ *history, ops []op) { ops[11].outcome = absent }},
		{"a fence that survives a restore", growth, func(_ *history, ops []op) { ops[11].got.fence = 20 }},
		{"a failed transaction that was seen", certain, func(h *history, _ []op) { h.refusedTransfers[0] = 7 }},
		{"an alias on two sessions", oneAlias, func(h *history, _ []op) { h.tenures[1].certain = during(25, 70) }},
		{"a hidden alias", findable, func(h *history, _ []op) { h.lookups[0].key = "" }},
		{"an alias that is hidden while it is passed on", findable, func(h *history, _ []op) {
			h.tenures[0].heldUntil = h.tenures[1].certain.to
		}},
		{"an alias that leads astray", findable, func(h *history, _ []op) { h.lookups[1] = lookup{during(42, 45), "ip", "a"} }},
	} {
		h, l := honest(), newLedger("")
		c.doctor(h, h.ops[0])
		if h.check(l); l.Broken[c.want] == 0 {
			t.Errorf("%s did not break %q, but %v", c.name, c.want, l.Broken)
		}
	}
}

// The Go client is a subject of the audit. Nothing else may depend on it or on the rest of Muster.
func TestTheAuditSharesNoCodeWithMuster(t *testing.T) {
	p, err := build.ImportDir(".", 0)
	if err != nil {
		t.Fatal(err)
	}
	for path, uses := range p.ImportPos {
		for _, use := range uses {
			if strings.HasPrefix(path, "example.com/muster") && (path != "example.com/muster/client" || use.Filename != "goclient.go") {
				t.Errorf("%s imports %s", use.Filename, path)
			}
		}
	}
}
