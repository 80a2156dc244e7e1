package main

import (
	"encoding/json"
	"fmt"
	"time"
)

// goClients is the address from which the Go clients call, so that the firewall can cut them off alone.
var goClients = &host{machine: 99}

// splicedFaults each outlast the window of IDs, so they are for a fleet that has the shortest.
var splicedFaults = []fault{
	{"freeze a splice's follower until IDs are forgotten", nothing, freezeSplice(false)},
	{"freeze a splice's leader until IDs are forgotten", nothing, freezeSplice(true)},
	{"freeze all five for longer than the window of IDs", nothing, freezeWithRepeat},
	{"cut off a leader, with an attempt on its way, until IDs are forgotten", nothing, cutOffLeaderWithAttempt},
	{"cut off a Go client that repeats a write at the end of the window", nothing, cutOffRepeat},
}

func hideFromGoClients(p *process) (heal func()) {
	there, here := []*host{p.host}, []*host{goClients}
	out, in := block("dropped", here, there), block("dropped", there, here)
	return func() { out(); in() }
}

// A detourLog reads the Go client's log, to learn through which follower its calls go.
type detourLog struct{ *fleet }

func (d detourLog) Write(line []byte) (int, error) {
	var entry struct{ Follower string }
	if json.Unmarshal(line, &entry) == nil && entry.Follower != "" {
		d.relay.Store(d.resolve(entry.Follower))
		d.add(d.Counts, "Go client: detours", 1)
	}
	return len(line), nil
}

// forceDetours lasts long enough for one splice to follow another.
func forceDetours(g *group, v []*process) {
	defer hideFromGoClients(leaderFirst(v)[0])()
	g.wait(time.Second, 7*time.Second)
	thaw := frozen(g, g.few(v[1:]))
	g.wait(0, 2*time.Second)
	thaw()
	g.restart(g.few(g.shuffled()))
}

// freezeSplice leaves writes in a frozen process, where no reset reaches them. Their clients repeat them by
// another way, and the process wakes when their IDs have been forgotten.
func freezeSplice(atLeader bool) func(*group, []*process) {
	return func(g *group, v []*process) {
		leader, relay := leaderFirst(v)[0], v[1]
		g.relay.Store(nil)
		defer hideFromGoClients(leader)()
		g.wait(2*time.Second, 4*time.Second)
		for _, p := range v[1:] {
			if p.host == g.relay.Load() {
				relay = p
			}
		}
		// The second connection stands for a follower that keeps to no limit of its own.
		held := []*link{g.spliceAt(relay, "SPLICE", "SPLICED"), g.spliceAt(leader, "SPLICED")}
		sleeper := map[bool]*process{false: relay, true: leader}[atLeader]
		thaw := frozen(g, []*process{sleeper})
		time.Sleep(100 * time.Millisecond)
		defer hideFromGoClients(relay)()

		l, id, key := g.newLink(), newID(), fmt.Sprint(g.hashTag(), "spliced", serials.Add(1))
		held[0].post("ONCE " + id + " INCR " + key)
		l.call("ONCE", id, "INCR", key)
		time.Sleep(longestMemory)
		held[1].post("ONCE " + id + " INCR " + key)
		thaw()
		time.Sleep(2 * time.Second)
		if got := l.call("GET", key); held[0].conn != nil && held[1].conn != nil {
			g.judge(spliced, got.text() == "1", "at %v, one increment had made %s %v", now(), key, got.value)
		}
	}
}

// freezeWithRepeat leaves a repeat, sent in good time, with a leader that may still lead when it wakes.
// The Go clients only read meanwhile: they would rightly give up on a write, and the record needs every outcome.
func freezeWithRepeat(g *group, v []*process) {
	g.readOnly.Add(1)
	defer g.readOnly.Add(-1)
	time.Sleep(2 * time.Second)
	l, id, key := g.newLink(), newID(), fmt.Sprint(g.hashTag(), "frozen", serials.Add(1))
	l.call("ONCE", id, "INCR", key)
	thaw := frozen(g, v)
	time.Sleep(100 * time.Millisecond)
	l.post("ONCE " + id + " INCR " + key)
	time.Sleep(longestMemory)
	thaw()
	time.Sleep(2 * time.Second)
	got := g.newLink().call("GET", key)
	g.judge(once, got.text() == "1", "at %v, one increment had made %s %v", now(), key, got.value)
	l.close()
}

// spliceAt returns a link that has sent these forms of CLIENT. It is closed if one was refused.
func (g *group) spliceAt(p *process, forms ...string) *link {
	l := &link{group: g, to: p.host, pinned: true}
	for _, form := range forms {
		if l.exchange([]string{"CLIENT", form})[0].word() != "" {
			l.close()
			break
		}
	}
	return l
}

// post sends a command, and does not wait for a reply.
func (l *link) post(command string) {
	if l.conn != nil {
		_ = l.conn.SetDeadline(time.Time{})
		fmt.Fprint(l.conn, command, "\r\n")
	}
}
