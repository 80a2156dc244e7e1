package upkeep

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
)

func TestAReplacementNeedsRoomForItsGroupsSessions(t *testing.T) {
	leader := &adminapi.Status{Status: voter.Status{Role: voter.Leader}, StoreBytes: 100 << 20}
	g := &admin.Group{Slots: []admin.Process{{Condition: admin.Leader, Status: leader}}}
	for disk, fits := range map[adminapi.Usage]bool{
		{DiskSize: 1 << 30, DiskFree: 99 << 20}:  false,
		{DiskSize: 1 << 30, DiskFree: 100 << 20}: true,
		{}:                                       true, // it could not be measured
	} {
		if err := checkRoomForCopy(g, "db1:7000", disk); (err == nil) != fits {
			t.Errorf("with %+v: %v", disk, err)
		}
	}
}

// expectReplaceSays runs a replace whose claimant is never seated, and has the free room that edit returns.
func expectReplaceSays(t *testing.T, edit func(*adminapi.Status) (diskFree int64), parts ...string) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			free := edit(s)
			if s.Slot == 4 {
				s.Role, s.State, s.Usage = voter.NoRole, voter.Joining, adminapi.Usage{DiskSize: 1 << 30, DiskFree: free}
			}
			return true
		}
		ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
		defer cancel()
		_, err := Replace(ctx, m.Client, fleet.Voter{Slot: 4}, f.Config.Addr(0, 4))
		for _, part := range parts {
			if !strings.Contains(fmt.Sprint(err), part) {
				f.T.Errorf("it should have said %q: %v", part, err)
			}
		}
	})
}

func TestReplaceTriesADiskThatIsSmallerThanTheStoreInMemory(t *testing.T) {
	expectReplaceSays(t, func(s *adminapi.Status) int64 { return s.StoreBytes / 2 }, "the order stands", "of disk free")
}

func TestReplaceRefusesADiskThatIsSmallerThanItsLeadersSnapshot(t *testing.T) {
	expectReplaceSays(t, func(s *adminapi.Status) int64 {
		s.CopyBytes = 12 << 20
		return 11 << 20
	}, "no order was given", "muster discard")
}
