package moves_test

import (
	"maps"
	"testing"

	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
)

func TestAResizeMovesALargeHashSlotOnlyIfItMust(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		const last, size = keyspace.HashSlots - 1, 100 << 20
		f.Bytes = map[int]int64{0: size, 855: size, last: size}
		for hashSlot := 1000; hashSlot < 2000; hashSlot++ {
			f.Bytes[hashSlot] = 1 << 20
		}
		for goal, want := range map[int]map[int]int64{1: {last: size}, 2: {}, 3: {}, 50: {}} {
			p, err := m.NewResize(f.T.Context(), goal)
			require.NoError(t, err)
			if got := p.LargeHashSlots(); !maps.Equal(got, want) || p.After.Owner(0) != 0 || p.After.Owner(855) != 0 {
				t.Errorf("a resize to %d groups names %v, and leaves %v", goal, got, p.After.Ranges())
			}
			if least := (&moves.Plan{Transfers: p.Before.Balance(goal)}).HashSlots(); p.HashSlots() != least || len(p.After.Balance(goal)) > 0 {
				t.Errorf("a resize to %d groups moves %d hash slots for %d, and leaves %v", goal, p.HashSlots(), least, p.After.Ranges())
			}
		}
	})
}

func TestAGrowMovesDataThatIsAllInLargeHashSlots(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		const tenants = 40
		f.Bytes = map[int]int64{}
		for i := range tenants {
			f.Bytes[i*400] = int64(5<<20 + i*7%tenants)
		}
		p, err := m.NewResize(f.T.Context(), 2)
		require.NoError(t, err)
		if moved := len(p.LargeHashSlots()); moved < tenants/3 {
			t.Errorf("it moves %d of %d tenants", moved, tenants)
		}
	})
}

func TestAResizeIsNotRefusedForTheRangesThatSparingWouldLeave(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Bytes = map[int]int64{}
		for hashSlot := 0; hashSlot < keyspace.HashSlots; hashSlot += 3 {
			f.Bytes[hashSlot] = 100 << 20
		}
		_, err := m.NewResize(f.T.Context(), 3)
		require.NoError(t, err)
	})
}

func TestOpenBugAShrinkMovesALargeHashSlotInOnePiece(t *testing.T) {
	var large map[int]int64
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		f.Bytes = map[int]int64{keyspace.HashSlots - 1: 100 << 20}
		p, err := m.NewResize(f.T.Context(), 1)
		require.NoError(t, err)
		large = p.LargeHashSlots()
	})
	openbug.Shows(t, len(large) > 0, "it freezes these hash slots until so many bytes have arrived: %v", large)
}
