// Package spread decides when a leader has other threads serve its clients, and how often those look for input. It can only cost time.
package spread

import "time"

const (
	// window is short, since a loop that cannot keep up falls further behind for as long as it is left alone.
	window = 25 * time.Millisecond
	// Threads are used once the loop has been working for busyShare of two windows on end. Each step of
	// a round first waits for the turn that is under way, so latency suffers long before the loop is full.
	busyShare = 0.5
	// They are let go once all the loops together have worked less than quietShare of every window for quietTime.
	quietShare, quietTime = 0.4, 2 * time.Second
)

// A Judge follows a voter's load. Its zero value is ready for use.
type Judge struct {
	at, worked, cpu time.Duration // as of the last review
	wasBusy         bool
	spreadsUntil    time.Duration
}

// IsDue reports whether it is time for Review.
func (j *Judge) IsDue(now time.Duration) bool { return now-j.at >= window }

// Review takes the total time that the loops have spent in their turns, and the processor time of the
// process. It reports whether to use threads. A loop that only waits for a processor would gain nothing by them.
func (j *Judge) Review(now, worked, cpu time.Duration, leads bool) bool {
	share := min(worked-j.worked, cpu-j.cpu).Seconds() / (now - j.at).Seconds()
	busy := share >= busyShare
	switch {
	case !leads:
		j.spreadsUntil = 0
	case busy && j.wasBusy, now < j.spreadsUntil && share >= quietShare:
		j.spreadsUntil = now + quietTime
	}
	j.at, j.worked, j.cpu, j.wasBusy = now, worked, cpu, busy
	return now < j.spreadsUntil
}

// leastNap lets a few packets gather for each time that a thread is woken.
const leastNap = 150 * time.Microsecond

// Nap returns how long a thread that has just read its clients leaves them unread, given when the next round is due.
// Halving the time that is left reads each request before that round, in a few batches.
func Nap(now, nextRound time.Duration) time.Duration { return max((nextRound-now)/2, leastNap) }
