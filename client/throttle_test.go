package client

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

const shed = errorReply("TRYAGAIN overloaded: back off")

// fill returns how many more attempts a throttle lets in.
func (t *throttle) fill() (n int) {
	for n < 1000 && t.tryEnter() {
		n++
	}
	return n
}

func (t *throttle) leaveAll(n int, err error) {
	for range n {
		t.leave(true, err)
		t.refusedAt = clock() + time.Hour // however slow this machine is
	}
}

func TestAWindowClosesToWhatTheGroupTakesAndIsThenLifted(t *testing.T) {
	var th throttle
	if n := th.fill(); n != 1000 {
		t.Fatalf("before any refusal, %d were let in", n)
	}
	th.leaveAll(920, shed)
	th.leaveAll(80, nil)
	if n := th.fill(); n != 90 {
		t.Errorf("after 80 answers, %d were let in", n)
	}
	th.refusedAt = clock() - 2*liftAfter
	th.leave(true, nil)
	if n := th.fill(); n != 1000 {
		t.Errorf("long after the last refusal, %d were let in", n)
	}
}

func TestAPriorityThatIsAlwaysRefusedGoesOnProbingSlowly(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var th throttle
		attempts := 0
		for began := time.Now(); time.Since(began) < 15*time.Second; attempts++ {
			if !th.enter(t.Context(), t.Context(), time.Second) {
				t.Fatal("a call never got its turn")
			}
			th.leave(true, shed)
		}
		if attempts < 60 || attempts > 210 {
			t.Errorf("%d attempts in 15 s", attempts)
		}
	})
}

func TestACallThatIsHeldBackIsNotAppliedUnlessAnEarlierAttemptMayHaveBeen(t *testing.T) {
	c := newClient(Options{})
	g := newGroup(c, 0, []string{"leader"})
	for i := range c.fleet.owners {
		c.fleet.owners[i].Store(g)
	}
	closed := &g.share.throttles[PriorityNew]
	closed.on.Store(true)
	closed.pausing, closed.refusedAt = true, clock()+time.Hour

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	_, alone := Bytes(c).Create(ctx, "k", "owner", nil)
	together := Bytes(c).GetMany(WithPriority(ctx, PriorityNew), "a", "b")
	for _, err := range []error{alone, together[0].Err, together[1].Err} {
		if !errors.Is(err, ErrOverloaded) || errors.Is(err, ErrUnknown) {
			t.Errorf("a call got %v", err)
		}
	}
	if stats := c.Stats(); stats.Overloads != 3 || stats.Calls != 0 || g.queue.len != 0 {
		t.Errorf("%d calls are queued, and the counters are %+v", g.queue.len, stats)
	}

	r := course{call: newCall([]any{"SESSION.CREATE", "k"}), maybeApplied: true}
	c.begin(WithPriority(ctx, PriorityEmergency), &r, lasting)
	if !c.awaitTurn(ctx, &r) {
		t.Error("an emergency call was held back with the new sessions")
	}
	c.settle(ctx, &r, nil, false, errHeldBack, false)
	if !errors.Is(r.err, ErrUnknown) {
		t.Errorf("a write in doubt got %v", r.err)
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
