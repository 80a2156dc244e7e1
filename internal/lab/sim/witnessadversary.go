package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// RandomWithWitnesses is Random for a group that has witnesses. Any number of its disks may be copied, restored,
// paused or cut off, and no run is excused for that. Each witness has the usual faults, with at most two unsound slots.
func RandomWithWitnesses(w *World) {
	m := newAdversary(w)
	w.ManualRollCall = w.ManualRollCall && w.rng.chance(0.3)
	w.FencedRollCall = w.rng.chance(0.3)
	w.FencedRollCall = w.rng.chance(0.4)
	emphasis, hide := pick(w.rng, 1, 8), w.rng.chance(0.6)
	m.addWitnessFaults(emphasis)
	if !m.harmless && w.rng.chance(0.2) { // in few runs, since it allows a latch
		m.menu = append(m.menu, slices.Repeat([]*fault{{"a witness is lost", 1, 0, false, (*adversary).loseWitness}}, 3*emphasis)...)
	}
	m.addWitnesses(hide)
	m.run()
}

func (m *adversary) addWitnessFaults(emphasis int) {
	for i := range witnessFaults {
		if f := &witnessFaults[i]; !m.harmless || f.spoils == 0 {
			m.menu = append(m.menu, slices.Repeat([]*fault{f}, emphasis*f.weight*pick(m.rng, 0, 1, 3))...)
		}
	}
}

// addWitnesses gives the group one or two, of which some have adversaries of their own.
func (m *adversary) addWitnesses(hide bool) {
	for _, x := range m.AddWitnesses(pick(m.rng, 1, 2, 2, 2)) {
		x.referee.promises, x.HidesReceipts = map[uint64]int{}, hide
		if m.rng.chance(0.5) {
			ally := newAdversary(x.World)
			ally.reckless, ally.gap = false, 2*ally.gap
			x.ManualRollCall, x.RebuildSuperseded = false, false // as in the five that run already
			m.allies = append(m.allies, ally)
		}
	}
}

// RandomRivals has copies of a group's disks try to found an era beside their originals, again and again. Its other faults
// are few and mild, since under those of RandomWithWitnesses two eras seldom run at once.
func RandomRivals(w *World) {
	m := newAdversary(w)
	m.menu = faultsNamed("crash", "resign", "pause", "Raft traffic stops", "disk stalls", "recover, needed or not",
		"queries are lost and late", "a founder takes one record and dies", "the group is given other witnesses")
	m.reckless, m.keepsZombies, m.natted, m.namesakes, m.lateNames, m.gap = false, true, -1, 0, 0, 2*m.gap
	w.ManualRollCall, w.FencedRollCall, w.referee.promises = false, w.rng.chance(0.5), map[uint64]int{}
	for _, x := range w.AddWitnesses(pick(w.rng, 1, 2, 2)) {
		x.HidesReceipts = true
	}
	w.Form()
	w.StartLoad(pick(w.rng, 100*ms, 300*ms))
	m.begin()
	for range 3 {
		for slot := range roster.DataSlots {
			w.keepOne(slot)
		}
		w.Within(10*second, func() bool { return m.seatedVoters() == roster.DataSlots })
		w.Run(w.rng.upTo(second))
		m.cloneGroup(nil)
		w.Run(3*second + w.rng.upTo(8*second))
	}
	w.Settle()
}

func faultsNamed(names ...string) (menu []*fault) {
	all := slices.Concat(faults, witnessFaults)
	for _, name := range names {
		menu = append(menu, &all[slices.IndexFunc(all, func(f fault) bool { return f.name == name })])
	}
	return menu
}

var witnessFaults = []fault{
	{"backups of every slot", 4, 0, false, func(m *adversary, _ *Process) { m.backUpAll() }},
	{"several slots are rolled back", 2, 1, true, (*adversary).rollBack},
	{"copies of several slots start apart", 6, 1, false, (*adversary).cloneGroup},
	{"two slots go dark, and the rest restart", 2, 0, true, (*adversary).loseZone},

	{"a witness is unreachable", 3, 0, false, func(m *adversary, _ *Process) { m.troubleWay(func(x *Witness) { x.Down = true }) }},
	{"a witness is deaf to one process", 2, 0, false, func(m *adversary, p *Process) {
		m.troubleWay(func(x *Witness) { x.DeafTo = func(q *Process) bool { return q == p } })
	}},
	{"a witness is deaf to one side", 2, 0, false, func(m *adversary, _ *Process) {
		side := m.rng.IntN(sides)
		m.troubleWay(func(x *Witness) { x.DeafTo = func(q *Process) bool { return q.side == side } })
	}},
	{"a witness is far away", 2, 0, false, func(m *adversary, _ *Process) {
		m.troubleWay(func(x *Witness) { x.Delay = m.rng.span(20*ms, 300*ms, 3*second) })
	}},
	{"queries are lost and late", 2, 0, false, func(m *adversary, _ *Process) {
		m.troubleWay(func(x *Witness) { x.Loss, x.Late = pick(m.rng, 0, 0.3), 0.5 })
	}},
	{"a founder takes one record and dies", 2, 0, false, func(m *adversary, _ *Process) { pick(m.rng, m.Witnesses...).take(func() {}) }},
	{"the group is given other witnesses", 1, 0, false, func(m *adversary, _ *Process) {
		if len(m.Witnesses) > 1 {
			m.Configured = pick(m.rng, []int{0}, []int{1}, []int{0, 1}, []int{0, 1})
		}
	}},
}

