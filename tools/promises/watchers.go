package main

import (
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Whatever runs at an address is asked whether it is ready, and for keys. A request thus always waits for a voter that wakes, or a copy that starts.

func (w *world) isIdle(group int) bool { return w.idle && group == 1 }

// newWatch returns nil if the address is watched already.
func (w *world) newWatch(addr string) (over *atomic.Bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watched[addr] != nil {
		return nil
	}
	w.watched[addr] = new(atomic.Bool)
	return w.watched[addr]
}

// forget ends the watch of an address that will not be used again.
func (w *world) forget(addr string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if over := w.watched[addr]; over != nil {
		over.Store(true)
	}
	w.addresses = without(w.addresses, addr)
}

// keepWatch repeats a step until the watch is over. A large fleet is watched at more leisure.
func keepWatch(over *atomic.Bool, rest float64, step func()) {
	go func() {
		for ; !over.Load(); sleep(rest * watchersEase()) {
			step()
		}
	}()
}

func watchersEase() float64 { return ease * float64(max(1, w.groups/9*2)) }

func (w *world) watch(group int, addr string) {
	over := w.newWatch(addr)
	if over == nil {
		return
	}
	w.mu.Lock()
	w.addresses = append(w.addresses, addr)
	w.mu.Unlock()
	keepWatch(over, 0.3, func() { statusOf(addr) })
	go func() {
		for !loading.Load() {
			sleep(0.05)
		}
		if keepWatch(over, 0.1, func() { ready(addr) }); w.wide {
			keepWatch(over, 0.15, patientProbe(addr))
		}
		if w.isIdle(group) {
			return
		}
		c := newCaller("app")
		c.pinned = addr
		by := rawWay(c)
		every(0.05*watchersEase()/ease, func() {
			if !over.Load() {
				appendToLog(group, by)
			}
		})
		if w.wide {
			keepWatch(over, 0.05, patientReader(group, addr))
		}
	}()
}

func (w *world) watchWitness(addr string) {
	if !w.wide {
		return
	}
	if over := w.newWatch(addr); over != nil {
		keepWatch(over, 0.3, func() { statusOf(addr) })
		keepWatch(over, 0.15, patientProbe(addr))
	}
}

// patientProbe outlasts a pause.
func patientProbe(addr string) (step func()) {
	web := &http.Client{Timeout: patience * time.Second, Transport: &http.Transport{DialContext: (&net.Dialer{Timeout: time.Second}).DialContext}}
	return func() { probe(web, addr) }
}

// patientReader only reads, so that no write that cannot commit hides a stale answer. It mostly lets a follower answer.
func patientReader(group int, addr string) (step func()) {
	var c *conn
	return func() {
		if hushed.Load() || stopping.Load() {
			return
		}
		if c == nil {
			if c, _ = login(addr, w.tls, "app", w.password("app")); c == nil {
				return
			} else if chance(0.7) {
				c.call(patience, "READONLY")
			}
		}
		o := Op{Model: "log", Verb: "length", Via: "raw", Host: addr, From: now(), Sent: now()}
		if chance(0.5) {
			o.Model, o.Verb = "session", "get"
		}
		o.Key, _, _ = laneOf(group, o.Model).take()
		r := c.call(patience, o.words("")...)
		if o.absorb(r); o.settled() && !feedsAreOver.Load() {
			add(&rec.Ops, o)
		}
		if r == unheard || word(r) == "TRYAGAIN" || chance(0.01) {
			c.close()
			c = nil
		}
	}
}
