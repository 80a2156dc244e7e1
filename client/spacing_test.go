package client

import (
	"testing"
	"time"
)

func TestOnlyABusyConnectionToASlowLeaderHoldsItsCalls(t *testing.T) {
	const ms, now = time.Millisecond, time.Hour
	for name, c := range map[string]struct {
		answerTime, sinceBeforeLast time.Duration
		queued, inFlight            int
		hurried                     bool
		want                        time.Duration
	}{
		"a busy connection":           {8 * ms, ms, 1, 5, false, 2 * ms},
		"a call in a hurry":           {8 * ms, 0, 1, 5, true, ms},
		"a leader that is far behind": {time.Second, ms, 1, 5, false, longestGap},
		"a lone call":                 {8 * ms, ms, 1, 0, false, 0},
		"the second call of a pair":   {8 * ms, 10 * ms, 1, 1, false, 0},
		"a full batch":                {8 * ms, ms, fullBatch, 5, false, 0},
		"a quick leader":              {2 * ms, ms, 1, 5, false, 0},
	} {
		s := &spacing{answerTime: c.answerTime, last: now, beforeLast: now - c.sinceBeforeLast, hurried: c.hurried}
		if got := max(s.due(c.queued, c.inFlight)-now, 0); got != c.want {
			t.Errorf("%s: it waits for %v after a send, want %v", name, got, c.want)
		}
	}
}
