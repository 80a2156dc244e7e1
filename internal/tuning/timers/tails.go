package timers

import "time"

// Tails decides whether a note may have a long tail. That spares a large round a second wait, but the witness
// stores the round once for each of its slots, on one loop. So it pays only while that is sent little. See journal/long-tails.md.
type Tails struct {
	*Clock
	// from is the log's total size at the start of the second that ends at until, and before is its growth in the one before.
	from, before int64
	until        time.Duration
}

// longTailBytes is the most that a witness may be sent in a second, if all groups are like this one. Busy groups share two.
const longTailBytes = 40 << 20

// MayBeLong is told how many bytes this group has logged in all.
func (t *Tails) MayBeLong(groups int, logged int64) bool {
	if t.Now >= t.until {
		seconds := 1 + int64((t.Now-t.until)/time.Second)
		t.from, t.before, t.until = logged, (logged-t.from)/seconds, t.Now+time.Second
	}
	return int64(groups+1)/2*max(t.before, logged-t.from) <= longTailBytes
}
