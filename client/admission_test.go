package client

import (
	"sync"
	"testing"
	"time"
)

func TestOnlyAQueueThatStandsWhileItIsServedIsCutShort(t *testing.T) {
	a := &admission{maxCalls: 8000}
	a.bound.Store(a.maxCalls)
	var busy, other share
	now, shed := time.Hour, false
	// offer keeps so many calls wanting to be in progress in busy, and returns how many are at the end.
	offer := func(calls int64, length time.Duration) int64 {
		for end := now + length; now < end; now += watchEvery {
			for busy.calls.Load() > 0 {
				a.release(&busy)
			}
			for range calls {
				a.admit(&busy)
			}
			c := census{shed: shed}
			c.add(&busy)
			a.review(now, c)
			if a.admit(&other) == 0 && busy.calls.Load() < a.bound.Load() {
				t.Fatal("another group was shut out")
			} else if other.calls.Load() > 0 {
				a.release(&other)
			}
		}
		return busy.calls.Load()
	}
	expect := func(what string, got, want int64) {
		t.Helper()
		if got != want {
			t.Errorf("%s: %d calls in progress, want %d", what, got, want)
		}
	}
	expect("a burst", offer(9000, standingAfter/2), 4000)
	expect("a standing queue", offer(9000, standingAfter), 500)
	expect("one that goes on", offer(3000, 10*standingAfter), 500)
	expect("calm", offer(100, 2*calmAfter), 100)
	expect("the backlog of a slow spell", offer(3000, 5*time.Second), 3000)
	expect("one that never drains", offer(3000, 2*time.Second), 500)
	expect("calm", offer(100, 2*calmAfter), 100)
	shed = true
	expect("a queue that a voter's refusals cause", offer(3000, standingAfter+2*watchEvery), 500)
	shed = false
	expect("calm", offer(100, 2*calmAfter), 100)
	expect("another burst", offer(3000, standingAfter/2), 3000)
	busy.stalled.Store(true)
	expect("an outage", offer(9000, 10*standingAfter), 4000)
}

func TestCallsThatArriveTogetherDoNotExceedTheBound(t *testing.T) {
	for range 200 {
		a, s, start := &admission{maxCalls: 4}, new(share), make(chan struct{})
		a.bound.Store(a.maxCalls)
		var callers sync.WaitGroup
		for range 8 {
			callers.Go(func() { <-start; a.admit(s) })
		}
		close(start)
		callers.Wait()
		if calls := s.calls.Load(); calls < 1 || calls > a.maxCalls/2 || a.refusals.Load() != uint64(8-calls) {
			t.Fatalf("one group has %d calls of %d, and %d were refused", calls, a.maxCalls, a.refusals.Load())
		}
	}
}

// A distant group answers in clumps, and counts as stalled between them.
func TestTheQueueOfAGroupThatAnswersInClumpsIsCutShort(t *testing.T) {
	a, s := &admission{maxCalls: 8000}, new(share)
	a.bound.Store(a.maxCalls)
	for round := range int(2 * longestBacklog / watchEvery) {
		s.stalled.Store(round%4 == 3)
		for range min(s.calls.Load(), 30) {
			a.release(s)
		}
		for range 400 {
			a.admit(s)
		}
		var c census
		c.add(s)
		a.review(time.Hour+time.Duration(round)*watchEvery, c)
	}
	if s.calls.Load() > a.lowerBound() {
		t.Errorf("%d calls are in progress, and the lower bound is %d", s.calls.Load(), a.lowerBound())
	}
	s.stalled.Store(true)
	for range longestAllowance/watchEvery + 1 {
		s.judge()
	}
	for range a.maxCalls {
		a.admit(s)
	}
	if s.calls.Load() != a.maxCalls/2 {
		t.Errorf("in an outage %d calls may wait", s.calls.Load())
	}
}
