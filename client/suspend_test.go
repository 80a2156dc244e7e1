package client

import (
	"bytes"
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"
	"unique"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/lab/openbug"
)

// connectAt gives a group a new connection, to a voter whose log time is as given.
func connectAt(g *group, logTime time.Duration) {
	g.conn = &conn{group: g, patience: patience}
	_ = g.conn.deadline.learn([]byte(":5000\r\n"), nil)
	_ = g.conn.deadline.learnLogTime(fmt.Appendf(nil, ":%d\r\n", logTime.Milliseconds()), nil)
}

func isSent(g *group, c *call) bool {
	g.queue.push(c)
	batch, _ := g.conn.nextBatch(nil, 0)
	if len(batch) > 0 {
		g.conn.inFlight.pop()
	}
	return len(batch) > 0
}

// The monotonic clock counts none of the time between a write's first attempt and its repeat.
func TestAWriteIsNotRepeatedAfterASuspend(t *testing.T) {
	const away = 10 * time.Minute
	for name, c := range map[string]struct {
		between  func(*group, *call)
		failure  error
		repeated bool
	}{
		"no suspend":                 {func(g *group, _ *call) { connectAt(g, time.Hour+10*time.Second) }, errStalled, true},
		"the wall clock ran":         {func(_ *group, c *call) { c.aging.wallBegan -= int64(away) }, errStalled, false},
		"only log time ran":          {func(g *group, _ *call) { connectAt(g, time.Hour+away) }, errStalled, false},
		"the first voter had lagged": {func(g *group, _ *call) { connectAt(g, time.Hour+away) }, errorReply("CLUSTERDOWN"), true},
		"the connection survived": {func(g *group, _ *call) {
			_ = g.conn.deadline.learn(fmt.Appendf(nil, ":%d\r\n", away.Milliseconds()), nil)
		}, errorReply("UNKNOWN"), false},
	} {
		client := newClient(Options{})
		g := newGroup(client, 0, []string{"127.0.0.1:1"})
		r := course{call: newCall([]any{"SESSION.DELETE", "key"})}
		client.fleet.owners[r.call.hashSlot].Store(g)
		client.begin(context.Background(), &r, lasting)
		connectAt(g, time.Hour)
		if !isSent(g, r.call) || client.settle(t.Context(), &r, nil, true, c.failure, false) {
			t.Fatalf("%s: the first attempt was not sent, or is not to be repeated", name)
		}
		c.between(g, r.call)
		if repeated := isSent(g, r.call); repeated != c.repeated {
			t.Errorf("%s: repeated is %v", name, repeated)
		}
		client.cancel()
	}
}

// The client knows nothing of the new owner's log time from before the pause.
func TestAWriteThatMovesDuringAPauseIsAgedByItsFormerGroup(t *testing.T) {
	for away, want := range map[time.Duration]bool{0: true, 10 * time.Minute: false} {
		client := newClient(Options{})
		client.poller = new(coalesce.Poller)
		former, next := newGroup(client, 0, []string{"127.0.0.1:1"}), newGroup(client, 1, []string{"127.0.0.1:2"})
		r := course{call: newCall([]any{"SESSION.DELETE", "key"})}
		client.fleet.owners[r.call.hashSlot].Store(former)
		client.begin(t.Context(), &r, lasting)
		connectAt(former, time.Hour)
		isSent(former, r.call)
		client.settle(t.Context(), &r, nil, true, errStalled, false)
		connectAt(next, time.Minute)
		if isSent(next, r.call) {
			t.Fatal("the new owner is sent a write of unknown age")
		}
		<-r.call.done
		asked := make(chan error)
		go func() { asked <- next.askAboutIDs(t.Context(), r.call) }()
		for batch := []byte(nil); len(batch) == 0; runtime.Gosched() {
			batch, _ = former.conn.nextBatch(nil, 0)
		}
		former.mu.Lock()
		former.conn.inFlight.pop().finish(fmt.Appendf(nil, ":%d\r\n", (time.Hour+away).Milliseconds()), nil)
		former.mu.Unlock()
		if err := <-asked; err != nil || isSent(next, r.call) != want {
			t.Errorf("after a pause of %v, repeated is %v (%v)", away, !want, err)
		}
		client.cancel()
	}
}

// A voter that has been cut off since the write's first attempt tells the log time of that attempt, however long the pause was.
func TestOpenBugAMovedWriteBelievesAVoterThatHasServedNothing(t *testing.T) {
	client := newClient(Options{})
	defer client.cancel()
	client.poller = new(coalesce.Poller)
	former, next := newGroup(client, 0, []string{"127.0.0.1:1"}), newGroup(client, 1, []string{"127.0.0.1:2"})
	connectAt(former, time.Hour)
	moved := &call{effect: lasting, began: clock(), expires: clock() + patience}
	moved.aging = aging{inDoubt: true, group: former, logLead: logLead{true, time.Hour - clock()}}
	asked := make(chan error, 1)
	go func() { asked <- next.takeOverAging(t.Context(), moved) }()
	for ; len(asked) == 0; runtime.Gosched() { // it gives up by itself if this test stalls
		if batch, _ := former.conn.nextBatch(nil, 0); len(batch) > 0 {
			former.mu.Lock()
			former.conn.inFlight.pop().finish(fmt.Appendf(nil, ":%d\r\n", time.Hour.Milliseconds()), nil)
			former.mu.Unlock()
		}
	}
	openbug.MayShow(t, <-asked == nil, "the write may be repeated on that voter's word alone")
}

