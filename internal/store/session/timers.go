package session

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
)

// A timer is a label of its session, so it is set in the same write as the value, and goes wherever the record goes.
// It runs on one of two clocks. A relative timer uses log time, as a TTL does, and fires in Advance. An absolute
// one fires in a Date op, which a leader logs when its own wall clock has reached the earliest. The store
// never works out a date, so no outage, move or restore can leave it with a wrong one.
//
// Firing changes or removes the label, and keeps the session's version, since no client has written.

// Limits on timers.
const (
	MaxTimers    = 16 // of one session
	MaxTimerName = 128
	// MaxDate is the latest instant of an absolute timer, in the year 2116.
	MaxDate time.Duration = endOfTime
	// ShortestPeriod is the least time between a timer's repetitions.
	ShortestPeriod = 10 * time.Millisecond

	// maxTimerBytes is more than a session's timers take.
	maxTimerBytes = MaxTimers * (MaxTimerName + 64)
)

// A Schedule says when a timer fires. It is the Value of a Timer label.
type Schedule struct {
	// Due is the time since 1970 if the timer is Absolute. Otherwise it is
	// a log time in a table, and the time that is left anywhere else.
	Due      time.Duration
	Absolute bool
	// Every, unless zero, repeats the timer. Times is then how often it has yet to fire, or zero for no end.
	Every time.Duration
	Times uint64
	// Expires makes an absolute timer expire its session, in place of making an event of its own.
	Expires bool
}

// Label returns the label that sets a timer.
func (sc Schedule) Label(name []byte) Label {
	value := binfmt.AppendNumbers(nil, bit(sc.Absolute), bit(sc.Expires), uint64(sc.Due), uint64(sc.Every), sc.Times)
	return Label{Kind: Timer, Name: name, Value: value}
}

func bit(set bool) uint64 {
	if set {
		return 1
	}
	return 0
}

// Schedule returns a label's schedule, if it is a well-formed timer. Any other never fires.
func (l Label) Schedule() (sc Schedule, ok bool) {
	if l.Kind != Timer {
		return sc, false
	}
	d := newDecoder(l.Value)
	sc.Absolute, sc.Expires = d.Number() != 0, d.Number() != 0
	sc.Due, sc.Every, sc.Times = time.Duration(d.Number()), time.Duration(d.Number()), d.Number()
	return sc, d.Complete() && sc.Due > 0 && (sc.Absolute || !sc.Expires) && (sc.Every == 0 || sc.Every >= ShortestPeriod && sc.Every <= MaxTTL)
}

// pass moves a timer that is due on to its first time after now. It returns how many of its times have come, and whether any is left.
func (sc *Schedule) pass(now time.Duration) (times uint64, again bool) {
	if sc.Every == 0 {
		return 1, false
	}
	times = 1 + uint64((now-sc.Due)/sc.Every)
	if sc.Times != 0 && times >= sc.Times {
		return sc.Times, false
	}
	sc.Due += time.Duration(times) * sc.Every
	sc.Times -= min(times, sc.Times)
	return times, true
}

// hasTimers reports whether any label sets or cancels a timer. Most lists fail the first test, which needs no decoding.
func (ls Labels) hasTimers() bool {
	return len(ls) > 0 && (bytes.IndexByte(ls, byte(Timer)) >= 0 && ls.Count(Timer) > 0 || bytes.IndexByte(ls, byte(Untimer)) >= 0 && ls.Count(Untimer) > 0)
}

// expires reports whether the label is a timer that expires its session.
func (l Label) expires() bool {
	sc, _ := l.Schedule()
	return sc.Expires
}

// cancelExpiry takes away the TTL, and the timers that would expire the session. It reports whether there were any.
func (r *record) cancelExpiry() bool {
	deadline, size := r.deadline, len(r.labels)
	r.deadline = 0
	if r.labels.hasTimers() {
		r.labels = r.labels.Without(Label.expires)
	}
	return deadline != 0 || len(r.labels) < size
}

// startedAt turns the time that relative timers have left into log time.
func (ls Labels) startedAt(now time.Duration) Labels {
	return ls.retimed(func(left time.Duration) time.Duration { return now + min(left, MaxTTL) })
}

// stoppedAt undoes startedAt. A timer that is overdue has a nanosecond left.
func (ls Labels) stoppedAt(now time.Duration) Labels {
	return ls.retimed(func(due time.Duration) time.Duration { return max(due-now, 1) })
}

func (ls Labels) retimed(convert func(time.Duration) time.Duration) Labels {
	if !ls.hasTimers() {
		return ls
	}
	converted := make(Labels, 0, len(ls)+16)
	for l := range ls.All() {
		if sc, ok := l.Schedule(); ok && !sc.Absolute {
			sc.Due = convert(sc.Due)
			l = sc.Label(l.Name)
		}
		converted = converted.Append(l)
	}
	return converted
}

// timers has each session's earliest timer on each clock. Those follow from the records.
type timers struct {
	relative, absolute clock
	// owedUpTo is the latest date that has been logged, if it left some timers to fire, and otherwise zero. See instants.go.
	owedUpTo time.Duration
}

