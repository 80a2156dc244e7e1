package evidence

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// A survey that misses nobody ends at once, and the copies would get the slots of those that are about to wake.
func TestAFencedSurveyWaitsForTheOthersOnceOneOfThreeHasWoken(t *testing.T) {
	best, s := &Summary{Roster: &roster.Roster{Era: 7}}, &Survey{}
	for slot := range roster.DataSlots {
		p := roster.Process{Slot: slot, Boot: roster.BootKey{byte(slot + 1)}}
		best.Roster.Seats[slot].Voter = roster.Occupant{Process: p, Generation: 1}
		if slot >= 2 {
			s.Respondents = append(s.Respondents, Respondent{Process: p})
		}
	}
	v := Verdict{Records: &RecordSet{}}
	v.awaitAbsentees(s, best, Policy{})
	if len(v.Unaccounted) != 2 || len(v.Doubts) > 0 {
		t.Errorf("[fenced] it waits for %v, with the doubts %v", v.Unaccounted, v.Doubts)
	}
}
