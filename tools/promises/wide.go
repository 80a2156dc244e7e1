package main

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/muster/client"
)

// wideLoad has every kind of client.
func wideLoad() {
	calm.Store(true) // until all are ready
	defer calm.Store(false)
	watchBusyPaths()
	plantCrowd()
	follow(dial(client.Options{}))
	pollExpiries()
	lightLoad(0.08)
	addSelfJudgingClients()
	addFeatureClients()
	addContenders()
	addPipelines(1)
	plantStandingSessions()
	tryLimits()
	addListers()
	for _, calls := range []int{64, 512, 0} {
		c := dial(client.Options{MaxCalls: calls})
		every(1.5, func() { writeManyWithAliases(c) })
	}
	for range 2 {
		by := rawWay(newCaller("app"))
		every(0.02, func() { prolong(by) })
	}
	timer, dater, long := rawWay(newCaller("app")), newCaller("app"), &program{}
	every(0.05, func() { timeLongTTLs(timer) })
	every(0.05, func() { setDate(dater) })
	every(0.02, holdAliases(newCaller("app")))
	every(2, func() { sendLongPipeline(long) })
	every(1, listAndFenceSlowly())
	every(0.2, misbehave())
	addSilentClients()
}

// addContenders adds clients that only the record judges, and that fight for the same cells, sessions, lists and aliases.
func addContenders() {
	for _, by := range []func(*Op){cellsByCommands(newCaller("app")), cellsByCommands(newCaller("app")), cellsByCommands(newCaller("app")), cellsWithoutIDs(newCaller("app")), cellsThroughGo} {
		every(0.015, func() { useCell(by) })
	}
	watcher, player, few := newCaller("app"), &program{}, dial(client.Options{MaxCalls: 4})
	every(0.05, func() { updateUnderWatch(watcher) })
	every(0.05, commitToCell)
	every(0.05, func() { player.playWithCells(0, 4, 12) })
	every(0.1, func() { contendInBatches(pick(few, goClients[0])) })
	for g := range min(w.groups, 3) {
		piper, once, contender := rawWay(newCaller("app")), newCaller("app"), newCaller("app")
		every(0.1, func() { pipeSessions(g, pick(piper, piper, goWay)) })
		every(0.1, func() { pushWithoutIDs(g, once) })
		every(0.05, func() { contendForAlias(g, contender) })
		every(0.1, func() {
			l := laneOf(g, "alias")
			alias, _, _ := l.take()
			lookUpThroughGo(l, alias, 4*rand.Float64()/float64(int(1)<<rand.N(10)))
		})
	}
}

func addListers() {
	churner := newCaller("app")
	every(0.02, func() { churn(churner) })
	for _, c := range []*caller{newCaller("app"), newCaller("reader")} {
		every(1, func() { listByCommands(c) })
	}
	every(1, listByGoClient)
	every(1, listByProxy("KEYS *", "DBSIZE", "SCAN 0 COUNT 500", "SESSION.FIND . 0 COUNT 400 FILTER", "SESSION.COUNT . 0 FILTER"))
}

// pipeSessions sends a run of commands on one session. A write that is turned away goes again with its ID and another value,
// which gets ERR if the first was applied after all.
func pipeSessions(group int, by way) {
	l := laneOf(group, "session")
	ops := make([]Op, 1+rand.N(8))
	for i := range ops {
		ops[i] = anySessionOp(l, false)
		ops[i].id = newID()
	}
	ops = those(ops, func(o Op) bool { return o.Key == ops[0].Key })
	for _, o := range perform(l, by, ops...) {
		for o.Outcome == "refused" && o.Value != "" && o.Word != "TOOLATE" && now() < birthOf(o.id)+resend/4 {
			o.Value, o.Outcome, o.Word, o.Attempts = fresh(), "", "", 0
			o = perform(l, by, o)[0]
		}
	}
}

// pushWithoutIDs sends a pipeline in pieces, so that it spans several of the leader's rounds, and never again.
func pushWithoutIDs(group int, c *caller) {
	l := laneOf(group, "log")
	key, _, _ := l.take()
	to := c.connect(key)
	if to == nil {
		return
	}
	ops, pipe := make([]Op, 2+rand.N(12)), int(serials.Add(1))
	for i := range ops {
		o := &ops[i]
		*o = Op{Model: "log", Key: key, Verb: "length", Via: "once", Host: to.addr, From: now(), Sent: now(), Pipe: pipe, Place: i + 1, Attempts: 1}
		if chance(0.7) {
			o.Verb, o.Value = "push", fresh()
		}
		to.send(8, o.words(""))
		sleep(0.008 * rand.Float64())
	}
	var trouble any
	to.receiveEach(len(ops), func(i int, r any) {
		expect(p(47), trouble == nil || word(r) != "", "%s ran a command after it had answered an earlier one on that key with %v", to.addr, trouble)
		if ops[i].absorb(r); word(r) != "" {
			trouble = r
		}
		l.done(ops[i])
	})
	if c.last = to.addr; trouble != nil {
		c.follow(key, to.addr, trouble)
	}
}

