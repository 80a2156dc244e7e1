package timers

import (
	"math"
	"math/rand/v2"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/pace"
)

// A Clock is what all of one process's timers share.
type Clock struct {
	Timing Timing
	// Shape is the group's, as far as it is known.
	Shape roster.Shape
	// Now is the time of the latest input.
	Now  time.Duration
	Disk Disk
	Load pace.Load
	// Read tells the time afresh, around a call that blocks.
	Read   func() time.Duration
	Random *rand.Rand

	stuckTerms int // see Commits
}

// Block runs a call that waits for the disk, and returns how long it took. It
// brings Now up to date, or a timeout that began next would be over already.
func (c *Clock) Block(call func()) time.Duration {
	began := c.Read()
	call()
	c.Now = c.Read()
	return c.Now - began
}

// jitter returns a random duration below limit.
func (c *Clock) jitter(limit time.Duration) time.Duration {
	return time.Duration(c.Random.Int64N(int64(max(limit, 1))))
}

// A Timer runs out at a fixed time. The zero Timer has run out.
type Timer struct {
	clock *Clock
	at    time.Duration
}

// Over reports whether the timer has run out.
func (t Timer) Over() bool { return t.clock == nil || t.clock.Now >= t.at }

func (c *Clock) after(d time.Duration) Timer { return Timer{c, c.Now + d} }

// These say how long to wait for something.

func (c *Clock) WaitForLeader() Timer   { return c.after(c.Timing.Hold) }
func (c *Clock) WaitForRelay() Timer    { return c.after(c.Timing.Round) }
func (c *Clock) WaitToShutDown() Timer  { return c.after(2 * c.Timing.Election) }
func (c *Clock) RestAfterScan() Timer   { return c.after(c.Disk.Scan) }
func (c *Clock) BacklogOfScan() Timer   { return c.after(min(c.Disk.Scan, c.Timing.Retry)) }
func (c *Clock) ScanDelaysVoting() bool { return c.Disk.Scan > c.Timing.Election }

// WaitForConsumers is how long a leader stops expiry so that they can catch up, after so many earlier waits.
// The first outlasts the minute for which a consumer counts as active. Each is twice the last, for one that polls even less often.
func (c *Clock) WaitForConsumers(earlier int) Timer {
	return c.after(8 * c.Timing.LogTime << min(earlier, 2))
}

// WaitForNextOrder is how long a command that repeats its order may be silent before it counts as gone.
func (c *Clock) WaitForNextOrder() Timer { return c.after(c.Timing.LogTime) }

// These say when to do something again.

func (c *Clock) NextRetry() Timer          { return c.after(c.Timing.Retry) }
func (c *Clock) NextReminder() Timer       { return c.after(c.Timing.Election) }
func (c *Clock) NextRosterRequest() Timer  { return c.after(c.Timing.Heartbeat / 2) }
func (c *Clock) NextNameReview() Timer     { return c.after(c.Timing.Heartbeat / 2) }
func (c *Clock) NextGreeting() Timer       { return c.after(c.Timing.Greet) }
func (c *Clock) NextReprobe() Timer        { return c.after(c.Timing.Reprobe) }
func (c *Clock) NextScrub() Timer          { return c.after(c.scrubGap()) }
func (c *Clock) NextStampSync() Timer      { return c.after(c.Timing.PathCheck) }
func (c *Clock) NextPathCheck() Timer      { return c.after(c.Timing.PathCheck) }
func (c *Clock) NextLimitNotice() Timer    { return c.after(c.Timing.Progress) }
func (c *Clock) CrowdingNotice() Timer     { return c.after(3 * c.Timing.Progress) }
func (c *Clock) NextProgressRecord() Timer { return c.after(c.Timing.Progress) }

func (c *Clock) scrubGap() time.Duration { return 4 * c.Timing.PathCheck }

// FirstScrub takes a voter's number in its fleet. Voters that start together may share a disk, and their reads would all reach it at once.
// Multiples of the golden ratio spread any run of numbers evenly.
func (c *Clock) FirstScrub(voter int) Timer {
	_, early := math.Modf(float64(voter) * math.Phi)
	return c.after(time.Duration((1 - early) * float64(c.scrubGap())))
}

// SightingLasts is how long a status goes on naming a process that has been heard of once. It outlasts the gap between two claims.
func (c *Clock) SightingLasts() Timer { return c.after(10 * time.Second) }

// An Alarm finds the time of a voter's next turn. Only what a client waits for is timed exactly.
// Any other timeout is noticed at the next heartbeat, or by polling while there is no leader.
type Alarm struct {
	clock *Clock
	At    time.Duration
}

// NewAlarm returns an alarm for a voter that has nothing to do.
func (c *Clock) NewAlarm() Alarm { return Alarm{c, c.Now + time.Hour} }

// By brings the alarm forward to the earliest of the times that are still to come.
func (a *Alarm) By(times ...time.Duration) {
	for _, t := range times {
		if t > a.clock.Now {
			a.At = min(a.At, t)
		}
	}
}

// When brings the alarm forward to the end of a timer.
func (a *Alarm) When(t Timer) { a.By(t.at) }

// PollIf asks for a turn soon.
func (a *Alarm) PollIf(needed bool) {
	if needed {
		a.By(a.clock.Now + a.clock.Timing.Poll)
	}
}
