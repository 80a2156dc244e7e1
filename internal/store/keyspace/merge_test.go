package keyspace

import "testing"

// An old copy of the folder may have a move as unfinished whose source has since been retired, and will never answer.
func TestOnlyRetirementEndsTheMoveOfASilentSource(t *testing.T) {
	move, err := NewMove("fleet", Even(2), 0, Even(2).RangesOf(1)...)
	if err != nil {
		t.Fatal(err)
	}
	for inService, unfinished := range []int{1, 0, 1} {
		e := Evidence{Fleet: "fleet", InService: inService, Holdings: map[int]*Holding{0: {Serving: true, Moved: move.HashSlots}}}
		if l := e.Merge(Ledger{Finished: Even(2), Unfinished: []Move{move}}); len(l.Unfinished) != unfinished {
			t.Errorf("with InService at %d, these moves are unfinished: %v", inService, l.Unfinished)
		}
	}
}
