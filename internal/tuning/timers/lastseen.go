package timers

import "time"

// LastSeen remembers when each of some numbered things last happened. The zero value has seen none.
type LastSeen struct{ at map[int]time.Duration }

// See records that one has happened now.
func (l *LastSeen) See(c *Clock, key int) {
	if l.at == nil {
		l.at = map[int]time.Duration{}
	}
	l.at[key] = c.Now
}

// Ago returns the time since one last happened, if it has.
func (l *LastSeen) Ago(c *Clock, key int) (time.Duration, bool) {
	at, seen := l.at[key]
	return c.Now - at, seen
}

// AtMostSince shortens a silence to the part of it that follows the time from which anybody listened.
func (c *Clock) AtMostSince(listened, silence time.Duration) time.Duration {
	return min(silence, c.Now-listened)
}
