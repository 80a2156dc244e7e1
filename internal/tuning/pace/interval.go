package pace

import "time"

// A fleet that names no interval between rounds has one of these, or a power of two between them.
const Shortest, Usual, Longest = time.Millisecond, 4 * time.Millisecond, 8 * time.Millisecond

// busyShares has, for each interval, how much of a machine's processor time may be in use while it is kept.
// Halving an interval takes up to half as much time again, so the ranges overlap by more than that.
var busyShares = map[time.Duration]struct{ least, most float64 }{
	Shortest:     {0, 0.12},
	2 * Shortest: {0.07, 0.16},
	Usual:        {0.10, 0.62},
	Longest:      {0.38, 1},
}

// Adapt returns the interval that follows another, on a machine that is so busy. Idle processors are spent
// on a shorter wait. Scarce ones get fewer rounds, since the queues for them would soon be longer than the wait.
func Adapt(interval time.Duration, busy float64) time.Duration {
	switch shares := busyShares[interval]; {
	case busy < shares.least:
		return max(interval/2, Shortest)
	case busy > shares.most:
		return min(interval*2, Longest)
	}
	return interval
}

// cohort is how many of a witness's groups begin their rounds together. More would queue for the disks that they share.
const cohort = 5

// Phase returns how far a group's rounds are from the multiples of its interval on the wall clock. The notes of a
// cohort then reach their witness together, and share one of its rounds. Clocks that disagree only cost it more rounds.
func Phase(group, witnesses int) time.Duration {
	witnesses = max(witnesses, 1)
	cohorts := [...]time.Duration{0, Longest / 4, Longest / 2, Longest * 3 / 4}
	return cohorts[group/witnesses/cohort%len(cohorts)] + time.Duration(group%witnesses)*Longest*5/16
}