func TestAMovedWriteDoesNotWaitForEverForItsFormerGroup(t *testing.T) {
	client := newClient(Options{})
	defer client.cancel()
	client.poller = new(coalesce.Poller)
	former, next := newGroup(client, 0, []string{"127.0.0.1:1"}), newGroup(client, 1, []string{"127.0.0.1:2"})
	moved := &call{effect: lasting, aging: aging{inDoubt: true, group: former, logLead: logLead{known: true}}}
	if err := next.takeOverAging(t.Context(), moved); err != errIDMayBeLost {
		t.Errorf("it ends with %v", err)
	}
}

// A voter that is starting may give a map from before a move, while its own group can tell no log time.
func TestAStaleMapDoesNotEndAWriteWhoseGroupIsRestarting(t *testing.T) {
	client := newClient(Options{})
	defer client.cancel()
	client.poller = new(coalesce.Poller)
	owner, other := newGroup(client, 1, []string{"127.0.0.1:1"}), newGroup(client, 0, []string{"127.0.0.1:2"})
	r := course{call: newCall([]any{"SESSION.DELETE", "key"})}
	client.fleet.owners[r.call.hashSlot].Store(owner)
	client.begin(t.Context(), &r, lasting)
	connectAt(owner, time.Hour)
	isSent(owner, r.call)
	client.settle(t.Context(), &r, nil, true, errStalled, false)
	r.call.doubtedIn = unique.Make("1:1-1-0")
	client.fleet.owners[r.call.hashSlot].Store(other)
	connectAt(other, time.Minute)
	other.conn.continuity = unique.Make("0:1-1-0")
	if isSent(other, r.call) {
		t.Fatal("another group is sent a write in doubt")
	}
	<-r.call.done
	const moved = errorReply("MOVED 12539 127.0.0.1:1")
	asked := make(chan error, 1)
	go func() { asked <- other.askAboutIDs(t.Context(), r.call) }()
	for ; len(asked) == 0; runtime.Gosched() {
		if batch, _ := other.conn.nextBatch(nil, 0); len(batch) > 0 {
			other.mu.Lock()
			other.conn.inFlight.pop().finish(nil, moved)
			other.mu.Unlock()
		}
	}
	if err := <-asked; err != moved {
		t.Errorf("in place of a redirection it gets %v", err)
	}
}

// sendTo sends a write, and answers the questions that precede it as a voter would whose clock has stood still.
func sendTo(g *group, r *course, logTime time.Duration) {
	r.call = newCall([]any{"SESSION.DELETE", "key"})
	g.client.fleet.owners[r.call.hashSlot].Store(g)
	g.client.begin(context.Background(), r, lasting)
	g.queue.push(r.call)
	batch, _ := g.conn.nextBatch(nil, 0)
	if bytes.Contains(batch, []byte("DEADLINE")) {
		g.conn.match([]arrival{{reply: []byte(":5000\r\n")}}, clock())
	}
	if bytes.Contains(batch, []byte("LOGTIME")) {
		g.conn.match([]arrival{{reply: fmt.Appendf(nil, ":%d\r\n", logTime.Milliseconds())}}, clock())
	}
}

// On one connection, log time moves against the voter's clock. Then a write is left in doubt, and the client connects again.
func TestAWriteIsAgedFromTheLogTimeAtWhichItWasSent(t *testing.T) {
	const shift = 10 * time.Minute
	for name, c := range map[string]struct {
		atFirst, atRepeat time.Duration
		repeated          bool
	}{
		"the voter caught up":                             {time.Hour - shift, time.Hour, true},
		"the group stalled, and the client is now paused": {time.Hour + shift, time.Hour + shift, false},
	} {
		client := newClient(Options{})
		g := newGroup(client, 0, []string{"127.0.0.1:1"})
		connectAt(g, c.atFirst)
		var earlier, served, doubted course
		sendTo(g, &earlier, c.atFirst)
		g.conn.match([]arrival{{reply: []byte("+OK\r\n")}}, clock())

		g.conn.deadline.askedAt -= 2 * logTimeFreshness
		sendTo(g, &served, time.Hour)
		sendTo(g, &doubted, time.Hour)
		g.conn.match([]arrival{{reply: []byte("+OK\r\n")}}, clock())
		g.conn.inFlight.pop()
		if client.settle(t.Context(), &doubted, nil, true, errStalled, false) {
			t.Fatalf("%s: the write is not to be repeated", name)
		}
		connectAt(g, c.atRepeat)
		if repeated := isSent(g, doubted.call); repeated != c.repeated {
			t.Errorf("%s: repeated is %v", name, repeated)
		}
		client.cancel()
	}
}
