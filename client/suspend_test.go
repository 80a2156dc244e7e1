package client

import (
	"fmt"
	"testing"
	"time"
)

// connectAt gives a group a new connection, to a voter whose log time is as given.
func connectAt(g *group, logTime time.Duration) {
	g.conn = &conn{group: g, patience: patience}
	_ = g.conn.deadline.learn([]byte(":5000\r\n"), nil)
	_ = g.conn.deadline.learnLogTime(fmt.Appendf(nil, ":%d\r\n", logTime.Milliseconds()), nil)
}

func isSent(g *group, c *call) bool {
	g.queue.push(c)
	batch, _, _ := g.conn.nextBatch(nil)
	if len(batch) > 0 {
		g.conn.inFlight.remove(c)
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
		client.begin(&r, lasting)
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
