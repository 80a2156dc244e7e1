package client

import (
	"testing"
	"time"
)

// roundTrip sends all that it may, and has that answered after a time. It returns how many of the calls were old, and how many new.
func (c *throttled) roundTrip(takes time.Duration) (old, fresh int) {
	c.fill()
	for call := range c.inFlight.all() {
		call.sentAt = c.now
	}
	old, fresh = c.backlog.inFlight, c.inFlight.len-c.backlog.inFlight
	c.now += takes
	c.reply(c.inFlight.len, nil)
	return old, fresh
}

func TestCallsThatHavePiledUpTakeOnlyALeadersSpareTime(t *testing.T) {
	const ms = time.Millisecond
	c := newThrottled()
	c.offer(t.Context(), 3000)
	c.now += time.Second
	for i, round := range []struct {
		fresh, old int
		takes      time.Duration
	}{
		{10, 32, 5 * ms}, {10, 64, 5 * ms}, {10, 128, 6 * ms}, {10, 256, 20 * ms}, {10, 128, 20 * ms},
		{400, 201, 5 * ms}, // a third
		{0, 265, 5 * ms},
	} {
		c.offer(t.Context(), round.fresh)
		if old, fresh := c.roundTrip(round.takes); old != round.old || fresh != round.fresh {
			t.Fatalf("round %d had %d old calls and %d new, want %+v", i, old, fresh, round)
		}
	}
}

func TestADiskThatIsAlwaysSlowDoesNotKeepTheBacklogsWindowSmall(t *testing.T) {
	c := newThrottled()
	c.offer(t.Context(), 3000)
	c.now += time.Second
	c.roundTrip(time.Millisecond) // which had only reads
	for rounds := 1; c.group.throttles.waiting() > 0; rounds++ {
		if rounds > 10 {
			t.Fatalf("%d calls still wait", c.group.throttles.waiting())
		}
		c.roundTrip(200 * time.Millisecond)
	}
}

func TestNewCallsPassThoseThatAnOverloadHasHeldBack(t *testing.T) {
	c := newThrottled()
	c.group.throttles[PriorityExisting].window = 90
	c.offer(t.Context(), 3000)
	c.roundTrip(2 * oldAfter)
	c.offer(t.Context(), 1000)
	if old, fresh := c.roundTrip(time.Millisecond); old != 34 || fresh != 67 {
		t.Errorf("it sent %d old calls and %d new", old, fresh)
	}
}

func TestAStandingQueueDoesNotShutOutEmergencyCalls(t *testing.T) {
	c := newThrottled()
	client := c.group.client
	client.admission.bound.Store(client.admission.lowerBound())
	admitted := func(p Priority) bool {
		return client.begin(WithPriority(t.Context(), p), &course{call: newCall([]any{"GET", "k"})}, harmless)
	}
	for admitted(PriorityExisting) {
	}
	if !admitted(PriorityEmergency) {
		t.Errorf("it was refused behind %d calls", client.Stats().Calls)
	}
}
