package client

import (
	"context"
	"testing"
	"time"
)

// A question for the map is no call of the application's, and counts only once it has been abandoned in flight.
// If that did not wake the watchdog, no later call would, since none would be the only one.
func TestAnAbandonedQuestionWakesTheWatchdog(t *testing.T) {
	c := newClient(Options{})
	defer c.cancel()
	g := newGroup(c, 0, []string{"127.0.0.1:1"})
	g.conn = &conn{group: g, patience: patience}
	question := &call{effect: judging, hashSlot: anyHashSlot, began: clock(), expires: clock() + time.Hour, done: make(chan struct{}, 1)}
	g.conn.inFlight.push(question)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, _, _ = g.await(ctx, question)
	if calls := c.admission.calls.Load(); calls != 1 || len(c.admission.busy) == 0 {
		t.Errorf("%d calls are in progress, and the watchdog has been woken %d times", calls, len(c.admission.busy))
	}
}
