package session

import (
	"math"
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
	due := s.Labels.expiryDate()
	if due == never {
		return s.TTL
	}
	untilDue := max(due-date(), 1)
	if s.TTL == Forever {
		return untilDue
	}
	return min(s.TTL, untilDue)
}

// Timers fire at a bounded rate, so after an outage many may be overdue. Until they have all fired the store keeps the
// date that was logged, and a session that one of them is to expire counts as gone, just as if its TTL had passed.

// hasEnded reports whether a session's time is over on either clock.
func (s *Store) hasEnded(r *record) bool { return r.endedBy(s.now, s.timers.owedUpTo) }

// endedBy is hasEnded at some log time, and some date that is owed.
func (r *record) endedBy(now, owedUpTo time.Duration) bool {
	return r.expired(now) || owedUpTo != 0 && r.labels.expiryDate() <= owedUpTo
}

// end expires a session that has ended by some log time. If it is by its date, its earlier timers fire first.
func (s *Store) end(p row, r *record, now time.Duration) {
	if !r.expired(now) {
		s.fire(p, r, true, s.timers.owedUpTo)
	}
	s.expire(p)
}

// expiryDate returns the earliest date at which a timer expires the session, or one that never comes.
func (ls Labels) expiryDate() time.Duration {
	date := never
	if ls.hasTimers() {
		for l := range ls.All() {
			if sc, _ := l.Schedule(); sc.Expires {
				date = min(date, sc.Due)
			}
		}
	}
	return date
}

const never = time.Duration(math.MaxInt64)

// ComparesExpiry reports whether the op is an EXPIRE with GT or LT. From DatedTTLsLevel its Cursor has the leader's date.
func (op *Op) ComparesExpiry() bool { return op.Kind == ExpireIf && op.Flags&(IfLater|IfSooner) != 0 }

// deadlineFor returns the log time by which an ExpireIf judges a session, or zero if it has none. To compare, that is the end which PTTL shows.
func (s *Store) deadlineFor(op *Op, r *record) time.Duration {
	if op.Cursor == 0 || s.level < DatedTTLsLevel {
		return r.deadline
	}
	shown := r.session(s.now)
	if left := shown.TimeLeft(func() time.Duration { return time.Duration(min(op.Cursor, uint64(MaxDate))) }); left != Forever {
		return s.now + min(left, MaxTTL+1)
	}
	return 0
}
