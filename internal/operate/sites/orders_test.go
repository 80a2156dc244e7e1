package sites

import (
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
)

func TestNoStandInIsSeatedOnAHostThatLacksRoom(t *testing.T) {
	for lacking, usage := range map[string]adminapi.Usage{
		"disk":   {DiskSize: 1 << 40, DiskFree: 1 << 20, MemoryFree: 1 << 40},
		"memory": {DiskSize: 1 << 40, DiskFree: 1 << 40, MemoryFree: 1 << 20},
	} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			f.Edit = func(s *adminapi.Status) bool {
				s.Standby, s.Usage = s.Slot == 4, usage
				return true
			}
			o := &Operator{client: m.Client, Patience: m.Patience, Report: f.T.Logf}
			err := o.take(f.T.Context(), nil, Step{Seat, fleet.Voter{Slot: 4}, Post{Addr: f.Config.Addr(0, 4)}})
			wantError(f.T, err, "of "+lacking+" free")
		})
	}
}
