package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/client/internal/coalesce"
)

const shed = errorReply("TRYAGAIN overloaded: back off")

// A throttled is a connection whose voter and clock are played by the test.
type throttled struct {
	*conn
	now time.Duration
}

func newThrottled() *throttled {
	c := newClient(Options{})
	c.poller = new(coalesce.Poller)
	g := newGroup(c, 0, []string{"leader"})
	for i := range c.fleet.owners {
		c.fleet.owners[i].Store(g)
	}
	return &throttled{conn: g.newConn("leader")}
}

// offer queues so many reads, and returns the last.
func (c *throttled) offer(ctx context.Context, calls int) (r *course) {
	for range calls {
		r = &course{call: newCall([]any{"GET", "k"})}
		c.group.client.begin(ctx, r, harmless)
		r.call.began = c.now
		r.call.expires = c.now + patience
		_ = c.group.enqueue(ctx, r.call)
	}
	return r
}

// fill sends all that it may, and returns how many are then in flight.
func (c *throttled) fill() int {
	for call := c.nextCall(c.now); call != nil; call = c.nextCall(c.now) {
		call.sentAt = c.now
		c.inFlight.push(call)
		c.countSent(call)
	}
	return c.inFlight.len
}

func (c *throttled) reply(calls int, err error) {
	for range calls {
		c.countReply(c.inFlight.pop(), judge(true, err), err, c.now)
	}
}

func TestAWindowIsAtMostHalvedInARoundTripAndIsThenLifted(t *testing.T) {
	c := newThrottled()
	expect := func(when string, want int) {
		t.Helper()
		if n := c.fill(); n != want {
			t.Fatalf("%s, %d were in flight, want %d", when, n, want)
		}
	}
	c.offer(t.Context(), 1000)
	expect("before any refusal", 1000)
	c.offer(t.Context(), 1300)
	for _, want := range []int{500, 250, 125, 62} {
		c.reply(80, nil)
		c.reply(c.inFlight.len, shed)
		expect("after the end of a burst was refused", want)
	}
	c.reply(62, nil)
	expect("after as many answers", 70)
	c.reply(3, shed)
	expect("after three refusals", 67)
	c.now += 2 * liftAfter
	for call := c.group.throttles[PriorityExisting].held.first; call != nil; call = call.next {
		call.began = c.now // an old one would also wait for the window in backlog.go
	}
	c.reply(67, nil)
	expect("long after the last refusal", 134)
	c.reply(134, nil)
	c.reply(c.fill(), nil)
	c.offer(t.Context(), 1000)
	expect("once no call waited", 1000)
}

func TestAPriorityThatIsAlwaysRefusedGoesOnProbingSlowly(t *testing.T) {
	c, attempts := newThrottled(), 0
	for ; c.now < 15*time.Second; c.now += watchEvery {
		c.offer(t.Context(), 1)
		attempts += c.fill()
		c.reply(c.inFlight.len, shed)
	}
	if attempts < 60 || attempts > 210 {
		t.Errorf("%d attempts in 15 s", attempts)
	}
}

