package upkeep

import (
	"context"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
)

func TestASlotHasLeftAHostOnlyOnceItIsServedWithAnothersCertificate(t *testing.T) {
	for shown, want := range map[string]bool{"new": true, "old": false, "": false, "down": false} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			f.Edit = func(s *adminapi.Status) bool {
				s.Credentials.Host = shown
				return shown != "down" || s.Slot != 1
			}
			if got := hasLeft(m.Look(context.Background(), 0)[0], fleet.FormerSlot{Voter: fleet.Voter{Slot: 1}, Host: "old"}); got != want {
				t.Errorf("with %q: got %v", shown, got)
			}
		})
	}
}
