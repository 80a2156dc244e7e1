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

func TestReplaceTriesADiskThatIsSmallerThanTheStoreInMemory(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			if s.Slot == 4 {
				s.Role, s.State, s.Usage = voter.NoRole, voter.Joining, adminapi.Usage{DiskSize: 1 << 30, DiskFree: s.StoreBytes / 2}
			}
			return true
		}
		ctx, cancel := context.WithTimeout(f.T.Context(), time.Minute)
		defer cancel()
		_, err := Replace(ctx, m.Client, fleet.Voter{Slot: 4}, f.Config.Addr(0, 4))
		if said := fmt.Sprint(err); !strings.Contains(said, "the order stands") || !strings.Contains(said, "of disk free") {
			f.T.Errorf("it should have given the order, and then named the disk: %s", said)
		}
	})
}
