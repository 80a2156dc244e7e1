package session

import "time"

// A take-over can make events far faster than any consumer reads them. So a step of it ends before a handover whose events
// could cost a working consumer some of its own, even if the step has then handed over nothing. The client calls again.

// WaitingTakeOversLevel is the feature level of that rule.
const WaitingTakeOversLevel = EighthLevel

// A consumer counts as working for liveTime after any acknowledgement, or after the first event once it had read all.
// That is the five seconds that it may take for a page, and the time until it is woken.
const liveTime = 6 * time.Second

// Below that level, and from pacedTakeOversLevel, a step that begins with a full buffer hands over one session.
const pacedTakeOversLevel, briefLiveTime = 6, 2 * time.Second

func (s *Store) keepLive(f *feed) {
	if s.level >= WaitingTakeOversLevel {
		f.liveUntil = s.now + liveTime
	} else if s.level >= pacedTakeOversLevel {
		f.liveUntil = s.now + briefLiveTime
	}
}

// handsOverSingly reports whether a step of such a level is to hand over only one session.
func (s *Store) handsOverSingly() bool {
	most := s.eventBuffer() * 3 / 4
	if s.level < pacedTakeOversLevel || s.level >= WaitingTakeOversLevel || s.selective.bytes() <= most {
		return false
	}
	for _, f := range s.selective.feeds {
		if f.bytes > most/int64(len(s.selective.feeds)) && s.now < f.liveUntil {
			return true
		}
	}
	return false
}

// mustAwaitConsumers reports whether the handover of a session, whose record has some size, must be left for a later step.
func (s *Store) mustAwaitConsumers(r *record, size int) bool {
	if s.level < WaitingTakeOversLevel {
		return false
	}
	budget, feeds := s.eventBuffer(), s.selective.feeds
	eventBytes := func(f *feed) int64 {
		if !f.selection.wants(HandedOver, r.key) {
			return 0
		}
		return int64(eventOverhead + eventHeaderBytes + len(r.owner) + size - len(r.value)*int(bit(!f.selection.values)))
	}
	var added, unread int64 // by this handover, and in the feeds that it adds to
	for _, f := range feeds {
		if n := eventBytes(f); n > 0 {
			added, unread = added+n, unread+f.bytes
		}
	}
	// A quarter of the buffer is left for other writes. If other consumers have filled the rest, the take-over may use a part of that.
	most, total := budget*3/4, s.selective.bytes()+added
	if added == 0 || total <= most || unread <= budget/16 && total <= budget {
		return false
	}
	// The consumer that has most is the one to lose events. One that is losing them anyway would hold the take-over up for ever.
	for _, f := range feeds {
		isWorking := s.now < f.liveUntil && f.consumers[0].cursor >= f.first
		if isWorking && f.bytes > 0 && f.bytes+eventBytes(f) > most/int64(len(feeds)) {
			return true
		}
	}
	return false
}
