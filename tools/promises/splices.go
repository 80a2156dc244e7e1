package main

import (
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"

	"example.com/muster/client"
)

// These faults hold an attempt back until its ID may have been forgotten. Each pushes one value to a list, which must then have it once.

// relay is the follower through which a Go client last said that it goes.
var relay atomic.Value

// A detourLog reads that in the Go client's log.
type detourLog struct{}

func (detourLog) Write(line []byte) (int, error) {
	var entry struct{ Follower string }
	if json.Unmarshal(line, &entry) == nil && entry.Follower != "" {
		relay.Store(resolve(entry.Follower))
	}
	return len(line), nil
}

// outliving gives a fault the Go clients' load, and a push that it is to send by several ways.
func outliving(name string, hold func(v []*voter, push []string, save func())) scenario {
	return scenario{name: name, groups: 2, hosts: 10, wide: true, plain: true, idle: true, pristine: true, stakes: p(11, 64, 115, 237), run: func(float64) {
		w.form()
		goLoad()
		sleep(2)
		countFault(name)
		o := Op{Model: "log", Key: keyIn(0, "log"), Verb: "push", Value: fresh(), id: newID()}
		hold(w.victims(0, true), o.words(o.id), func() {
			o.Via, o.From, o.Outcome = "raw", birthOf(o.id), "unknown" // another attempt is on its way
			o.absorb(newCaller("app").insist(resend, o.Key, o.words(o.id)...))
			expect(p(13), o.settled(), "%v was not saved", &o)
			add(&rec.Ops, o)
		})
		sleep(2)
		finish()
	}}
}

// goLoad has the Go client make nearly all of group 0's calls. Group 1 is idle.
func goLoad() {
	goClients = [2]*client.Client{dial(client.Options{MaxCalls: 80}), dial(client.Options{})}
	loading.Store(true)
	for range 4 {
		every(0.02, func() { pipeSessions(0, goWay) })
		every(0.02, func() { appendToLog(0, goWay) })
	}
	every(0.02, func() { carryAlias(0, keyBeside) })
	every(0.5, func() { timeIdleGroup(1) })
}

// connectTo returns a connection that has sent these forms of CLIENT.
func connectTo(v *voter, forms ...string) (c *conn) {
	if !await(patience, func() bool {
		c, _ = login(v.addr, w.tls, "app", w.password("app"))
		return c != nil && !slices.ContainsFunc(forms, func(form string) bool {
			refused := word(c.call(2, "CLIENT", form)) != ""
			return refused || form == "SPLICE" && c.call(2, "AUTH", "app", w.password("app")) != "OK" // it now speaks to the leader
		})
	}) {
		panic(fmt.Sprint(v.addr, " refused CLIENT ", forms))
	}
	return c
}

// freezeSplice leaves writes in a frozen process, where no reset reaches them. Their clients repeat them by another way.
func freezeSplice(atLeader bool) func([]*voter, []string, func()) {
	return func(v []*voter, push []string, save func()) {
		leader, follower := v[0], v[1]
		defer hide(v[:1], goIP)()
		sleep(w.between(2, 4))
		for _, x := range v[1:] {
			if x.addr == relay.Load() {
				follower = x
			}
		}
		// The second connection stands for a follower that keeps to no limit of its own.
		spliced, unbounded := connectTo(follower, "SPLICE", "SPLICED"), connectTo(leader, "SPLICED")
		thaw := freeze(map[bool]*voter{false: follower, true: leader}[atLeader])
		defer hide([]*voter{follower}, goIP)()
		spliced.send(2*longestMemory, push)
		save()
		sleep(longestMemory)
		unbounded.send(patience, push)
		thaw()
		sleep(2)
		spliced.close()
		unbounded.close()
	}
}

// freezeWithRepeat leaves a repeat, sent in good time, with a leader that may still lead when it wakes.
func freezeWithRepeat(v []*voter, push []string, save func()) {
	c := connectTo(v[0])
	defer c.close()
	save()
	defer sleep(2)
	defer freeze(v...)()
	c.send(2*longestMemory, push)
	sleep(longestMemory)
}

// cutOffLeaderWithAttempt leaves a first attempt in its client's kernel, which goes on sending it to a leader that is cut off.
func cutOffLeaderWithAttempt(v []*voter, push []string, save func()) {
	const retransmitted = 110 // Linux doubles its wait from 0.2 s, and so sends again after 51 s and 102 s
	c := connectTo(v[0])
	defer c.close()
	heal, sent := w.part(ips(v[:1]), nil, "drop"), now()
	c.send(2*retransmitted, push)
	save()
	sleep(longestMemory)
	heal()
	sleep(sent + retransmitted - now())
}
