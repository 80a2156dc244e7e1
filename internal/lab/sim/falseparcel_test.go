package sim

import (
	"testing"

	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/session"
)

// The thief has the source's keys, so its batches pass for the source's. They have the true order, and no sessions.
func TestOpenBugATargetInstallsAParcelThatAThiefHasMadeUp(t *testing.T) {
	showsOpenBug(t, "the move has finished without its session", func(w *World) bool {
		f := NewFleet(w, 1, 2)
		f.FormAll()
		save(f.World, "ue")
		f.catch = func(b *courier.Batch) bool {
			b.Pieces = make([][]byte, len(b.Pieces))
			return false
		}
		f.Finish(f.Sign(1, ue))
		return f.Do(get("ue")).Status == session.NotFound
	})
}
