package upkeep

import (
	"context"
	"errors"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/operate/moves"
)

func TestNoTurnIsTakenFromAMinority(t *testing.T) {
	for reached, want := range map[int]error{2: ErrTurnUnheard, 3: nil} {
		admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
			f.Edit = func(s *adminapi.Status) bool { return s.Slot < reached }
			if err := InTurn(context.Background(), m, func(context.Context) error { return nil }); !errors.Is(err, want) {
				t.Errorf("with %d voters in reach: got %v, want %v", reached, err, want)
			}
		})
	}
}
