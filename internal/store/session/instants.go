package session

import (
	"slices"
	"time"
)

// A TTL runs on log time, which stands still while the group is down. So one that was worked out from a date, as for PXAT, could
// outlast that date. The session therefore gets a timer as well, which expires it at the date. That timer has no
// name, so no client can set or see it, and it goes when the TTL is next changed.

// DatedTTLsLevel is the feature level of that timer.
const DatedTTLsLevel = EighthLevel

// IsDateOfTTL reports whether the label is that timer.
func (l Label) IsDateOfTTL() bool { return l.Kind == Timer && len(l.Name) == 0 }

func (ls Labels) hasDateOfTTL() bool {
	if ls.hasTimers() {
		for l := range ls.All() {
			if l.IsDateOfTTL() {
				return true
			}
		}
	}
	return false
}

// NamedTimers counts the others.
func (ls Labels) NamedTimers() int { return ls.Count(Timer) - int(bit(ls.hasDateOfTTL())) }

// applyTTL gives an entry the op's TTL, if that has one.
func (s *Store) applyTTL(e *entry, op *Op) {
	e.setTTL(s.now, op.TTL)
	if op.TTL != 0 && e.labels.hasDateOfTTL() {
		e.labels = e.labels.Without(Label.IsDateOfTTL)
	}
	if op.TTL > 0 && op.expiresAtDate() && op.Cursor <= uint64(MaxDate) && s.level >= DatedTTLsLevel {
		e.labels = slices.Clip(e.labels).Append(Schedule{Due: time.Duration(op.Cursor), Absolute: true, Expires: true}.Label(nil))
	}
}

// TimeLeft returns how long the session will last: its TTL, or less if a timer expires it sooner. date gives the time since 1970.
func (s *Session) TimeLeft(date func() time.Duration) time.Duration {
	left := s.TTL
	if s.Labels.hasTimers() {
		for l := range s.Labels.All() {
			if sc, _ := l.Schedule(); sc.Expires {
				untilDue := max(sc.Due-date(), 1)
				if left == Forever || untilDue < left {
					left = untilDue
				}
			}
		}
	}
	return left
}