// indexTimers must follow every change of a row's labels.
func (s *Store) indexTimers(p row, labels Labels) {
	t := &s.timers
	var relative, absolute timing
	if labels.hasTimers() {
		s.useEvents()
		for l := range labels.All() {
			if sc, ok := l.Schedule(); ok && sc.Absolute {
				absolute.add(sc)
			} else if ok {
				relative.add(sc)
			}
		}
	} else if t.len() == 0 {
		return
	}
	t.relative.set(p, relative)
	t.absolute.set(p, absolute)
	if absolute.first != 0 || s.census.len() > 0 {
		s.census.set(p, labels.expiryDate())
	}
}

func (t *timers) len() int { return t.relative.len() + t.absolute.len() }

// NextDate returns the time since 1970 at which the leader should log a [DateOp].
func (s *Store) NextDate() (time.Duration, bool) {
	switch {
	case s.timers.owedUpTo != 0:
		return 0, true // even if the clocks have been set back, or that date would outlast its backlog
	case s.restoration.Closed || s.timers.absolute.len() == 0:
		return 0, false
	}
	return s.timers.absolute.next().first().at, true
}

// DateOp returns the op which says that the wall clock has reached a time since 1970.
func DateOp(date time.Duration) *Op { return &Op{Kind: Date, TTL: date} }

func (s *Store) date(op *Op, _ *Result) Status {
	t, date := &s.timers, min(op.TTL, MaxDate)
	if t.owedUpTo != 0 {
		date, t.owedUpTo = max(date, t.owedUpTo), 0
	}
	s.fireDue(&t.absolute, date, ShortestPeriod) // which is the least time between two dates
	if s.level >= DatedTTLsLevel && t.absolute.anyDue(date) {
		t.owedUpTo = date
		s.takeCensus(notesPerStep)
	}
	return OK
}

// fireDue fires some of the timers that are due on one clock.
func (s *Store) fireDue(c *clock, now, elapsed time.Duration) {
	if !c.anyDue(now) {
		return
	} else if s.level < RapidTimersLevel {
		s.fireFrom(c, c.next, now, s.allowance(fixedTimerWork, elapsed, c.next(), now))
		return
	}
	work := s.fireFrom(c, func() *deadlines { return &c.ordinary }, now, s.allowance(fixedTimerWork, elapsed, &c.ordinary, now))
	s.fireFrom(c, func() *deadlines { return &c.rapid }, now, max(s.rapidAllowance(c, elapsed, now)-work, leastAllowance/mostExcess))
}

// fireFrom fires a queue's timers, the earliest first, until it has done work of some weight.
func (s *Store) fireFrom(c *clock, queue func() *deadlines, now time.Duration, allowed int) (work int) {
	for work < allowed && queue().anyDue(now) && !s.inTransit(queue().first().row) {
		p := queue().first().row
		var r record
		r.parse(s.sessions.at(p))
		weight, events := s.recordWeight()+len(s.sessions.at(p))+s.indexingWork(s.sessions.at(p))+s.selective.eventWeight(), 0
		if !r.expired(s.now) {
			events = s.fire(p, &r, c == &s.timers.absolute, now)
		}
		if r.expired(s.now) {
			if s.level >= AllowancesLevel {
				work += s.expiryWeight(len(s.sessions.at(p)))
			}
			s.expire(p)
		}
		work += weight * max(events, 1)
	}
	s.hiddenWork += int64(work)
	s.effort[FiringTimers] += int64(work)
	return work
}

// fireBeforeExpiry fires the relative timers that came due no later than their session's deadline.
func (s *Store) fireBeforeExpiry(p row) {
	var r record
	if s.timers.relative.anyDue(s.now) && r.parse(s.sessions.at(p)) && r.labels.hasTimers() {
		s.fire(p, &r, false, r.deadline)
	}
}

// fire fires a session's timers that are due on one clock, and returns their number. It leaves r as the record then is.
func (s *Store) fire(p row, r *record, absolute bool, now time.Duration) int {
	for l := range r.labels.All() {
		if sc, ok := l.Schedule(); ok && absolute && sc.Expires && sc.Due <= now {
			now, r.deadline = sc.Due, max(s.now, 1)
		}
	}
	var fired []Event
	var kept Labels
	for l := range r.labels.All() {
		sc, ok := l.Schedule()
		switch {
		case !ok || sc.Absolute != absolute || sc.Due > now:
			kept = kept.Append(l)
		case !sc.Expires:
			due := sc.Due
			times, again := sc.pass(now)
			fired = append(fired, Event{Kind: Fired, Name: slices.Clone(l.Name), Count: times, due: due})
			if again {
				kept = kept.Append(sc.Label(l.Name))
			}
		}
	}
	r.labels = kept
	s.scratch = appendRecord(s.scratch[:0], r)
	s.sessions.replace(p, s.scratch)
	s.indexTimers(p, kept)
	s.deadlines.set(p, r.deadline)
	r.parse(s.sessions.at(p))
	slices.SortStableFunc(fired, func(a, b Event) int { return cmp.Compare(a.due, b.due) })
	for _, event := range fired {
		s.announce(event, p)
	}
	return len(fired)
}

// readTimers is a Get whose labels have the time that is left, and which has no value.
func (s *Store) readTimers(op *Op, res *Result) Status {
	status := s.get(&s.sessions, op.Key, op, res)
	res.Labels, res.Value = res.Labels.stoppedAt(s.now), nil
	return status
}

// levelOfParts returns the level that the writes of an Atomic op need.
func (op *Op) levelOfParts() (level int) {
	for _, part := range op.Parts() {
		level = max(level, part.Level())
		if part.IsCounter() {
			level = max(level, CountersLevel)
		}
	}
	return level
}
