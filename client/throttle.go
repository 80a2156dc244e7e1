package client

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A voter spends a good part of a call's cost on merely reading it. So in an overload the excess must stay in
// the clients, where it costs the group nothing, and a call that is given up is known not to have been applied.
//
// Each priority therefore has a window of attempts for each group, which treats a refusal as TCP does a lost packet.
// A refusal takes one from the window, and growthPerAnswer says how many answers put it back. Voters refuse the lower
// priorities first, so their windows close first. There is no window until the first refusal. See journal/storms.md.
const (
	growthPerAnswer = 1.0 / 8
	// A window of less than one is a pause between attempts: of probeGap at a half, and fifteen of them at the least.
	leastWindow, probeGap = 1.0 / 16, 10 * time.Millisecond
	// A window for which no call waits is lifted this long after the last refusal.
	liftAfter = 500 * time.Millisecond
	// A call may wait for the window during the first part in holdShare of its time.
	holdShare = 4
)

var errHeldBack = errors.New("the group refuses calls of this priority for lack of room")

// A throttle holds back the calls of one priority to one group.
type throttle struct {
	attempts atomic.Int64 // in progress
	on       atomic.Bool  // there is a window

	mu        sync.Mutex
	window    float64
	refusedAt time.Duration
	pausing   bool
	waiting   list.List // of channels, each closed when its attempt has been counted
}

// tryEnter reports whether an attempt may begin now. If so, it must later leave.
func (t *throttle) tryEnter() bool {
	if t.on.Load() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if t.waiting.Len() == 0 && clock()-t.refusedAt > liftAfter {
			t.on.Store(false)
		}
		if !t.hasRoom() {
			return false
		}
	}
	t.attempts.Add(1)
	return true
}

// hasRoom is false whenever a call waits. t.mu must be held.
func (t *throttle) hasRoom() bool {
	return !t.on.Load() || !t.pausing && t.attempts.Load() < max(int64(t.window), 1)
}

// enter is tryEnter, but waits for its turn for at most so long, or until ctx or the client ends.
func (t *throttle) enter(ctx, client context.Context, patience time.Duration) bool {
	turn := make(chan struct{})
	t.mu.Lock()
	place := t.waiting.PushBack(turn)
	t.letIn()
	t.mu.Unlock()
	select {
	case <-turn:
		return true
	case <-time.After(patience):
	case <-ctx.Done():
	case <-client.Done():
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.waiting.Remove(place)
	select {
	case <-turn:
		return true
	default:
		return false
	}
}

// letIn begins as many waiting attempts as have room. t.mu must be held.
func (t *throttle) letIn() {
	for t.waiting.Len() > 0 && t.hasRoom() {
		t.attempts.Add(1)
		close(t.waiting.Remove(t.waiting.Front()).(chan struct{}))
	}
}

// leave ends an attempt, and moves the window by its outcome.
func (t *throttle) leave(sent bool, err error) {
	refused, others := isShed(err), t.attempts.Add(-1)
	if !refused && !t.on.Load() {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case refused:
		used := float64(others + 1)
		if t.on.Swap(true) {
			used = min(used, t.window)
		}
		t.window, t.refusedAt = max(used-1, used/2, leastWindow), clock()
	case judge(sent, err) == answered:
		t.window += growthPerAnswer
	}
	if t.window < 1 && !t.pausing {
		t.pausing = true
		time.AfterFunc(time.Duration(float64(probeGap)*(1/t.window-1)*(0.5+rand.Float64())), t.endPause)
	}
	t.letIn()
}

func (t *throttle) endPause() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.pausing = false
	t.letIn()
}

// isShed reports whether a voter has refused a call because it is overloaded.
func isShed(failure error) bool {
	reply, _ := failure.(errorReply)
	return strings.HasPrefix(string(reply), "TRYAGAIN overloaded")
}

func (r *course) throttle() *throttle { return &r.group.share.throttles[r.call.terms.class] }

// awaitTurn reports whether a call may make an attempt, after which it must leave its throttle. A write
// that may have been applied waits for as long as it has, since only another attempt can tell its outcome.
func (c *Client) awaitTurn(ctx context.Context, r *course) bool {
	t, call := r.throttle(), r.call
	if t.tryEnter() {
		return true
	}
	until := min(call.expires, cmp.Or(call.terms.until, call.expires))
	if !r.maybeApplied {
		until = call.began + (until-call.began)/holdShare
	}
	r.group.share.held.Add(1)
	defer r.group.share.held.Add(-1)
	return t.enter(ctx, c.ctx, until-clock())
}
