package succession

import (
	"testing"

	"example.com/muster/internal/protocol/roster"
)

func TestHoldUpsCountOnlyAgainstAVoterThatHasMoreThanTheOthers(t *testing.T) {
	for _, shared := range []bool{false, true} {
		var table holdUpTable
		for from := range roster.DataSlots {
			for to := range roster.DataSlots {
				for length := range lengths {
					if from != to && (shared || from == 0 || to == 0) {
						table.of[from][length][to] = 3
					}
				}
			}
		}
		for slot := range roster.DataSlots {
			if blamed := table.penalty(slot) > 0; blamed != (slot == 0 && !shared) {
				t.Errorf("[blame] all links are held up: %v, and slot %d is blamed: %v", shared, slot, blamed)
			}
		}
	}
}
