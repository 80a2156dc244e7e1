package sim

import (
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// adversary injects the faults of a random run. Each seed gives it a different mix,
// because many faults of a few kinds find more bugs than a few faults of every kind.
type adversary struct {
	*World
	// menu is the faults that it may use, each as often as it likes to.
	menu []*fault
	// gap is the longest time between faults that are aimed at nothing.
	gap time.Duration
	// aimed is the chance of a fault right after a step of a handoff or a roll
	// call, and midCall that of one between two system calls.
	aimed, midCall float64
	// These are chances for each packet.
	loss, repeat, late, lateCall float64
	// strays is the chance that a copy of a packet also reaches some other process of the group.
	strays float64
	// lies is the chance that a timer, a seal or a probe is simply wrong.
	lies float64
	// reckless makes a third slot unsound though a roll call may come, and harmless makes none unsound.
	reckless, harmless bool
	// keepsZombies leaves copies and superseded processes running to the end.
	keepsZombies bool

	// namesakes is the chance that a new pod has the name of the one that it
	// copies or succeeds, and newIPs that a restart gets a new IP address.
	namesakes, newIPs float64
	// lateNames is the chance that a name is slow to follow its pod, or never does.
	lateNames float64
	// Processes of the slot natted may bind a wildcard, or their original's
	// address. If two slots did, and lost their names, they could never meet.
	natted int

	// once, if set, is called as the faults begin.
	once func()
	// allies attack the group's witnesses.
	allies []*adversary

	backups       [roster.MaxSlots][]*Directory
	blackoutUntil time.Duration
}

// Random is the script of a random run: a new group under load, some seconds of
// faults, and then the demand that it recover.
func Random(w *World) { newAdversary(w).run() }

func (m *adversary) run() {
	w := m.World
	w.referee.promises = map[uint64]int{}
	w.Form()
	w.clients.passAliases = true
	w.StartLoad(pick(w.rng, 100*ms, 300*ms, second))
	if w.rng.chance(0.01) {
		w.addBallast()
	}
	w.Run(w.rng.upTo(300 * ms))
	m.begin()
	w.Run(5*second + w.rng.upTo(15*second))
	if w.rng.chance(0.3) {
		w.Idle(time.Hour) // an idle group must recover too
	}
	w.Settle()
}

// begin starts the faults.
func (m *adversary) begin() {
	m.World.adversary = m
	m.every(m.gap, func() { m.strike(nil) })
	m.every(pick(m.rng, second, 3*second), m.maintain)
	for _, ally := range m.allies {
		ally.begin()
	}
	m.planRollback()
	if m.once != nil {
		m.once()
	}
}

func newAdversary(w *World) *adversary {
	r := w.rng
	w.ManualRollCall, w.RebuildSuperseded = r.chance(0.25), r.chance(0.2)
	w.SegmentBytes, w.AheadBytes = pick[int64](r, 200, 2<<10, 1<<20), pick[int64](r, 0, 4<<10)
	w.Limits.Checkpoint = pick[int64](r, 1, 8<<10, 1<<20)
	w.Limits.Retained = pick[int64](r, 200, 1<<20)
	w.Limits.RoundBytes = pick(r, 1, 200, 1<<20)
	w.Limits.Rounds = pick(r, 1, w.Limits.Rounds)
	w.Limits.Unapplied = 4 * uint64(w.Limits.Rounds)
	if t := &w.Timing; r.chance(0.5) {
		t.Pace, t.Lag, t.Hedge = pick(r, 0, t.Pace, 20*ms), pick(r, 0, t.Lag, 100*ms), pick(r, 0, t.Hedge, 50*ms)
		t.FixedPace, w.Load.Machine = r.chance(0.5), pick(r, 0, 0.5, 1)
	}
	if t := &w.Timing; r.chance(0.7) { // so that the slow timers run out within a run
		t.Settle, t.Learner, t.Deadlock, t.SilentForRebuild, t.Retention = 2*second, 2*second, 2*second, second, 500*ms
		t.Forgive, t.Greet, t.Unanswered, t.NameCheck, t.Witness = 2*second, 2*second, 2*second, 2*second, 2*second
	}
	m := &adversary{
		World: w, gap: pick(r, 600*ms, 2*second, 4*second),
		aimed: pick(r, 0, 0.01, 0.05), midCall: pick(r, 0, 0.0003, 0.002),
		loss: pick(r, 0, 0, 0.01, 0.1), repeat: pick(r, 0, 0.02), late: pick(r, 0, 0.005, 0.05), lateCall: pick(r, 0, 0, 0.05, 0.3),
		lies: pick(r, 0, 0, 0.3), reckless: r.chance(0.15), harmless: r.chance(0.15), keepsZombies: r.chance(0.3),
		namesakes: pick(r, 0, 0.5, 1, 1), newIPs: pick(r, 0, 0.5, 1), lateNames: pick(r, 0, 0.3, 1), natted: r.IntN(2 * w.slots()),
	}
	for len(m.menu) == 0 {
		for i := range faults {
			if f := &faults[i]; !m.harmless || f.spoils == 0 {
				m.menu = append(m.menu, slices.Repeat([]*fault{f}, f.weight*pick(r, 0, 0, 1, 3))...)
			}
		}
	}
	m.strays = pick(r, 0, 0, 0.1, 1)
	w.tally["run: seeds"]++
	for kind, is := range map[string]bool{"manual roll calls": w.ManualRollCall, "wrong timers, seals and probes": m.lies > 0, "no unsound slot": m.harmless} {
		if is {
			w.tally["run: seeds with "+kind]++
		}
	}
	return m
}

// every does something at random intervals until the faults end.
func (m *adversary) every(gap time.Duration, do func()) {
	m.later(m.rng.upTo(gap), func() {
		do()
		m.every(gap, do)
	})
}

// later does something unless the faults have ended by then.
func (m *adversary) later(delay time.Duration, do func()) {
	m.After(delay, func() {
		if m.World.adversary != nil {
			do()
		}
	})
}

// aim may strike at a step of the protocol, or a message or two after it.
func (m *adversary) aim(p *Process, step string) {
	if m.rng.chance(m.aimed) || strings.HasPrefix(step, "handoff") && m.rng.chance(2*m.aimed) ||
		(strings.HasPrefix(step, "move") || strings.HasPrefix(step, "records")) && m.rng.chance(4*m.aimed) {
		m.later(m.rng.span(0, 3*ms), func() {
			if m.strike(pick(m.rng, p, p, nil)) {
				m.tally["fault aimed at "+step]++
			}
		})
	}
}

// interrupt may hold a thread up before a system call, and may strike meanwhile.
func (m *adversary) interrupt(p *Process, op memfs.Op) {
	changes := op == memfs.Rename || op == memfs.Remove || op == memfs.Create || op == memfs.Mkdir
	if m.rng.chance(m.midCall/4) || changes && m.rng.chance(4*m.midCall) {
		m.later(0, func() {
			if m.strike(p) {
				m.tally["fault aimed at a system call"]++
			}
		})
		m.sleep(ms)
	} else if m.rng.chance(0.01) {
		m.sleep(m.rng.span(ms, 10*ms))
	}
}

// strike injects one fault, at p if it is given, and reports whether it could.
func (m *adversary) strike(p *Process) bool {
	if p == nil || p.dead {
		if p = m.Leader(); p == nil || m.rng.chance(0.75) {
			p = pick(m.rng, m.processes...)
		}
	}
	f := pick(m.rng, m.menu...)
	if !p.up() || f.spoils > 0 && !m.maySpoil(p.Slot, p.Slot+f.spoils-1) {
		return false
	}
	if m.ManualRollCall && f.deadly && m.seatedVoters() <= m.Shape.Quorum()+1 && m.rng.chance(0.8) {
		return false // with no roll calls, a lost majority ends the interesting part of a run
	}
	m.note(p, "fault: "+f.name)
	f.do(m, p)
	return true
}

// maySpoil reports whether two slots, or one named twice, may be made unsound.
func (m *adversary) maySpoil(a, b int) bool {
	const crowd = 4
	unsound := m.Unsound(a, b%m.slots())
	switch {
	case len(m.inSlot(a)) >= crowd:
		return false
	case unsound <= maxUnsound:
		return true
	case m.ManualRollCall || m.reckless || m.witnessed() && !m.unenrolled:
		m.tally["fault: one that leaves three or more slots unsound"]++
		return true
	}
	return false
}

// recover is an operator who, unless reckless, confirms only what is promised to lose nothing.
func (m *adversary) recover(p *Process) {
	if m.witnessed() && !m.reckless {
		m.Survey(p, func(plan orders.Plan) {
			if plan.Records.Vouch() {
				_ = m.Confirm(orders.Recover, p, plan) // the plan may turn out to need no order
			}
		})
	} else if m.reckless || m.Unsound() <= maxUnsound {
		m.Order(orders.Recover, p)
	}
}

func (m *adversary) seatedVoters() int {
	return len(slices.DeleteFunc(m.Processes(), func(p *Process) bool { return !p.Seated() }))
}

// maintain is an operator who repairs slots now and then, so that they can be made unsound again.
func (m *adversary) maintain() {
	slot := m.rng.IntN(m.slots())
	if m.rng.chance(0.7) && !m.keepsZombies {
		m.keepOne(slot)
	}
	m.freeSpace()
	for _, p := range m.Processes() {
		if state := p.Status().State; (state == voter.Refused || p.isHeldOff()) && m.rng.chance(0.5) {
			m.Replace(p)
		} else if state == voter.RecoveryRequired && m.rng.chance(0.2) {
			m.recover(p)
		}
	}
}

// newPod returns a place for a copy or a successor of p.
func (m *adversary) newPod(p *Process, dir *Directory) Place {
	at := p.Beside(dir)
	if m.rng.chance(m.namesakes) {
		m.tally["address: a new pod has an old name"]++
		at.addr = p.addr
	}
	if p.Slot == m.natted {
		m.tally["address: a new pod binds a wildcard, or its original's address"]++
		at = at.Binding(pick(m.rng, wildcard, p.bound))
	}
	return at
}

// restartPlace is where p comes back after a crash: under its name, but perhaps with a new IP address.
func (m *adversary) restartPlace(p *Process) Place {
	if p.socket.private || !m.rng.chance(m.newIPs) {
		return p.Place
	}
	m.tally["address: a restart has a new IP address"]++
	return p.Namesake(p.Dir)
}

func (m *adversary) nameDelay() time.Duration {
	if !m.rng.chance(m.lateNames) {
		return 0
	}
	m.tally["address: a name is late"]++
	return pick(m.rng, m.rng.span(100*ms, 5*second), m.rng.span(100*ms, 5*second), time.Hour)
}

// oldCopy returns a copy of an earlier backup of p's slot, or else of its directory.
func (m *adversary) oldCopy(p *Process) *Directory {
	if backups := m.backups[p.Slot]; len(backups) > 0 {
		return pick(m.rng, backups[len(backups)-1], pick(m.rng, backups...)).Copy()
	}
	return p.Dir.Copy()
}
