package session

import (
	"testing"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// alignOp is what a build of feature level 4 logged.
func alignOp(group int, digest uint64, l *ledger) *Op {
	return &Op{Kind: Align, Limit: group, Fence: digest, Cursor: uint64(len(l.Kept)), Value: binfmt.JSON(l)}
}

func TestAnEarlierReleasesAlignUnpacksWhatItKeepsAndFreezesItAgain(t *testing.T) {
	s, frozen := New(), lowerHalf()
	do(s, Op{Kind: Set, Key: []byte("b")})
	do(s, Op{Kind: Set, Key: []byte("a")})
	do(s, *MoveOp(Freeze, frozen))
	finished := keyspace.Even(1).With(keyspace.Range{Last: keyspace.HashSlots - 1, Epoch: 2})
	onward, _ := keyspace.NewMove(frozen.Fleet, finished, 2, frozen.HashSlots...)
	told := &ledger{Finished: finished, Unfinished: []keyspace.Move{onward}, Kept: frozen.HashSlots}

	if stage := do(s, *alignOp(0, keyspace.Unmoved, told)).Stage; stage != keyspace.Conflicting || s.Len() != 1 {
		t.Fatalf("under an old digest it is %s, and leaves %d sessions", stage, s.Len())
	}
	do(s, *alignOp(0, s.moves.digest, told))
	if h := s.Holding(0); s.Len() != 0 || len(h.Moves) != 1 || !h.Moves[0].Equal(&onward) || h.SessionsIn(onward.HashSlots...) != 1 {
		t.Errorf("it has %d sessions, and holds %+v", s.Len(), h)
	}
}
