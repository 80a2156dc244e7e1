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
