package evidence

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
)

// Release 939c3e24 stored such refusals, and disks may still hold them.
func TestARefusalThatNamesNoEntryHoldsUntilTheBestLogHasPassedItsRevision(t *testing.T) {
	best := Summary{Roster: &roster.Roster{Era: 5}}
	refused := Respondent{Storage: Summary{Unconfirmed: Refusal{Revision: best.Roster.Revision(0)}}}
	if !best.predates(&refused) {
		t.Error("[lost-write] a log of the refused revision lifts the refusal")
	}
	best.Roster.Seats[0].Version++
	if best.predates(&refused) {
		t.Error("[liveness] a later log does not lift it")
	}
}
