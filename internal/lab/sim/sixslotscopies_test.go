//go:build full

package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// A and B promise, and the other four seat copies of their disks, which lack that promise. If C, D and E then
// completed the roll call, those copies, F and two restored disks would be five slots that know nothing of it.
func TestARollCallOfSixDoesNotOutlastHandoffs(t *testing.T) {
	scenario(t, func(w *World) {
		w.Timing.Promise = time.Hour // as if the coordinator were very slow
		six := servingSix(w)
		kept, at := save(w, "saved"), int(w.referee.term%roster.MaxSlots) // that slot's next term is the furthest
		slot := func(i int) *Process { return six[(at+i)%roster.MaxSlots] }
		a, b, c, d, e, f := slot(0), slot(1), slot(2), slot(3), slot(4), slot(5)
		copyOfA, copyOfB := a.Dir.Copy(), b.Dir.Copy()

		onlyCoordinator(w, a.Slot)
		leftOut := w.Catch(func(m Packet) bool { return is[message.Answer](m) && m.From == f })
		promises, noRaft := w.Catch(is[message.Prepare]), w.Catch(is[message.Raft])
		w.Await("the roll is called without F", func() bool { return len(promises.Caught) >= 4 })
		promises.Release(b)
		w.Run(100 * ms)
		leftOut.Lift()
		noRaft.Lift()
		heirs := []*Process{a.Twin(copyOfA), b.Twin(copyOfB)}
		w.Isolate(a, b)
		seated(w, heirs...)
		w.Idle(time.Minute)
		w.Run(second)
		oldC, oldD := c.Dir.Copy(), d.Dir.Copy()

		w.Isolate(heirs[0], heirs[1], f)
		pause(heirs[0], heirs[1], f)
		founding := w.Catch(is[message.Chunk])
		w.Run(3 * second)
		before := w.Count("roll call: promise made")
		promises.Release(c, d, e)
		w.Run(second)
		w.Require("all five have promised, of which two are unsound", w.Count("roll call: promise made") == before+3 && w.Unsound() == 2)

		kill(a, b, e)
		promises.Lift()
		founding.Lift()
		w.Timing = timers.Default()
		w.Heal()
		resume(heirs[0], heirs[1], f)
		seated(w, c.RestartOn(oldC), d.RestartOn(oldD))
		kept()
		e.Restart()
	})
}
