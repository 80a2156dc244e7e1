package frontend

import "time"

// A voter whose disk has a slow spell falls behind, and then needs longer than the spell to catch up. All that time it lacks
// room, as in a storm. But refusals would only fail calls that it is about to serve. So it keeps count of the input by which it has
// fallen short of its usual rate, and is not overloaded while that explains its queue.
const (
	// longestSpell is the most of its usual input that it may owe, and longestArrears for how long it may owe any.
	longestSpell, longestArrears = 3 * time.Second / 2, 6 * time.Second
	// usualRateOver is the time over which the usual rate is averaged.
	usualRateOver = time.Second
	// repaidShare of what is read beyond that rate counts, since the clients may have sent a little more than usual.
	repaidShare = 0.75
)

// arrears are in bytes of commands.
type arrears struct {
	rate  float64 // in a second, while there is room
	owed  float64
	since time.Duration // when there last was room
}

// note takes an interval.
func (a *arrears) note(now, length time.Duration, read int, crowded bool) {
	short := a.rate*length.Seconds() - float64(read)
	if crowded {
		a.owed = max(a.owed+max(short, short*repaidShare), 0)
		return
	}
	a.rate -= short / (length + usualRateOver).Seconds()
	a.owed, a.since = a.owed*7/8, now // clients may yet have some of it
}

// explain reports whether so much unread input is no more than a spell has left.
func (a *arrears) explain(now time.Duration, unread int) bool {
	return float64(unread) < 2*a.owed && a.owed < a.rate*longestSpell.Seconds() && now-a.since < longestArrears
}
