package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/protocol/message"
)

// All five restart on their own disks, two of them at each other's IP address while their names still lead to the old
// ones. The founder's connections are reset once, so the order to begin the era also goes to whoever has its name.
func TestAPromiserOfAnotherSlotDoesNotFoundTheEraToo(t *testing.T) {
	scenario(t, func(w *World) {
		a, b, c, d, e := w.Form()
		w.Run(second)
		era := w.Roster().Era
		kill(a, b, c, d, e)

		surveys := onlyCoordinator(w, e.Slot)
		lastReport := w.Catch(func(p Packet) bool {
			answer, ok := p.Body.(*message.Answer)
			return ok && p.From.Slot == d.Slot && answer.Level != 0
		})
		atA, atB := a.Place, b.Place
		atA.bound, atA.socket, atB.bound, atB.socket = b.bound, b.socket, a.bound, a.socket
		w.NameDelay = 5 * second
		a = w.Start(atA)
		w.Start(atB)
		w.NameDelay = 0
		restart(&c, &d, &e)
		w.Await("the last report is on its way", func() bool { return len(lastReport.Caught) > 0 })
		w.Run(20 * ms)
		w.hangUp(a)
		lastReport.Lift()
		lastReport.Release(e)
		w.Await("a new era is in effect", func() bool { return w.Roster().Era != era })
		surveys.Lift()
		w.StartLoad(400 * ms)
		w.Run(10 * second)
	})
}

// A voter and its copy have one name, and have promised one term to two ballots.
func TestAPromiserOfAnotherBallotDoesNotFoundTheEraToo(t *testing.T) {
	scenario(t, twoBallotsWithOneTerm)
}

func twoBallotsWithOneTerm(w *World) {
	a, b, c, d, e := w.Form()
	w.Run(second)
	promised := func(p *Process) func() bool {
		return func() bool { return strings.Contains(p.Status().Reason, "has promised") }
	}
	kill(a, b, c, d, e)
	copied := a.Dir.Copy()

	// The coordinator dies when only slot 0 has had its call, so the next call has the same term.
	surveys := onlyCoordinator(w, e.Slot)
	calls := w.Catch(is[message.Prepare])
	restart(&a, &b, &c, &d, &e)
	w.Await("the roll is called", func() bool { return len(calls.Caught) > 0 })
	e.Kill()
	calls.Release(a)
	calls.Caught = nil
	w.Await("slot 0 has promised", promised(a))

	// The next survey hears the copy, and not the original, to which their name still leads.
	w.NameDelay = time.Hour
	clone := w.Start(a.Namesake(copied))
	w.NameDelay = 0
	late := w.Catch(func(p Packet) bool { return is[message.Survey](p) && p.To == a })
	restart(&e)
	w.Await("the roll is called again", func() bool { return len(calls.Caught) > 0 })
	calls.Lift()
	calls.Release(clone)
	w.Await("the copy has promised", promised(clone))

	// With no link to the copy, a message for it goes to its bound address and also to its name.
	report := w.Catch(func(p Packet) bool {
		answer, ok := p.Body.(*message.Answer)
		return ok && p.From == d && answer.Level != 0
	})
	w.hangUp(clone)
	calls.Release(b, c, d)
	w.Await("the last report is on its way", func() bool { return len(report.Caught) > 0 })
	w.Run(20 * ms)
	slow := w.Catch(func(p Packet) bool { return is[message.Chunk](p) && p.From == clone })
	report.Lift()
	w.hangUp(clone)
	report.Release(e)
	w.Await("the copy sends its founding", func() bool { return len(slow.Caught) > 0 })
	w.Run(20 * ms)
	for _, trap := range []*Trap{surveys, late, slow} {
		trap.Lift()
	}
	w.StartLoad(400 * ms)
	w.Run(10 * second)
}

// This is the random run with many more roll calls, in which nearly every message of a roll call also goes astray.
func TestRandomRollCallsWithStrayMessages(t *testing.T) {
	count := seedsByTier(2, 60)
	printIfVerbose(play(t, count, func(w *World) {
		m := newAdversary(w)
		m.strays, m.reckless, w.ManualRollCall = 1, false, false
		for i := range faults {
			if f := &faults[i]; f.name == "power cut of all hosts" || f.name == "drain" {
				m.menu = append(m.menu, slices.Repeat([]*fault{f}, 1+len(m.menu)/6)...)
			}
		}
		m.run()
	}))
}
