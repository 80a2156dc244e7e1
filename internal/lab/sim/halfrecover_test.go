package sim

import (
	"testing"

	"example.com/muster/internal/store/witness"
)

// The new era dies before its first note, so the records still list each other, and only one has a grant for it.
func TestOpenBugARecoverThatIsCutShortLatchesWhenItsDeadWitnessReturns(t *testing.T) {
	showsOpenBug(t, "a group that has lost nothing says that it has been rolled back", func(w *World) bool {
		five := atRestWithWitnesses(w, 2)
		kept := save(w, "saved")
		w.Witnesses[0].Down = true
		restartAll(five)
		waitsBecause(w, five[0], "do not answer")
		notes := w.CatchQueries(isRequest(witness.Note))
		recoverGroup(w, five[0])
		kill(five...)
		notes.Lift()
		w.Witnesses[0].Down = false
		restartAll(five)
		latched(w, five[0], "the best log is of another founding")
		recoverGroup(w, five[0])
		seated(w, five...)
		kept()
		return true
	})
}
