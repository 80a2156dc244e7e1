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
