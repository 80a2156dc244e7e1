package sim

import (
	"testing"
	"time"

	"example.com/muster/internal/protocol/orders"
)

// With two slots down no roll call is possible, so the election itself must succeed.
func TestThreeVotersElectALeaderHoweverSlowlyOneOfThemVotes(t *testing.T) {
	for _, sync := range []time.Duration{1500 * ms, 3 * second, 10 * second} {
		variant(t, sync.String(), func(w *World) {
			a, b, _, _, slow := serving(w)
			w.Idle(100 * time.Hour)
			slow.Dir.Slow(Slowness{Sync: sync})
			kill(a, b)
			// The slow voter may win, but it then hands over.
			serves := func() bool { leader := w.Leader(); return leader != nil && leader != slow && leader.Ready() }
			began := w.Now()
			for w.Run(second); !serves(); w.Run(second) {
				w.Require("a quick voter leads within a hundred syncs", w.Now()-began < 100*sync)
			}
			leader := w.Leader()
			w.Throughout(60*second, "it goes on leading", func() bool { return w.Leader() == leader })
			w.mendDisks()
			a.Restart()
			b.Restart()
		})
	}
}

func TestAQuickLeaderWaitsForTheSlowFollowersThatItsQuorumNeeds(t *testing.T) {
	for _, sync := range []time.Duration{2 * second, 4 * second, 10 * second} {
		variant(t, sync.String(), func(w *World) {
			a, _, c, d, e := serving(w)
			w.Idle(100 * time.Hour)
			for _, p := range []*Process{c, d, e} {
				p.Dir.Slow(Slowness{Sync: sync})
			}
			op := create(w, "patient")
			for attempts := 1; ask(w, a, op).Refusal != nil; attempts++ {
				w.Require("one of ten attempts at a write is answered", attempts < 10)
			}
			w.mendDisks()
		})
	}
}

func TestSurveysLeaveAVoterThatReadsSlowlyTimeForAnElection(t *testing.T) {
	scenario(t, func(w *World) {
		w.ManualRollCall = true // or a roll call would do instead
		a, b, _, _, slow := serving(w)
		w.Idle(100 * time.Hour)
		slow.Dir.Slow(Slowness{Log: 5 * second, Sync: 300 * ms})
		restart(&a, &b)
		for _, p := range []*Process{a, a, b, b} { // each runs surveys of its own
			p.Twin(p.Dir.Copy())
		}
		w.Run(20 * second)
		serves := func() bool { leader := w.Leader(); return leader != nil && leader.Ready() }
		for began := w.Now(); !serves(); w.Run(second) {
			w.Require("a leader serves within twenty of its reads", w.Now()-began < 100*second)
		}
		w.mendDisks()
	})
}

// This is seed 553001979 of TestRandomMovesInTwoSites, as it once ran.
func TestPlansForAServingGroupDoNotKeepOutAVoterThatReadsSlowly(t *testing.T) {
	scenario(t, func(w *World) {
		const read = 17 * second
		a, _, _, _, slow := serving(w)
		w.Idle(100 * time.Hour)
		slow.Dir.Slow(Slowness{Log: read, Sync: 300 * ms})
		restart(&slow)
		for began := w.Now(); !slow.Ready(); w.Run(5 * second) {
			w.Require("it rejoins within eight of its reads", w.Now()-began < 8*read)
			w.SurveySide(a, "", func(orders.Plan) {})
		}
		w.mendDisks()
	})
}
