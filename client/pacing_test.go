package client

import (
	"testing"
	"time"
)

func TestLateTimersDoNotLengthenTheIntervalBetweenBatches(t *testing.T) {
	const ms = time.Millisecond
	p := pacing{interval: 5 * ms}
	for _, c := range []struct{ sent, next time.Duration }{
		{100 * ms, 105 * ms}, {106 * ms, 110 * ms}, {111 * ms, 115 * ms},
		{140 * ms, 145 * ms}, // after a stall it does not hurry to catch up
	} {
		if p.sent(c.sent); p.pacer.Next(1) != c.next {
			t.Errorf("after a batch at %v the next is due at %v, want %v", c.sent, p.pacer.Next(1), c.next)
		}
	}
}

func TestAnEarlyCallLeavesAloneAndTheOthersKeepTheirPace(t *testing.T) {
	g := newGroup(&Client{}, 0, []string{"voter"})
	c := &conn{group: g, patience: time.Hour, pacing: pacing{interval: time.Hour, early: true}}
	g.conn = c
	c.pacing.sent(clock())
	due := c.pacing.pacer.Next(1)
	waiting, early := newCall([]any{"SESSION.GET", "key"}), newCall([]any{"ALIAS.GET", "alias"})
	waiting.expires, early.expires, early.early = time.Hour, time.Hour, true
	g.queue.push(waiting)
	g.queue.push(early)

	batch, _, more := c.nextBatch(nil, c.awaitBatch(time.NewTimer(0)))
	if string(batch) != string(early.appendTo(nil)) || g.queue.first != waiting || !more || c.pacing.pacer.Next(1) != due {
		t.Errorf("it sent %q and left %d calls; more is %v", batch, g.queue.len, more)
	}
}
