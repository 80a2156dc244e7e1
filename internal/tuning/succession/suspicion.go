package succession

import "time"

// A lateness is the time lost by a leader's rounds and heartbeats, and by its followers' answers.
type lateness [2]time.Duration

// A suspicion decides when lateness is worth a comparison, which costs a group a third more CPU while it lasts. On a
// crowded machine rounds are always late. So each comparison doubles the wait for the next, unless the lateness doubles too.
type suspicion struct {
	windowAt time.Duration
	before   lateness // the totals at windowAt

	known       lateness // in the windows that have led to comparisons lately
	wait, until time.Duration
}

// endWindow returns the lateness since the last call, leaving out any that is under a twentieth of the time.
func (s *suspicion) endWindow(now time.Duration, totals lateness) (late lateness) {
	for kind, total := range totals {
		if lost := total - s.before[kind]; 20*lost >= now-s.windowAt {
			late[kind] = lost
		} else {
			s.known[kind] = s.known[kind] * 3 / 4 // or trouble that has passed would hide the next
		}
	}
	s.windowAt, s.before = now, totals
	return late
}

func (s *suspicion) isNews(now time.Duration, late lateness) bool {
	return late != lateness{} && now >= s.until || late[0] > 2*s.known[0] || late[1] > 2*s.known[1]
}

func (s *suspicion) compared(now time.Duration, late lateness, leastWait, mostWait time.Duration) {
	if now >= s.until+s.wait {
		s.wait = 0
	}
	if now < s.until {
		late = lateness{max(late[0], s.known[0]), max(late[1], s.known[1])}
	}
	s.known, s.wait = late, min(max(2*s.wait, leastWait), mostWait)
	s.until = now + s.wait
}
