package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
)

// In these scenarios an operator names as dead what is only out of reach.

func TestOpenBugAGroupThatWasWronglyNamedAsDeadIsASecondOwner(t *testing.T) {
	t.Parallel()
	both := false
	_, err := Play(Options{Seed: 1}, func(w *World) {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		f.StartLoad(time.Hour)
		save(w, "ue")
		source := f.BackUp()
		moveTo(f, 1)
		f.LoseFolder()
		f.unheard, f.tamper = []int{1}, forgetRoutes
		f.Disaster(w, source)
		f.Excuse()
		both = f.Within(10*second, func() bool {
			return askGroup(f, 0, get("ue")).Refusal == nil && askGroup(f, 1, get("ue")).Refusal == nil
		})
	})
	require.NoError(t, err)
	openbug.Shows(t, both, "two groups answer for one session")
}
