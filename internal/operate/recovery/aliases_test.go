package recovery

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func has(unsorted []keyspace.Range, hashSlot int) bool {
	return slices.ContainsFunc(unsorted, func(r keyspace.Range) bool { return r.First <= hashSlot && hashSlot <= r.Last })
}

// The target of such a move is closed too, and the repair reopens it. So it must have repaired those hash slots.
func TestARepairCoversHashSlotsThatLeaveAClosedGroupWhileItLooks(t *testing.T) {
	admintest.WithFleet(t, 2, func(f *admintest.Fleet, m *moves.Mover) {
		const alias = "{b}"
		hashSlot, answers := keyspace.HashSlot([]byte(alias)), 0
		move, err := keyspace.NewMove(f.Config.Name, f.Owners, 1, keyspace.Range{First: hashSlot, Last: hashSlot})
		require.NoError(t, err)
		f.Edit = func(s *adminapi.Status) bool {
			if s.Group == 0 {
				s.Unrepaired = []session.Recovery{{Group: 0, Era: 2}}
			}
			if s.Group < 2 {
				answers++
			}
			if answers == 10 {
				f.Owners = f.Owners.With(move.HashSlots...)
			}
			return true
		}
		repair, err := BeginAliasRepair(f.T.Context(), m.Client)
		require.NoError(t, err)
		if move.Source != 0 || repair.Map.Owner(hashSlot) != 1 {
			t.Fatalf("hash slot %d has gone from group %d to %d", hashSlot, move.Source, repair.Map.Owner(hashSlot))
		}
		if closed := repair.Closed(); !has(closed, hashSlot) || has(closed, keyspace.HashSlots-1) {
			t.Errorf("the hash slots to repair are %v", closed)
		}
		if !repair.MayHaveLostReservation(alias) {
			t.Error("the alias is not in doubt")
		}
	})
}
