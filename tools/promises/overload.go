package main

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// mostFlooders bounds the doubling of floods that have overloaded no leader.
const mostFlooders = 64

// overload floods leaders that can finish nothing for a while, and kills some of them with the flood waiting.
func overload(seconds float64) {
	w.form()
	lightLoad(0.05)
	var shed atomic.Int64
	classes := []string{"emergency", "existing", "new", "auto"}
	flooding := func(lasting float64, then func(leader []*voter)) func([]*voter) {
		return func(v []*voter) {
			v = leading(v)
			tryTerms(v[0])
			var floods []func() int64 // on a busy machine, making one outlasts the freeze
			for _, class := range classes {
				floods = append(floods, prepareFlood(v[0], class))
			}
			thaw := freeze(v[2:]...)
			var all sync.WaitGroup
			for i, class := range classes {
				all.Go(func() {
					until := now() + lasting
					for shed.Add(floods[i]()); now() < until; {
						shed.Add(flood(v[0], class))
					}
				})
			}
			sleep(w.between(0.1, 0.5))
			thaw()
			sleep(w.between(0, 0.1))
			then(v[:1])
			all.Wait()
		}
	}
	inflict([]fault{
		{"flood a leader", flooding(0, func([]*voter) {})},
		{"flood a leader, and kill it", flooding(0, restart)},
		{"keep flooding a leader, and kill it", flooding(1.5, func(v []*voter) { sleep(0.8); restart(v) })},
	}, seconds/8, p(4, 11, 34))
	for shed.Load() == 0 && len(classes) < mostFlooders {
		classes = slices.Repeat(classes, 2)
		inflict([]fault{{"flood a leader harder", flooding(0, func([]*voter) {})}}, 0, p(4, 11, 34))
	}
	finish()
	if note("%d writes were shed", shed.Load()); shed.Load() == 0 {
		panic("no leader was overloaded")
	}
}

// flood sends 6,000 writes at once on an unordered connection, each only once, and counts those that are shed.
func flood(v *voter, class string) (shed int64) { return prepareFlood(v, class)() }

// prepareFlood does all of that but the sending.
func prepareFlood(v *voter, class string) (send func() (shed int64)) {
	c, _ := login(v.addr, w.tls, "default", w.password("default"))
	if c == nil {
		return func() int64 { return 0 }
	}
	commands, ops, key := [][]string{{"CLIENT", "UNORDERED"}, {"CLIENT", "PRIORITY", class}}, make([]Op, 6000), ""
	for i := range ops {
		if i%100 == 0 {
			key = bulkKeyIn(v.group, "log")
		}
		ops[i] = Op{Model: "log", Key: key, Verb: "push", Via: "flood", Value: fresh(), Host: v.addr}
		commands = append(commands, ops[i].words([]string{"", newID()}[i%2]))
	}
	return func() int64 { return sendFlood(c, commands, ops) }
}

func sendFlood(c *conn, commands [][]string, ops []Op) (shed int64) {
	defer c.close()
	began := now()
	c.send(resend) // sets the deadline before the first read
	go c.send(resend, commands...)
	c.receiveEach(len(commands), func(i int, r any) {
		if i < 2 {
			expect(p(151), r == "OK" || r == unheard, "default sent %v, and got %v", commands[i], r)
			return
		}
		o := ops[i-2]
		o.From, o.Sent = began, began
		if o.absorb(r); strings.HasPrefix(fmt.Sprint(r), "TRYAGAIN overloaded") {
			o.Via = "shed"
			shed++
		}
		add(&rec.Ops, o)
	})
	return shed
}

// tryTerms claims a priority that its user lacks, and sends a write whose caller has already given up.
func tryTerms(v *voter) {
	c, _ := login(v.addr, w.tls, "app", w.password("app"))
	if c == nil {
		return
	}
	defer c.close()
	c.send(10, []string{"CLIENT", "UNORDERED"}, []string{"CLIENT", "PRIORITY", "emergency"}, []string{"CLIENT", "DEADLINE"})
	got := c.receive(3)
	if slices.Contains(got, any(unheard)) {
		return
	}
	expect(p(151), word(got[1]) == "NOPERM", "app claimed an emergency, and got %v", got[1])
	sleep(0.1)
	o := Op{Model: "log", Key: keyIn(v.group, "log"), Verb: "push", Via: "terms", Value: fresh(), Outcome: "refused", From: now()}
	c.send(10, []string{"CLIENT", "TERMS", "existing", fmt.Sprint(got[2])}, o.words(newID()))
	r := c.receive(1)[0]
	expect(p(150), !decided(r), "%v came after its caller had given up, and got %v", &o, r)
	o.To = now()
	add(&rec.Ops, o)
}
