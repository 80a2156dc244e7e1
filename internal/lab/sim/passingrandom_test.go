package sim

import (
	"slices"
	"testing"
	"time"
)

// The holders stay away while voters are restarted, copied and replaced, so most of those changes pass held writes.
// Holders that only store nothing still let roll calls go ahead, and those that hear one voter let it clear what it holds.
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
		holders := w.AddHolders(pick(w.rng, 5, 10))
		w.Form()
		w.clients.passAliases = true
		w.StartLoad(pick(w.rng, 100*ms, 300*ms))
		w.Run(3 * second)
		w.adversary = m
		m.every(pick(w.rng, second, 3*second), func() { m.strike(nil) })
		m.every(3*second, m.maintain)
		for range 4 {
			stuck, only := w.rng.chance(0.5), pick(w.rng, nil, nil, pick(w.rng, w.Processes()...))
			for _, h := range holders {
				h.Down, h.Stuck, h.HearsOnly = !stuck && only == nil, stuck && only == nil, only
				w.referee.forgive(h)
			}
			w.Run(3*second + w.rng.upTo(8*second))
			delay := pick(w.rng, 0, 0, 1500*ms)
			for _, h := range holders {
				h.mend()
				h.Stuck, h.Delay = false, delay
			}
			w.Run(pick[time.Duration](w.rng, 20*ms, 300*ms, 3*second))
		}
		w.Settle()
	})
}

var changesOfSeat = []string{"crash", "resign", "copy started", "healthy voter replaced", "restarted on an empty disk"}
