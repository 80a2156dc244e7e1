//go:build full

package sim

import (
	"slices"
	"testing"
	"time"
)

// The witnesses stay away while voters are restarted, copied and replaced, so most of those changes pass held writes.
// Those that only store nothing still let roll calls go ahead, and those that hear one voter let it answer.
func TestRandomHandoffsPastHeldWrites(t *testing.T) {
	t.Parallel()
	play(t, 4*scriptSeeds(), func(w *World) {
		m := newAdversary(w)
		m.reckless = false
		for i := range faults {
			if f := &faults[i]; slices.Contains(changesOfSeat, f.name) && (!m.harmless || f.spoils == 0) {
				m.menu = append(m.menu, slices.Repeat([]*fault{f}, 2*f.weight)...)
			}
		}
		w.referee.promises = map[uint64]int{}
		w.AddWitnesses(pick(w.rng, 1, 2))
		w.Form()
		w.clients.passAliases = true
		w.StartLoad(pick(w.rng, 100*ms, 300*ms))
		w.Run(3 * second)
		w.adversary = m
		m.every(pick(w.rng, second, 3*second), func() { m.strike(nil) })
		m.every(3*second, m.maintain)
		for range 4 {
			stuck, only := w.rng.chance(0.5), pick(w.rng, nil, nil, pick(w.rng, w.Processes()...))
			for _, x := range w.Witnesses {
				x.Down, x.Stuck = !stuck && only == nil, stuck && only == nil
				x.DeafTo = func(p *Process) bool { return only != nil && p != only }
			}
			w.Run(3*second + w.rng.upTo(8*second))
			delay := pick(w.rng, 0, 0, 1500*ms)
			for _, x := range w.Witnesses {
				x.mend()
				x.Delay = delay
			}
			w.Run(pick[time.Duration](w.rng, 20*ms, 300*ms, 3*second))
		}
		w.Settle()
	})
}

var changesOfSeat = []string{"crash", "resign", "copy started", "healthy voter replaced", "restarted on an empty disk"}

// The faults of [Random] seldom keep both witnesses away for over ten seconds.
func TestRandomFaultsWhileTheWitnessesStayAway(t *testing.T) {
	t.Parallel()
	play(t, 4*scriptSeeds(), func(w *World) {
		m := newAdversary(w)
		m.reckless = false
		w.referee.promises = map[uint64]int{}
		w.Be(DataGroup)
		w.Form()
		w.StartLoad(pick(w.rng, 100*ms, 300*ms))
		w.Run(3 * second)
		w.adversary = m
		for range 2 {
			setDown(w.Witnesses, true)
			w.Run(11*second + w.rng.upTo(3*second))
			for range 3 {
				if w.rng.chance(0.4) {
					setDown(w.Witnesses, false)
					cutFromWitnesses(w, w.Leader())
				}
				m.strike(nil)
				w.Run(w.rng.upTo(3 * second))
			}
			for _, x := range w.Witnesses {
				x.mend()
			}
			w.Run(4 * second)
		}
		w.Settle()
	})
}
