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

func TestOnlyAPipelineThatKeepsComingBackIsWaitedFor(t *testing.T) {
	var r rhythm
	now := time.Hour
	after := func(gap time.Duration, flushes int) (grace time.Duration) {
		for range flushes {
			now += gap
			grace = r.grace(now)
		}
		return grace
	}
	if grace := after(time.Millisecond, 20); grace < 2*time.Millisecond || grace > longestGrace {
		t.Errorf("one that comes each millisecond has %v", grace)
	}
	if grace := after(10*time.Millisecond, 3); grace != 0 {
		t.Errorf("one that waits for its replies has %v", grace)
	}
}

func TestTheWatchdogSendsOnlyWhatAPipelineHasForgotten(t *testing.T) {
	c := newThrottled()
	g := c.group
	g.conn, g.flusher = c.conn, new(unsent)
	c.offer(t.Context(), 1)
	young, old := g.isForgotten(time.Millisecond), g.isForgotten(watchEvery)
	c.spacing.alarmAt = time.Hour
	if held := g.isForgotten(watchEvery); young || !old || held {
		t.Errorf("it sends a new call: %t; an old one: %t; one that has an alarm: %t", young, old, held)
	}
}
