package sim

import (
	"testing"
	"time"
)

// standBy starts an empty process at the second home of p's slot.
func standBy(w *World, p *Process) *Process {
	standby := w.launch(p.Beside(w.NewDirectory()))
	standby.Standby = true
	standby.boot()
	return standby
}

func TestAStandbyTakesNoSlotFromASilentIncumbentUntilItIsNamed(t *testing.T) {
	scenario(t, func(w *World) {
		_, b, _, _, _ := serving(w)
		kept := save(w, "session")
		heir := standBy(w, b)
		b.Pause()
		w.Throughout(3*w.Timing.SilentForRebuild, "the slot stays where it is", b.Seated)
		b.Resume()
		w.Replace(heir)
		seated(w, heir)
		kept()
	})
}

func TestAStandbyIsNotARollCallsEmptySlotUntilItIsNamed(t *testing.T) {
	scenario(t, func(w *World) {
		w.Be(LoneWitness)
		a, b, c, d, e := serving(w)
		kept := save(w, "session")
		heir := standBy(w, e)
		e.Vanish()
		restart(&a, &b, &c, &d)
		latched(w, a, "slot 4 has no process")
		w.Throughout(10*time.Second, "no era is founded", func() bool { return !a.Seated() })
		w.Replace(heir)
		kept()
	})
}
