package sim

import (
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/tuning/timers"
)

func TestACopyOfAPausedVoterWaitsWhileItsPortIsOpen(t *testing.T) {
	begin := func(w *World, pausesLeader bool) (original, clone *Process) {
		w.Timing.Pause = timers.Default().Pause
		leader, original, _, _, _ := serving(w)
		if pausesLeader {
			original = leader
		}
		original.Pause()
		clone = original.Twin(original.Dir.Copy())
		w.Throughout(40*second, "the copy is not seated", func() bool { return !clone.Seated() })
		return original, clone
	}
	for name, pausesLeader := range map[string]bool{"a leader wakes": true, "a follower wakes": false} {
		variant(t, name, func(w *World) {
			original, clone := begin(w, pausesLeader)
			original.Resume()
			w.Await("the copy is refused", clone.Is(voter.Refused))
			w.Require("the original has its slot", original.Seated())
		})
	}
	variant(t, "it is killed", func(w *World) {
		original, clone := begin(w, false)
		original.Kill()
		w.Require("the claimant is seated at once", w.Within(3*second, clone.Seated))
	})
	variant(t, "it hangs for good", func(w *World) {
		original, clone := begin(w, false)
		w.Require("the claimant is seated after the minute", w.Within(25*second, clone.Seated))
		original.Kill()
	})
}

// The incumbent is cut off just until its copy has been admitted. From the pause on its port is open.
func TestAPauseHoldsUpNoHandoffThatHasBegunWithoutAnOperator(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		for _, step := range []string{"admit", "retire", "seat"} {
			variant(t, role+" at "+step, func(w *World) {
				w.Timing.Pause = timers.Default().Pause
				old, follower, _, _, _ := serving(w)
				if role == "follower" {
					old = follower
				}
				kept, at := save(w, "saved"), old.Beside(old.Dir.Copy())
				w.Isolate(old)
				heir := w.Start(at)
				w.AwaitNext("handoff: " + step)
				old.Pause()
				w.Heal()
				w.Require("the handoff ends at once", w.Within(3*second, heir.Seated))
				w.Run(40 * second)
				old.Resume()
				w.Throughout(second, "the original is not ready", func() bool { return !old.Ready() })
				w.Await("the original is refused", old.Is(voter.Refused))
				kept()
			})
		}
	}
}

func TestOpenBugARollCallSeatsTheCopyOfAPausedVoter(t *testing.T) {
	showsOpenBug(t, "the copy is ready within the pause", func(w *World) bool {
		w.Timing.Pause = timers.Default().Pause
		a, b, c, d, original := serving(w)
		original.Pause()
		kill(a, b, c, d)
		clone := original.Twin(original.Dir.Copy())
		restart(&a, &b, &c, &d)
		return w.Within(40*second, clone.Ready)
	})
}

func TestAVoterThatMovesDoesNotWaitForAPortThatIsNotItsOwn(t *testing.T) {
	for name, leave := range map[string]func(*World, *Process){
		"its machine is dark": func(_ *World, p *Process) { p.Vanish() },
		"another process has the port": func(w *World, p *Process) {
			p.Vanish()
			at := p.Place
			at.Slot, at.Dir = (p.Slot+1)%5, w.NewDirectory()
			stranger := w.Start(at)
			w.Catch(func(p Packet) bool { return p.From == stranger }) // or its claim would tell of the address
		},
	} {
		variant(t, name, func(w *World) {
			w.Timing.Pause = timers.Default().Pause
			_, b, _, _, _ := serving(w)
			leave(w, b)
			moved := b.Twin(b.Dir)
			w.Require("it is seated at once", w.Within(3*second, moved.Seated))
		})
	}
}