// sendLongPipeline pushes to lists of its own in all groups, through the proxy.
func sendLongPipeline(c *program) {
	var keys [12]string
	for i := range keys {
		keys[i] = bulkKeyIn(i, "log")
	}
	ops, pipe := make([]Op, pick(10, 300, 3000)), int(serials.Add(1))
	var commands [][]string
	for i := range ops {
		ops[i] = Op{Model: "log", Key: pick(keys[:]...), Verb: "push", Via: "proxy", Value: fresh(), From: now(), Sent: now(), Pipe: pipe, Place: i + 1, Attempts: 1}
		commands = append(commands, ops[i].words(""))
	}
	for i, r := range c.exchange(patience, commands...) {
		ops[i].absorb(r)
		add(&rec.Ops, ops[i])
	}
}

// tryLimits sends the longest of each thing, and one byte more. It also sends an ID with no date.
func tryLimits() {
	c := newCaller("app")
	defer c.close()
	for extra, want := range []string{"", "ERR"} {
		long := func(start string, n int) string { return start + strings.Repeat("x", n+extra-len(start)) }
		for what, words := range map[string][]string{
			"value": {keyIn(0, "limit"), "owner", long("", 1<<20), "ID", newID()},
			"key":   {long(keyIn(0, "limit"), 1<<10), "owner", "value", "ID", newID()},
			"owner": {keyIn(0, "limit"), long("", 1<<10), "value", "ID", newID()},
			"ID":    {keyIn(0, "limit"), "owner", "value", "ID", long(newID(), 64)},
		} {
			r := c.insist(resend, words[0], append([]string{"SESSION.CREATE"}, words...)...)
			expect(p(60), word(r) == want, "the longest %s, and %d bytes more, got %v", what, extra, r)
		}
	}
	key := keyIn(0, "limit")
	r := c.insist(resend, key, "ONCE", "undated", "INCR", key)
	expect(p(117), word(r) == "ERR", "an undated ID got %v", r)
}

// misbehave is the user other, who sends bad and costly input, mostly to a leader, and reads no reply.
func misbehave() (step func()) {
	c, large := newCaller("other"), "b:"+strings.TrimPrefix(keyIn(0, "large"), "a:")
	c.insist(patience, large, "SET", large, noise[:1<<20])
	type abuse struct {
		port, connections int // the port is counted from the clients'
		bytes             string
	}
	abuses := []abuse{
		{0, 1, strings.Repeat("GET "+large+"\r\n", 100)},
		{0, 1, "MULTI\r\n" + strings.Repeat("GET "+large+"\r\n", 20) + "EXEC\r\n"},
		{0, 2, strings.Repeat("SCAN 0 MATCH *a*a*a*a*a*a*b COUNT 100000\r\n", 50)},
		{0, 1, strings.Repeat("SESSION.LIST "+large+" 0 COUNT 1024\r\n", 50)},
		{0, 1, strings.Repeat("PING\r\n", 100_000)},
		{0, 20, "*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$1048576\r\n" + noise[:8<<10]},
		{0, 20, "*2147483647\r\n$9223372036854775807\r\n"},
		{0, 20, fmt.Sprintf("WATCH %[1]s\r\nMULTI\r\nSESSION.DELETE %[1]s 1\r\n", large)},
		{0, 20, "CLIENT UNORDERED\r\nSESSION.POSITION nonsense 0\r\nSESSION.LEADER " + large + " UNLESS x:1 WAIT 1000\r\n"},
		{0, 200, ""},
		{1, 20, noise[:8<<10]},
		{2, 20, "POST /v1/status HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n" + noise[:8<<10]},
	}
	return func() {
		c.insist(1, large, "EXISTS", large)
		a, addr := pick(abuses...), cmp.Or(pick(c.last, c.last, c.last, ""), w.anyAddress())
		for range a.connections {
			var to *conn
			if a.port == 0 && a.bytes != "" {
				to, _ = login(addr, w.tls, "other", w.password("other"))
			} else {
				to = open(fmt.Sprint(ipOf(addr), ":", int(atoi(portOf(addr)))+a.port), nil)
			}
			if to == nil {
				return
			}
			time.AfterFunc(rand.N(time.Second), to.close)
			io.WriteString(to, a.bytes) // the voter may rightly hang up
		}
	}
}

func expectGoClientServed() {
	from := now()
	await(patience, func() bool {
		ctx, cancel := patiently()
		defer cancel()
		_, err := goClients[0].Count(ctx, client.Filter{Prefix: "p:"})
		return err == nil
	})
	expect(p(11, 34), now()-from < 15, "the Go client was shut out for %.0f s after all voters were ready", now()-from)
}
