package timers

import "time"

// A Far times how long the voters at a group's second site take to store what the first has committed.
// Its limit grows with the time that they last took, so a site with slow disks still serves. The zero value awaits nothing.
type Far struct {
	*Clock
	// awaited is an index that was applied at since, and that no far voter had stored, or else zero.
	awaited     uint64
	since, took time.Duration
}

// Review records how much has been applied, and how much of that a far voter has stored.
func (f *Far) Review(applied, stored uint64) {
	if f.awaited != 0 && stored >= f.awaited {
		f.awaited, f.took = 0, min(f.Now-f.since, 2*f.patience()) // an outage says little of the disks
	}
	if f.awaited == 0 && stored < applied {
		f.awaited, f.since = applied, f.Now
	}
}

func (f *Far) patience() time.Duration { return f.Timing.Round + 3*f.took }

// Silent reports whether the far voters have been awaited for as long as an answer is held.
func (f *Far) Silent() bool { return f.awaited != 0 && f.Now-f.since >= f.patience() }

// Extend lengthens the wait for a receipt, whose note may have to wait for a far voter first.
func (f *Far) Extend(wait Timer) Timer {
	wait.at += 3 * f.took
	return wait
}

// StillGreets reports whether a voter that has no leader, and was last heard at some time, is within reach.
func (c *Clock) StillGreets(heardAt time.Duration) bool { return c.Now-heardAt < 2*c.Timing.Election }