func (m *adversary) backUpAll() {
	for _, p := range m.processes {
		m.backUp(p)
	}
}

// several returns a process in each of three to five slots.
func (m *adversary) several() (chosen []*Process) {
	for _, slot := range m.rng.Perm(roster.DataSlots)[:pick(m.rng, 3, 4, 5, 5)] {
		chosen = append(chosen, pick(m.rng, m.inSlot(slot)...))
	}
	return chosen
}

func (m *adversary) rollBack(*Process) {
	for _, p := range m.several() {
		m.reboot(p, m.oldCopy(p))
	}
}

// cloneGroup starts a quorum of copies where they cannot reach their originals, and may take them for dead.
// The originals may be idle or silent meanwhile, so that the copies are as good as they are.
func (m *adversary) cloneGroup(*Process) {
	const crowd = 11
	if len(m.processes) > crowd {
		return
	}
	originals, old := m.Processes(), m.rng.chance(0.2)
	var copies []*Process
	for _, p := range m.several() {
		dir := p.Dir.Copy()
		if old {
			dir = m.oldCopy(p)
		}
		copies = append(copies, m.Start(m.newPod(p, dir)))
	}
	for _, p := range copies {
		for _, other := range copies {
			p.voter.Discover(other.addr)
		}
	}
	m.Isolate(copies...)
	m.Rejecting = m.rng.chance(0.8)
	length := 2*second + m.rng.upTo(6*second)
	if m.rng.chance(0.3) {
		m.Idle(length / 2)
	} else {
		m.groups()[0].count() // whose writes the copies lack, and may find in a tail
		m.later(m.rng.span(0, 3*ms, 10*ms), func() { m.silence(originals, length) })
	}
	m.later(length+m.rng.upTo(3*second), func() {
		m.Rejecting = false
		m.Heal()
	})
}

// silence pauses some processes for a while, or cuts them off from witnesses for longer, or both.
func (m *adversary) silence(some []*Process, length time.Duration) {
	if m.rng.chance(0.5) {
		stop := pick(m.rng, (*Process).Pause, (*Process).Suspend)
		for _, p := range some {
			stop(p)
			m.After(length, p.Resume)
		}
	}
	for _, x := range m.Witnesses {
		if m.rng.chance(0.8) {
			x.DeafTo = func(p *Process) bool { return slices.Contains(some, p) }
			m.later(length+m.rng.upTo(4*second), x.mend)
		}
	}
}

func (m *adversary) loseZone(victim *Process) {
	length := m.rng.span(second, 8*second)
	for _, p := range m.Processes() {
		if p.Slot == victim.Slot || p.Slot == (victim.Slot+1)%roster.DataSlots {
			p.Pause()
			m.After(length, p.Resume)
		} else if m.rng.chance(0.7) {
			m.reboot(p, p.Dir)
		}
	}
}

// troubleWay does something to the way to one witness or to all, for a while.
func (m *adversary) troubleWay(do func(*Witness)) {
	for _, x := range pick(m.rng, m.Witnesses, []*Witness{pick(m.rng, m.Witnesses...)}, []*Witness{pick(m.rng, m.Witnesses...)}) {
		do(x)
		m.later(m.rng.span(300*ms, 3*second, 10*second, time.Minute), x.mend)
	}
}

// loseWitness destroys a witness's disks. Its operator recovers it soon, or when the faults have ended.
func (m *adversary) loseWitness(*Process) {
	x := pick(m.rng, m.Witnesses...)
	x.adversary = nil // with its slots all unsound, it could come back with old records
	x.destroy()
	for range 3 {
		m.later(m.rng.upTo(5*second), func() { x.help() })
	}
}

// settleWitnesses ends their faults, and demands that each recover.
func (w *World) settleWitnesses() {
	w.queryTraps = nil
	for _, x := range w.Witnesses {
		w.Rejecting, x.adversary = false, nil
		x.mend()
	}
	for _, x := range w.Witnesses {
		x.settleVoters()
	}
}
