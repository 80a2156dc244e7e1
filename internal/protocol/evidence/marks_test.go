package evidence

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// A founding is made from the chosen five, so what only another process holds would be lost.
func TestAMarkIsNotCoveredByALogThatTheRollCallWouldLeaveOut(t *testing.T) {
	const era = 5
	var voters [roster.Slots]roster.Occupant
	for slot := range voters {
		voters[slot].Process = roster.Process{Slot: slot, Boot: roster.BootKey{byte(1 + slot)}}
	}
	r := new(roster.Roster)
	r.Found(roster.Founding{Era: era, Index: 1, ByOperator: true}, voters)
	logUpTo := func(index uint64) Summary { return Summary{Roster: r, Last: storage.EntryID{Term: era, Index: index}} }

	longest := logUpTo(30)
	s := Survey{Marks: marks.Set{{History: longest.History()}}}
	for _, seat := range r.Seats {
		s.Respondents = append(s.Respondents,
			Respondent{Process: seat.Voter.Process, Live: r.Incarnation(seat.Voter), Storage: logUpTo(10)})
	}
	s.Respondents = append(s.Respondents,
		Respondent{Process: roster.Process{Boot: roster.BootKey{9}}, Storage: longest})
	if v := s.Weigh(Policy{IsDeadlock: func(time.Duration) bool { return false }}); len(v.Uncovered) != 1 {
		t.Errorf("[rolled-back] the mark counts as covered, and the doubts are %q", v.Doubts)
	}
}
