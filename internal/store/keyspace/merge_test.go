package keyspace

import (
	"crypto/ed25519"
	"testing"
)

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

// The folder is from before the move, and a new leader of the target has yet to store a mark. The source will never answer.
func TestAnUnmarkedInstallFromARetiredGroupIsFinishedOnceItIsMarked(t *testing.T) {
	operator := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	move, err := NewMove("fleet", Even(3), 0, Even(3).RangesOf(2)...)
	if err != nil {
		t.Fatal(err)
	}
	target := &Holding{Serving: true, Unmarked: true, Moved: move.HashSlots, Deed: NewDeed(Even(3).With(move.HashSlots...), 0, operator)}
	e := Evidence{Fleet: "fleet", InService: 2, Operators: []ed25519.PublicKey{operator.Public().(ed25519.PublicKey)}, Holdings: map[int]*Holding{0: target}}
	l := e.Merge(Ledger{Finished: Even(3)})
	if len(l.Unfinished) != 1 {
		t.Fatalf("without a mark, these moves are unfinished: %v", l.Unfinished)
	}
	target.Unmarked = false
	if l = e.Merge(l); len(l.Unfinished) != 0 || len(l.Finished.RangesOf(2)) != 0 {
		t.Errorf("with a mark, %v are unfinished, and group 2 has %v", l.Unfinished, l.Finished.RangesOf(2))
	}
}
