package sim

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/tuning/timers"
)

func TestRandomWithHeirs(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(2, 30), func(w *World) {
		w.Be(pick(w.rng, LoneWitness, LoneWitnessOfSix, DataGroup))
		m := newAdversary(w)
		if w.witnessed() {
			w.FencedRollCall, w.Timing.Pause = w.rng.chance(0.6), pick(w.rng, 3*second, timers.Default().Pause)
			m.addWitnessFaults(1)
		}
		heir := &fault{"an heir starts", 1, 1, true, (*adversary).startHeir}
		m.menu = append(m.menu, slices.Repeat([]*fault{heir}, len(m.menu)/pick(w.rng, 1, 4)+1)...)
		m.once = m.nameHeirs
		m.run()
	}))
}

// startHeir does so for a voter that is dead, paused or well, as timers that are right or wrong would.
func (m *adversary) startHeir(p *Process) {
	at := p.Beside(m.NewDirectory())
	pick(m.rng, (*Process).Vanish, (*Process).Kill, m.pause, func(*Process) {})(p)
	m.startSoon(at).Heir = true
}

// nameHeirs is an operator who, once the faults have ended, names those that have no leader to admit them.
func (m *adversary) nameHeirs() {
	m.After(10*second, func() {
		for _, p := range m.Processes() {
			if m.World.adversary == nil && m.Leader() == nil && p.Status().Standby {
				m.Replace(p)
			}
		}
		m.nameHeirs()
	})
}

func TestRandomRivalsThatOutwaitAPause(t *testing.T) {
	printIfVerbose(play(t, seedsByTier(1, 15), func(w *World) {
		w.Timing.Pause = pick(w.rng, 2*second, 5*second, time.Minute)
		pick(w.rng, RandomRivals, RandomWithWitnesses)(w)
	}))
}
