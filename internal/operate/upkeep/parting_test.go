package upkeep

import (
	"context"
	"errors"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
)

func TestAWitnessHasLeftOnlyIfItsRosterShowsThat(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		check := func(verdict error) error {
			return checkParted(context.Background(), m.Client, func([]roster.Process) error { return verdict })
		}
		require.NoError(f.T, check(nil))
		require.ErrorSays(f.T, check(errors.New("left behind")), "not seen to have moved")
		f.Edit = func(*adminapi.Status) bool { return false }
		require.ErrorSays(f.T, check(nil), "not seen to have moved")
	})
}
