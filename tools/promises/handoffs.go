package main

import (
	"fmt"
	"os"
	"slices"
	"sync"
	"syscall"

	"example.com/muster/client"
)

// These are the two failures that the requirements name, at more length than pause40 and drain.

// pauseThreeLeaders freezes three groups' leaders for 40 s during their handoffs, each with 5,000 updates in flight.
// Their appends have reached no follower, one, or all.
func pauseThreeLeaders(float64) {
	w.form()
	lightLoad(0.1)
	addContenders()
	var turn sync.Mutex
	inEach([]int{0, 1, 2}, func(group int) {
		ops := make([]Op, 5000)
		for i := range ops {
			ops[i] = Op{Model: "session", Key: keyIn(group, "paused"), Verb: "create", Owner: "owner", Value: fresh()}
		}
		inBatch := func(ops []Op) {
			ctx, cancel := patiently()
			defer cancel()
			sendBatch(ctx, goClients[0], ops, noOptions)
			for _, o := range ops {
				add(&rec.Ops, o)
			}
		}
		readEach := func() {
			var keys []string
			for _, o := range ops {
				keys = append(keys, o.Key)
			}
			for _, o := range getMany(keys...) {
				add(&rec.Ops, o)
			}
		}
		inBatch(ops)
		turn.Lock()
		v := w.victims(group, true)
		old, conns, commands := v[0], make([]*conn, 10), make([][]string, len(ops))
		for i := range conns {
			conns[i] = connectTo(old)
		}
		from, to := ips(v[:1]), ips(v[1+group%2:])
		if group == 2 {
			from, to = to, from
		}
		heal := w.filter(fmt.Sprintf("ip saddr %s ip daddr %s ip length > 80 drop", set(from), set(to)))
		for i, created := range ops {
			ops[i] = Op{Model: "session", Key: created.Key, Verb: "update", Via: "raw", Fence: created.GotFence, Value: fresh(), Host: old.addr, From: now(), Sent: now()}
			commands[i] = ops[i].words([]string{"", newID(), newID()}[i%3])
		}
		for n, c := range conns {
			c.send(2*patience, commands[n*500:][:500]...)
		}
		sleep(0.04)
		thaw := freeze(old)
		heal()
		heir := elsewhere(old, spareIP)
		copyTo(heir.disk, old.disk)
		revive(heir)
		succeed(heir, true)
		turn.Unlock()
		countFault("pause for 40 s in a handoff")
		settleWithin(30, p(6, 16, 183), heir)
		lift := ban(p(3, 6, 16, 179), "its slot had been handed on", old)
		readEach()
		var later []Op
		for i := 0; i < len(ops); i += 2 {
			later = append(later, Op{Model: "session", Key: ops[i].Key, Verb: "update", Fence: ops[i].Fence, Value: fresh()})
		}
		inBatch(later)
		sleep(ops[0].From + 40.2 - now())
		thaw()
		for n, c := range conns {
			c.receiveEach(500, func(i int, r any) { ops[n*500+i].absorb(r) })
		}
		spread(len(ops), func(c *caller, i int) {
			if o := &ops[i]; o.Outcome == "unknown" && i%3 != 0 {
				o.Host = ""
				o.absorb(c.insist(resend, o.Key, commands[i]...))
			}
			add(&rec.Ops, ops[i])
		})
		readEach()
		sleep(3)
		lift()
		kill(old)
		seat(heir)
	})
	settleWithin(30, p(6, 34), everyVoter()...)
	finish()
}

// drainHosts takes three hosts' voters away at once, of twenty hosts. Half are evicted, and the others' copies race their originals.
// A group that has no handoff must save each write within a second.
func drainHosts(float64) {
	w.form()
	goClients = [2]*client.Client{dial(client.Options{}), dial(client.Options{})}
	startFirstProxy()
	loading.Store(true)
	addContenders()
	steady := make([][]Op, w.groups)
	for g := range steady {
		key := keyIn(g, "log")
		every(0.05, func() {
			add(&steady[g], perform(&lane{}, goWay, Op{Model: "log", Key: key, Verb: "push", Value: fresh()})[0])
		})
	}
	for round := range 4 {
		sleep(4)
		drained, targets := shuffled(everyHost())[:3], hostRange(fmt.Sprintf("10.9.%d.", 101+round), 1, 3)
		inEach(targets, func(ip string) { w.host(ip) })
		moved, from := votersOn(drained...), now()
		inEach(moved, func(v *voter) { drainVoter(v, elsewhere(v, targets[slices.Index(drained, v.ip())])) })
		if !settle(p(4, 7, 34), everyVoter()...) {
			aidAll()
		}
		for g := range steady {
			recMu.Lock()
			slow := those(steady[g], func(o Op) bool { return o.To > from && o.To-o.From >= 1 })
			recMu.Unlock()
			if !slices.ContainsFunc(moved, func(v *voter) bool { return !v.witness && v.group == g }) {
				expect(p(7), len(slow) == 0, "group %d had no handoff, yet %d writes took a second or more", g, len(slow))
			}
		}
	}
	finish()
}

func drainVoter(v, c *voter) {
	how := draw("evict", "evict", "race a copy with a live voter", "kill, and restart beside a copy")
	note("FAULT at %s: %s", v.addr, how)
	switch countFault(how); how {
	case "evict":
		stop(syscall.SIGTERM, v)
		copyTo(c.disk, v.disk)
		revive(c)
	case "race a copy with a live voter":
		copyTo(c.disk, v.disk)
		revive(c)
		sleep(5)
	default:
		kill(v)
		copyTo(c.disk, v.disk)
		revive(shuffled([]*voter{v, c})...)
		sleep(5)
	}
	if pair := []*voter{v, c}; !await(patience, func() bool { return anyReady(pair) }) {
		expect(p(4, 7), false, "neither is ready, after %q:%s", how, describe(addrs(pair)))
	}
	if sleep(2); ready(c.addr) || how == "evict" {
		seat(c)
		c = v
	}
	kill(c)
	w.forget(c.addr)
	os.RemoveAll(c.disk)
}
