package pace

import (
	"slices"
	"time"
)

// A fleet that names no interval between rounds begins with Usual, and keeps it between the other two.
const Shortest, Usual, Longest = time.Millisecond, 4 * time.Millisecond, 16 * time.Millisecond

// A step is an interval, and the share of a machine's processor time that may be in use while it is kept.
type step struct {
	interval    time.Duration
	least, most float64
}

// Neighbours overlap by more than the processor time that a change between them costs.
var steps = []step{
	{Shortest, 0, 0.12},
	{2 * time.Millisecond, 0.07, 0.16},
	{Usual, 0.10, 0.55},
	{6 * time.Millisecond, 0.43, 0.60},
	{8 * time.Millisecond, 0.50, 0.68},
	{12 * time.Millisecond, 0.56, 0.76},
	{Longest, 0.68, 1},
}

// Adapt returns the interval that follows another, on a machine that is so busy, where requests have taken so long on average.
// Idle processors are spent on a shorter wait. Scarce ones get fewer rounds, once the queues for them are nearly as long as the wait.
func Adapt(interval time.Duration, busy float64, took time.Duration) time.Duration {
	i := slices.IndexFunc(steps, func(s step) bool { return s.interval == interval })
	shorter, longer := steps[max(i-1, 0)].interval, steps[min(i+1, len(steps)-1)].interval
	round := took - interval/4 // most are not read until their round is due
	switch {
	case busy < steps[i].least || interval > max(Usual, 3*round):
		return shorter
	case busy > steps[i].most && longer <= max(Usual, round*3/2):
		return longer
	}
	return interval
}

// Least returns the shortest interval for groups that share a witness, and whose syncs take so long. The witness
// must end one round well before their next notes arrive, or each of those waits for two of its syncs.
func Least(sync time.Duration) time.Duration {
	const restOfRound = 1750 * time.Microsecond
	if sync+restOfRound <= Usual {
		return Shortest
	}
	for _, s := range steps {
		if s.interval >= sync+restOfRound {
			return s.interval
		}
	}
	return Longest
}

// FewGroups is half of what a pair of witnesses may have. A witness pays for each round, and little for each note in it, so that many may share one.
const FewGroups = 20

// Phase returns how far a group's rounds are from the multiples of its interval on the wall clock. Groups that share a witness
// have one phase, so that their notes share one of its rounds. Clocks that disagree only cost it more rounds.
func Phase(group, groups, witnesses int, interval time.Duration) time.Duration {
	witnesses = max(witnesses, 1)
	w := group % witnesses
	if groups <= FewGroups {
		w &^= 1
	}
	return interval * time.Duration(w) / time.Duration(witnesses)
}
