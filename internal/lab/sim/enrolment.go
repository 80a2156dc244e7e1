package sim

import (
	"slices"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// FormUnenrolled forms some witnesses, and a group under load whose fleet.toml does not name them, as after an upgrade of its voters.
func (w *World) FormUnenrolled(witnesses int) []*Process {
	w.AddWitnesses(witnesses)
	w.Configured, w.unenrolled, w.noted = nil, true, map[witness.ID]bool{}
	w.Form()
	w.StartLoad(pick(w.rng, 100*ms, 300*ms))
	return w.Processes()
}

// NameWitnesses adds them all to fleet.toml.
func (w *World) NameWitnesses() {
	w.Configured = nil
	for _, x := range w.Witnesses {
		w.Configured = append(w.Configured, x.Number)
	}
}

// Enrol is the last step of muster upgrade.
func (w *World) Enrol(leader *Process) {
	w.give(leader, orders.EnrolOrder(fleetName, w.group, leader.self.Boot))
}

// Migrate is muster migrate, in a fleet that has no marks.
func (w *World) Migrate(p *Process) {
	w.Survey(p, func(plan orders.Plan) {
		if order, err := plan.MigrationOrder(epoch.Add(w.now)); err == nil {
			w.give(p, order)
		}
	})
}

func (w *World) sawNote(id witness.ID) {
	if !w.unenrolled {
		return
	}
	w.noted[id] = true
	listed := w.Roster().Records
	if len(listed) > 0 && !slices.ContainsFunc(listed, func(r witness.Ref) bool { return !w.noted[r.ID] }) {
		w.unenrolled = false
		w.note("referee", "records: the group is enrolled")
	}
}

// precedesEnrolment reports whether a process gave an answer before it applied the entry from which its answers need receipts.
// The referee sees any other answer at once, but a refusal only when the turn ends, and that may have applied the entry since.
func (w *World) precedesEnrolment(p *Process, asked moment, at witness.Position) bool {
	return w.noted != nil && (len(p.used) == 0 || asked == unasked && at.Index < p.usedSince)
}

// RandomEnrolment has an operator enrol a group under faults, and migrate it whenever it has stopped before
// that is done. Until then the promises hold for two unsound slots, and afterwards for any number.
func RandomEnrolment(w *World) {
	m := newAdversary(w)
	m.menu = append(m.menu, faultsNamed("backups of every slot", "two slots go dark, and the rest restart", "a witness is unreachable",
		"a witness is deaf to one process", "a witness is far away", "queries are lost and late")...)
	m.reckless, m.aimed, w.ManualRollCall, w.referee.promises = false, pick(w.rng, 0.02, 0.1), false, map[uint64]int{}
	w.FormUnenrolled(pick(w.rng, 1, 2, 2))
	m.backUpAll()
	m.begin()
	m.later(w.rng.upTo(2*second), w.NameWitnesses)
	m.every(second, func() {
		if leader := w.Leader(); leader != nil {
			w.Enrol(leader)
		} else if p := pick(w.rng, w.processes...); p.Is(voter.RecoveryRequired)() {
			w.Migrate(p)
		}
	})
	if w.Within(20*second, func() bool { return !w.unenrolled }) {
		m.menu = append(m.menu, faultsNamed("several slots are rolled back", "copies of several slots start apart")...)
		if w.rng.chance(0.3) {
			m.rollBack(nil)
		}
	}
	w.Run(w.rng.upTo(10 * second))
	w.Settle()
}
