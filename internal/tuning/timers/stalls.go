package timers

import "time"

// Stalls decides when a leader logs a round that has waited long.
type Stalls struct {
	*Clock
	next Timer
}

// Report returns how long a round has waited, and whether to log that: after a second, and then at most every five.
func (s *Stalls) Report(began time.Duration) (waited time.Duration, due bool) {
	waited = s.Now - began
	due = waited >= time.Second && s.next.Over()
	if due {
		s.next = s.after(5 * time.Second)
	}
	return waited, due
}
