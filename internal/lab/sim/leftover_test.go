package sim

import "testing"

func TestAGroupThatTheFleetNeverFormedDoesNotRestartByItself(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := serving(w)
		w.Leftover = true
		restart(&a, &b, &c, &d, &e)
		latched(w, a, "has not admitted it")
		recoverGroup(w, a)
	})
}

func TestAnEmptyDiskInAnAddedGroupDoesNotLatchAWaitForItsWitnesses(t *testing.T) {
	scenario(t, func(w *World) {
		five := servingWithWitnesses(w)
		savePastTails(w, "kept")
		setDown(w.Witnesses, true)
		restartAll(five)
		w.Leftover = true // an empty disk has no note of the grow
		five[0] = five[0].RestartOn(w.NewDirectory())
		awaitsWitnesses(w, five)
		setDown(w.Witnesses, false)
		seated(w, five...)
	})
}
