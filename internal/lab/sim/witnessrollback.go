package sim

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
)

const witnessRolledBack = "witness: is rolled back"

// backUpWitnesses copies their disks, and returns a call that restarts them on the copies.
func backUpWitnesses(witnesses []*Witness) (goBack func()) {
	var backups [][roster.DataSlots]*Directory
	for _, x := range witnesses {
		backups = append(backups, x.BackUp())
	}
	return func() {
		for i, x := range witnesses {
			x.ward.note(x.processes[0], witnessRolledBack)
			x.referee.excused = true
			for _, p := range x.Processes() {
				p.RestartOn(backups[i][p.Slot].Copy())
			}
		}
	}
}

// RandomRollbacksOfWitnesses puts a group's witnesses back to earlier moments, again and again. The group has every
// fault that leaves its slots sound. It may latch, and must lose nothing unless an operator recovers it.
func RandomRollbacksOfWitnesses(w *World) {
	m := newAdversary(w)
	m.menu = append(slices.DeleteFunc(m.menu, func(f *fault) bool { return f.spoils > 0 }), faultsNamed("power cut of all hosts")...)
	m.harmless, m.reckless, w.ManualRollCall = true, false, false
	var moments []func()
	m.menu = append(m.menu, slices.Repeat([]*fault{{"witnesses go back", 1, 0, false, func(*adversary, *Process) {
		moments = append(moments, backUpWitnesses(pick(w.rng, w.Witnesses, []*Witness{pick(w.rng, w.Witnesses...)})))
		m.later(w.rng.upTo(5*second), pick(w.rng, moments...))
	}}}, 1+len(m.menu)/4)...)
	w.AddWitnesses(pick(w.rng, 1, 2, 2))
	m.run()
}
