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

func TestAnEmptyDiskInAnAddedGroupDoesNotLatchAWaitForItsHolders(t *testing.T) {
	scenario(t, func(w *World) {
		five, holders := marked(w)
		saveAndMark(w, "kept")
		setDown(holders, true)
		restartAll(five)
		w.Leftover = true // an empty disk has no note of the grow
		five[0] = five[0].RestartOn(w.NewDirectory())
		awaitsHolders(w, five)
		setDown(holders, false)
		seated(w, five...)
	})
}
