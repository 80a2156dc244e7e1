package marks

import "example.com/muster/internal/tuning/timers"

// A Scout finds out whether a voter that does not lead can reach enough holders to store a mark.
// That decides only who should lead.
type Scout struct {
	*Link
	query *query // nil while it rests
	next  timers.Timer
	// Failed means that the last period's query went unanswered, and that this one's has so far.
	Failed bool
}

// Work asks the holders once in each period, if that is wanted.
func (s *Scout) Work(wanted bool) {
	if !wanted {
		s.query, s.Failed = nil, false
	} else if s.query == nil || s.next.Over() {
		s.Failed = s.query != nil && !s.reaches()
		s.query, s.next = s.newQuery(0, nil), s.Timer.NextMark()
		s.query.ask()
	}
}

// Awaits reports whether a reply is to the scout's query.
func (s *Scout) Awaits(reply Message) bool { return s.query != nil && reply.Nonce == s.query.Nonce }

// Receive takes such a reply, and reports whether it is the one with which enough holders have answered.
func (s *Scout) Receive(reply Message) bool {
	if s.reaches() || reply.Mark != nil && !s.IsGenuine(*reply.Mark) {
		return false
	}
	s.query.Receive(reply)
	s.Failed = s.Failed && !s.reaches()
	return s.reaches()
}

func (s *Scout) reaches() bool { return s.query.isStored(s.query.Answered) }
