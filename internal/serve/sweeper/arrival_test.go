package sweeper

import (
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func TestTheGraceBeginsAgainForAHashSlotThatArrives(t *testing.T) {
	moved, resident, m := []byte("a"), []byte("b"), keyspace.Even(2) // of groups 1 and 0
	a := ages{owners: func() keyspace.Map { return m }}
	a.saw(1, time.Time{})
	a.saw(1, time.Time{}.Add(grace))
	hashSlot := keyspace.HashSlot(moved)
	m = m.With(keyspace.Range{First: hashSlot, Last: hashSlot, Epoch: 1})
	for i, want := range []bool{true, true, false} {
		a.saw(1, time.Time{}.Add(2*grace+time.Duration(i)*grace/2))
		if a.hasJustArrived(moved, 0) != want || a.hasJustArrived(resident, 0) {
			t.Errorf("at sighting %d, the moved one is spared (%t), and so is the other (%t)", i, a.hasJustArrived(moved, 0), a.hasJustArrived(resident, 0))
		}
	}
}
