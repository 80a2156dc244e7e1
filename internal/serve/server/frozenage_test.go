package server

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// A move's age is in the log's time, which stands still while the group waits for its marks.
func TestAFrozenMoveAgesWhileMarksAreLate(t *testing.T) {
	frozen := []voter.MoveStatus{{Stage: keyspace.Frozen, Seconds: 3}}
	for want, s := range map[float64]voter.Status{
		3:  {Moves: frozen, MarksLate: 1},
		25: {Moves: frozen, MarksLate: 25},
		0:  {MarksLate: 25},
	} {
		if got, _ := agesOfMoves(&s); got != want {
			t.Errorf("with %d frozen moves and marks %d s late, the age is %v, not %v", len(s.Moves), s.MarksLate, got, want)
		}
	}
}
