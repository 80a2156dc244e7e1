package client

import (
	"testing"
	"time"
)

// roundTrip sends all that it may, and has that answered after a time. It returns how many of the calls were old, and how many new.
func (c *throttled) roundTrip(takes time.Duration) (old, fresh int) {
	c.fill()
	old, fresh = c.backlog.inFlight, c.inFlight.len-c.backlog.inFlight
	c.now += takes
	c.backlog.noteAnswer(takes, c.group.throttles.waiting() > 0)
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
		{10, 32, 5 * ms}, {10, 64, 5 * ms}, {10, 128, 6 * ms}, {10, 256, 20 * ms}, {10, 6, 20 * ms},
		{400, 201, 5 * ms}, // a third
		{0, 203, 5 * ms},
	} {
		c.offer(t.Context(), round.fresh)
		if old, fresh := c.roundTrip(round.takes); old != round.old || fresh != round.fresh {
			t.Fatalf("round %d had %d old calls and %d new, want %+v", i, old, fresh, round)
		}
	}
}

// The leader is kept slow by other clients' backlogs, which must all shrink before any answer is quick.
func TestTheDelayOfAnOverloadDoesNotBecomeUsual(t *testing.T) {
	c := newThrottled()
	c.offer(t.Context(), 10)
	c.roundTrip(5 * time.Millisecond)
	c.offer(t.Context(), 3000)
	c.now += 2 * oldAfter
	window, old := &c.group.throttles[PriorityExisting], 0
	for range 30 {
		window.window, window.refusedAt = 1000, c.now
		c.offer(t.Context(), 2)
		old, _ = c.roundTrip(25 * time.Millisecond)
	}
	if old != leastBacklogWindow {
		t.Errorf("in the end %d old calls were sent at once", old)
	}
}

func TestABulkJobByItselfGivesWayToNobody(t *testing.T) {
	c := newThrottled()
	c.offer(t.Context(), 1)
	c.roundTrip(time.Millisecond)
	c.offer(t.Context(), 3000)
	c.now += time.Second
	for want := firstBacklogWindow; want < 1000; want *= 2 {
		if old, _ := c.roundTrip(time.Duration(want) * time.Millisecond); old != want {
			t.Fatalf("it sent %d calls, want %d", old, want)
		}
	}
}

func TestTheWatchdogDoesNotWalkALongQueueInEachRound(t *testing.T) {
	const rounds, each = 200, 100
	c, seen := newThrottled(), 0
	throttles := &c.group.throttles
	throttles[PriorityExisting] = throttle{window: leastWindow, pausedUntil: time.Hour}
	var last *course
	for range rounds {
		c.now += watchEvery
		throttles[PriorityExisting].refusedAt = c.now
		last = c.offer(t.Context(), each)
		last.call.expires = c.now + time.Second // it is due long before those ahead of it
		c.fill()
		seen += throttles.expire(c.now)
	}
	if seen > 10*rounds*each {
		t.Errorf("it looked at %d calls, of %d", seen, rounds*each)
	}
	throttles.expire(last.call.heldUntil() + searchEvery)
	if left := throttles.held(); last.call.err != errHeldBack || left != rounds*(each-1) {
		t.Errorf("a call that was due got %v, and %d are left", last.call.err, left)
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

func TestALeaderThatHasBecomeSlowerStillTakesABacklogBesideNewCalls(t *testing.T) {
	c := newThrottled()
	c.offer(t.Context(), 1)
	c.roundTrip(time.Millisecond)
	c.offer(t.Context(), 3000)
	c.now += time.Second
	for began := c.now; c.group.throttles.waiting() > 0; c.roundTrip(30 * time.Millisecond) {
		if c.now-began > time.Second {
			t.Fatalf("%d calls still wait", c.group.throttles.waiting())
		}
		c.offer(t.Context(), 1)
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

func TestOrdinaryCallsThatFillTheBoundLeaveRoomForEmergencyCalls(t *testing.T) {
	client := newThrottled().group.client
	fill := func(p Priority) (calls int) {
		for client.begin(WithPriority(t.Context(), p), &course{call: newCall([]any{"GET", "k"})}, harmless) {
			calls++
		}
		return calls
	}
	// They too leave a third for the other groups.
	most := client.options.MaxCalls
	if ordinary, urgent := fill(PriorityExisting), fill(PriorityEmergency); ordinary != most/2 || urgent < most/7 || ordinary+urgent > most*2/3+1 {
		t.Errorf("of %d, one group has %d ordinary calls and %d emergency calls", most, ordinary, urgent)
	}
}
