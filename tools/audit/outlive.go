package main

import (
	"fmt"
	"time"
)

// These faults hold an attempt back until its ID may have been forgotten. A voter may keep a reply for up
// to twice the window that it promises, so they last longer than that.

const longestMemory = 2*shortWindow + 8*time.Second

// hide cuts some voters off from every client and from the operator.
func hide(ps []*process) (heal func()) {
	var pairs []string
	for _, h := range hostsOf(ps) {
		for _, client := range []string{h.router(), goClients.ip()} {
			pairs = append(pairs, h.ip()+" . "+client, client+" . "+h.ip())
		}
	}
	return blockPairs("dropped", pairs)
}

// cutOffLeaderWithAttempt leaves a plain client's first attempt in its own kernel, which goes on sending it to
// a leader that is cut off. The client repeats it at the next leader, and the first then returns and leads again.
func cutOffLeaderWithAttempt(g *group, v []*process) {
	const retransmitted = 110 * time.Second // Linux doubles its wait from 0.2 s, and so sends again after 51 s and 102 s
	leader, key := leaderFirst(v)[:1], fmt.Sprint(g.hashTag(), "outlived", serials.Add(1))
	first := &link{group: g, to: leader[0].host, pinned: true}
	defer first.close()
	first.exchange([]string{"GET", key})
	healPeers, healClients := dropped(g, leader), hide(leader)
	sent, id := now(), newID()
	first.post("ONCE " + id + " INCR " + key)
	l := g.newLink()
	defer l.close()
	l.call("ONCE", id, "INCR", key)
	time.Sleep(longestMemory)
	healPeers()
	healClients()
	time.Sleep(sent + retransmitted - now())
	got := l.call("GET", key)
	g.judge(outlived, got.text() == "1", "at %v, one increment had made %s %v", now(), key, got.value)
}

// cutOffRepeat has a Go client repeat a write with its ID at the end of the window, while it is cut off. The other
// Go clients only read meanwhile: they would rightly give up on a write, and the record needs every outcome.
func cutOffRepeat(g *group, v []*process) {
	g.readOnly.Add(1)
	defer g.readOnly.Add(-1)
	time.Sleep(2 * time.Second)
	l, key := g.newLink(), fmt.Sprint(g.hashTag(), "repeated", serials.Add(1))
	defer l.close()
	update, done := g.repeatableUpdate(key, "older")
	defer done()

	there, here := hostsOf(v), []*host{goClients}
	healReplies := block("dropped", there, here)
	sent := now()
	update(time.Second)
	healRequests := block("dropped", here, there)
	found := l.call("SESSION.GET", key)
	l.call("SESSION.UPDATE", key, fmt.Sprint(found.at(3).number()), "newer", "ID", newID())

	time.Sleep(sent + shortWindow - 2*time.Second - now())
	repeated := make(chan struct{})
	go func() { update(patience); close(repeated) }()
	time.Sleep(12 * time.Second)
	healReplies()
	healRequests()
	<-repeated
	if got := l.call("SESSION.GET", key).at(0); found.at(0).text() == "older" { // or else the first attempt never arrived
		g.judge(outlived, got.text() == "newer", "at %v, a repeat had made %s %v again", now(), key, got.value)
	}
}
