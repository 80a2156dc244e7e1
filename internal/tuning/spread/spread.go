// Package spread decides how many threads serve a leader's clients, and how often those look for input. It can only cost time.
// journal/porters.md has the measurements.
package spread

import (
	"math"
	"time"
)

const (
	// window is short, since a loop that cannot keep up falls further behind for as long as it is left alone.
	window = 25 * time.Millisecond
	// The first thread is used once the leader's work takes firstAt of a processor. Each step of a round
	// waits for the turn that is under way, so latency suffers long before the loop is full.
	// On a crowded machine a thread takes its time from others. So the work must also be a larger share of a processor than
	// is in use of the machine, or else as large as crowdedAt.
	firstAt, crowdedAt = 0.5, 0.85
	// There is one more for each workPerThread, which leaves a thread about half idle. Threads that have
	// less to do cost more in wake-ups than they save, and on a crowded machine that delays everybody.
	workPerThread = 0.8
	// A thread is let go once it would not have been needed, even with margin times the work, for quietTime.
	margin, quietTime = 1.25, 2 * time.Second
)

// A Judge follows a voter's load. Its zero value is ready for use.
type Judge struct {
	at, worked, cpu time.Duration // as of the last review
	work            float64       // processors, as a moving average
	threads         int
	neededAt        time.Duration // all of them
}

// IsDue reports whether it is time for Review.
func (j *Judge) IsDue(now time.Duration) bool { return now-j.at >= window }

// Review takes the total time that the loops have spent in their turns, the processor time of the process, and the share of
// the machine that is in use. It returns how many threads to use beside the voter's.
// A loop that only waits for a processor would gain nothing by them.
func (j *Judge) Review(now, worked, cpu time.Duration, machine float64, leads bool) int {
	elapsed := now - j.at
	work := min(worked-j.worked, cpu-j.cpu).Seconds() / elapsed.Seconds()
	j.work += (work - j.work) * elapsed.Seconds() / (elapsed + 2*window).Seconds()
	j.at, j.worked, j.cpu = now, worked, cpu
	if threadsFor(j.work*margin, machine) >= j.threads {
		j.threads, j.neededAt = max(j.threads, threadsFor(j.work, machine)), now
	} else if now-j.neededAt >= quietTime {
		j.threads = threadsFor(j.work*margin, machine)
	}
	if !leads {
		j.threads = 0
	}
	return j.threads
}

func threadsFor(work, machine float64) int {
	if work < min(max(machine, firstAt), crowdedAt) {
		return 0
	}
	return int(math.Ceil(work / workPerThread))
}

// leastNap lets a few packets gather for each time that a thread is woken.
const leastNap = 400 * time.Microsecond

// Nap returns how long a thread that has just read its clients leaves them unread, given when the next round is due.
// Halving the time that is left reads most requests before that round, in a few batches.
func Nap(now, nextRound time.Duration) time.Duration { return max((nextRound-now)/2, leastNap) }
