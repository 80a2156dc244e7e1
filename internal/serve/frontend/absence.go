package frontend

import (
	"cmp"
	"time"
)

// While a voter is cut off, frozen or suspended, attempts at writes gather in its kernel and in its clients'. They
// arrive when it is back, and if it then leads, they may be older than the memory of their IDs. Nothing shows
// their age, and a deadline is no help if the voter's clock stood still. But the voter does find out that it has
// been away: as it catches up, log time gains on its clock. It then reads no more from any connection that it had.

const (
	// longestAbsence is how far log time may gain. An idle group's log time comes in steps of ten seconds.
	longestAbsence = 15 * time.Second
	// Log time may also gain by one part in logTimeDrift, since it runs on another machine's clock.
	logTimeDrift = 100
)

// An absence measures how far log time has gained on this voter's clock.
type absence struct {
	logTime, at time.Duration // as last seen; logTime is zero until the voter has applied anything
	gained      time.Duration // since log time was furthest behind
}

// ends takes both clocks, and reports whether the voter has just been found to have been away.
func (a *absence) ends(logTime, now time.Duration) bool {
	logTime = cmp.Or(logTime, a.logTime) // it is zero while the voter has no seat
	if passed := now - a.at; a.logTime != 0 {
		a.gained = max(a.gained+logTime-a.logTime-passed-passed/logTimeDrift, 0)
	}
	a.logTime, a.at = logTime, now
	if a.gained <= longestAbsence {
		return false
	}
	a.gained = 0
	return true
}

// endAfterAbsence closes every connection, once it has its replies, if the voter has been away.
func (s *Service) endAfterAbsence() {
	if s.absence.ends(s.cfg.Backend.Sessions().Now(), s.cfg.Backend.Now()) {
		s.endAll()
	}
}
