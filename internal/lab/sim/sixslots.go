package sim

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// RandomOfSix is Random for a witness of six slots, which also has faults that need a roll call without one of them.
func RandomOfSix(w *World) {
	w.Be(LoneWitnessOfSix)
	m := newAdversary(w)
	m.addDarkHosts()
	m.run()
}

// RandomWidening is Random for a witness of five slots that is given a sixth among the faults.
func RandomWidening(w *World) {
	w.Be(LoneWitness)
	m := newAdversary(w)
	m.addDarkHosts()
	m.once = func() { m.later(w.rng.upTo(4*second), func() { w.Widen() }) }
	m.run()
	w.Require("it has six slots", w.Roster().Shape() == roster.Six && !w.Roster().Widening)
}

// RandomWithWitnessesOfSix is RandomWithWitnesses where those have six slots.
func RandomWithWitnessesOfSix(w *World) {
	w.WitnessesShape = roster.Six
	RandomWithWitnesses(w)
}

func (m *adversary) addDarkHosts() {
	dark := &fault{"power cut of all hosts, of which one stays dark", 1, 0, true, (*adversary).leaveDark}
	m.menu = append(m.menu, slices.Repeat([]*fault{dark}, len(m.menu)/pick(m.rng, 3, 10)+1)...)
}

// leaveDark keeps one slot's processes from starting for a while after a power cut.
func (m *adversary) leaveDark(victim *Process) {
	length := m.rng.span(2*second, 8*second)
	for _, p := range m.Processes() {
		if p.dead {
			continue
		}
		for _, dead := range p.Dir.PowerCut() {
			if at := m.restartPlace(dead); dead.Slot == victim.Slot {
				m.After(length, m.launch(at).boot)
			} else {
				m.startSoon(at)
			}
		}
	}
}