func TestACallThatIsHeldBackIsNotAppliedUnlessAnEarlierAttemptMayHaveBeen(t *testing.T) {
	c, ctx := newThrottled(), WithPriority(t.Context(), PriorityNew)
	g, client := c.group, c.group.client
	g.throttles[PriorityNew] = throttle{window: leastWindow, pausedUntil: time.Hour}
	doubtful, plain, pipeline := c.offer(ctx, 1), c.offer(ctx, 1), Bytes(client).Pipeline()
	doubtful.call.effect, doubtful.maybeApplied, doubtful.call.aging.inDoubt = lasting, true, true
	c.offer(WithPriority(ctx, PriorityEmergency), 1)
	if c.fill() != 1 || c.classes[PriorityEmergency] != 1 {
		t.Fatalf("of new sessions and an emergency call, %v were sent", c.classes)
	}
	g.throttles.expire(plain.call.began + patience/holdShare)
	if plain.call.err != errHeldBack || doubtful.call.err != nil {
		t.Fatalf("after half of their time, a call got %v, and a write in doubt %v", plain.call.err, doubtful.call.err)
	}

	ending, end := context.WithCancel(ctx)
	defer end()
	errs := make(chan error, 4)
	go func() { _, err := Bytes(client).Create(ending, "k", "owner", nil); errs <- err }()
	go func() {
		for _, found := range Bytes(client).GetMany(ending, "a", "b") {
			errs <- found.Err
		}
	}()
	pipeline.Get(ending, 0, "k")
	for held := 0; held < 1+cap(errs); time.Sleep(time.Millisecond) {
		g.mu.Lock()
		held = g.throttles.held()
		g.mu.Unlock()
	}
	end()
	<-pipeline.Ready()
	for outcome := range pipeline.Outcomes() {
		errs <- outcome.Err
	}
	for range cap(errs) {
		if err := <-errs; !errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnknown) {
			t.Errorf("a call got %v", err)
		}
	}
	if stats := client.Stats(); stats.Overloads != 4 || stats.Calls != 3 || g.queue.len != 0 || g.throttles.held() != 1 {
		t.Errorf("%d calls are queued, %d are held, and the counters are %+v", g.queue.len, g.throttles.held(), stats)
	}

	g.throttles.expire(doubtful.call.expires)
	client.settle(ctx, doubtful, nil, false, doubtful.call.err, false)
	if !errors.Is(doubtful.err, ErrUnknown) {
		t.Errorf("a write in doubt got %v", doubtful.err)
	}
}

func TestACallThatIsHeldBackFollowsItsHashSlotAndEndsWithItsClient(t *testing.T) {
	c := newThrottled()
	g := c.group
	g.throttles[PriorityExisting] = throttle{window: leastWindow, pausedUntil: time.Hour}
	moved := c.offer(t.Context(), 1).call
	c.fill()
	owner := &g.client.fleet.owners[moved.hashSlot]
	owner.Store(newGroup(g.client, 1, []string{"another"}))
	g.adopt("", nil, nil)
	owner.Store(g)
	last := c.offer(t.Context(), 1).call
	c.fill()
	g.close()
	if moved.err != errRerouted || last.err != ErrClosed || c.inFlight.len != 0 {
		t.Errorf("the attempts ended with %v and %v", moved.err, last.err)
	}
}

func TestAnEmergencyCallPassesALongQueue(t *testing.T) {
	c := newThrottled()
	c.offer(t.Context(), maxInFlight)
	emergency := c.offer(WithPriority(t.Context(), PriorityEmergency), 1)
	if sent := c.fill(); sent != maxInFlight+1 || c.inFlight.first() != emergency.call {
		t.Errorf("%d were sent, and the first had the priority %v", sent, c.inFlight.first().terms.class)
	}
}

func TestAVoterIsToldTermsOnlyWhenTheyChange(t *testing.T) {
	d := deadline{known: true, voterTime: time.Minute, told: told{understood: true}}
	for _, c := range []struct {
		terms terms
		want  string
	}{
		{terms{}, ""},
		{terms{until: 1600 * time.Millisecond}, "auto $5 61653"},
		{terms{until: 1610 * time.Millisecond}, ""},
		{terms{until: 320 * time.Millisecond}, "auto $5 60332"},
		{terms{until: 320 * time.Millisecond, claimed: PriorityEmergency}, "emergency $5 60332"},
		{terms{}, "auto $1 0"},
	} {
		got := strings.Join(strings.Fields(string(d.tellTerms(nil, c.terms, 0, false))), " ")
		if !strings.HasSuffix(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("before %+v came %q, want %q", c.terms, got, c.want)
		}
	}
	if old := (deadline{known: true}); old.tellTerms(nil, terms{claimed: PriorityNew}, 0, true) != nil {
		t.Error("an older voter was sent a command that it would answer with an error")
	}
}
