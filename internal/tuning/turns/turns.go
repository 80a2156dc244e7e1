// Package turns decides which of the processes that wait under one consumer's name is
// woken for a group's expiry events, and when. A mistake delays a page of events or
// delivers it twice. It cannot lose one, since only an acknowledgement removes an event.
package turns

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// gap is the least time between two batches of new events. The pages of one batch have none.
	gap = 250 * time.Millisecond
	// A process has timeToRead to show that it is alive, and then timeToHandle to come back for more.
	timeToRead, timeToHandle = 500 * time.Millisecond, 5 * time.Second

	// Nobody is woken by a leader that has frozen. One process that asks again is enough to notice,
	// so between them they ask about once in checkEvery, however many they are.
	checkEvery                = time.Second
	shortestWait, longestWait = checkEvery / 2, 2 * time.Minute
)

// Never is the time at which a queue with nothing to do is next due.
const Never = time.Duration(math.MaxInt64)

// A Queue has the processes that wait under one name. Its zero value is empty.
type Queue[P comparable] struct {
	waiting []P
	// woken have the turn, until one of them waits again or the deadline passes.
	woken    []P
	hasRead  bool
	deadline time.Duration
	// The last batch began at a time, and has the events before batchEnd.
	batchEnd  uint64
	nextBatch time.Duration
}

// Wait adds a process, which ends its turn if it had one. It returns how soon the process should ask again.
func (q *Queue[P]) Wait(p P) time.Duration {
	if slices.Contains(q.woken, p) {
		q.woken = nil
	}
	if !slices.Contains(q.waiting, p) {
		q.waiting = append(q.waiting, p)
	}
	longest := min(time.Duration(len(q.waiting))*2*checkEvery-shortestWait, longestWait)
	return shortestWait + rand.N(longest-shortestWait)
}

// Read notes that a process has read a page.
func (q *Queue[P]) Read(p P, now time.Duration) {
	if !q.hasRead && slices.Contains(q.woken, p) {
		q.hasRead, q.deadline = true, now+timeToHandle
	}
}

// Leave removes a process.
func (q *Queue[P]) Leave(p P) {
	same := func(other P) bool { return other == p }
	q.waiting, q.woken = slices.DeleteFunc(q.waiting, same), slices.DeleteFunc(q.woken, same)
}

// Waiting returns the processes that have not been woken.
func (q *Queue[P]) Waiting() []P { return q.waiting }

// Idle reports whether no process waits or has the turn.
func (q *Queue[P]) Idle() bool { return len(q.waiting) == 0 && len(q.woken) == 0 }

// Wake returns the processes to wake now, given that the events from cursor to end are not
// acknowledged. They no longer wait. Call it again when any of that changes, and no later than due.
func (q *Queue[P]) Wake(now time.Duration, cursor, end uint64) (wake []P, due time.Duration) {
	switch {
	case cursor == end || len(q.waiting) == 0:
		if now >= q.deadline {
			q.woken = nil
		}
		return nil, Never
	case len(q.woken) > 0 && now < q.deadline:
		return nil, q.deadline
	case cursor >= q.batchEnd && now < q.nextBatch:
		return nil, q.nextBatch
	case cursor >= q.batchEnd:
		q.batchEnd, q.nextBatch = end, now+gap
	}
	// Processes often fail together, so after silence twice as many are tried.
	n := 1
	if !q.hasRead {
		n = min(max(2*len(q.woken), 1), len(q.waiting))
	}
	for range n {
		// At random, or all groups would give a mass expiry to the same process.
		i := rand.N(len(q.waiting))
		wake = append(wake, q.waiting[i])
		q.waiting = slices.Delete(q.waiting, i, i+1)
	}
	q.woken, q.hasRead, q.deadline = slices.Clone(wake), false, now+timeToRead
	return wake, q.deadline
}
