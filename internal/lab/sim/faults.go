package sim

import (
	"time"

	"example.com/muster/internal/lab/memfs"
)

// A fault is one thing that can be done to a process or its surroundings.
type fault struct {
	name   string
	weight int
	// spoils is how many slots it makes unsound: none, the victim's, or the next one too.
	spoils int
	// deadly faults end an incarnation.
	deadly bool
	do     func(m *adversary, p *Process)
}

var faults = []fault{
	{"crash", 5, 0, true, func(m *adversary, p *Process) { m.reboot(p, p.Dir) }},
	{"resign", 2, 0, true, (*adversary).resign},
	{"power cut of a host", 3, 0, true, (*adversary).powerCut},
	{"power cut of all hosts", 1, 0, true, (*adversary).blackOut},
	{"move to a new address", 2, 0, true, (*adversary).move},
	{"drain", 2, 0, true, (*adversary).drain},
	{"pause", 5, 0, false, (*adversary).pause},
	{"wall clock jumps", 1, 0, false, func(m *adversary, p *Process) {
		p.clock.wall += m.rng.upTo(2000*time.Hour) - 1000*time.Hour
		p.world.wallJumped = true
	}},
	{"clients fall idle", 1, 0, false, func(m *adversary, _ *Process) { m.Idle(m.rng.upTo(5 * second)) }},

	{"partition", 3, 0, false, func(m *adversary, _ *Process) { m.partition(1) }},
	{"one-way partition", 2, 0, false, func(m *adversary, _ *Process) { m.partition(0.5) }},
	{"backups, then three slots alone", 2, 0, false, (*adversary).island},
	{"Raft traffic stops", 1, 0, false, func(m *adversary, _ *Process) { m.blackoutUntil = m.now + m.rng.upTo(5*second) }},
	{"connections reset", 1, 0, false, func(m *adversary, p *Process) { m.hangUp(p) }},

	{"disk stalls", 2, 0, false, func(m *adversary, p *Process) { p.StallDisk(m.rng.span(100*ms, 3*second)) }},
	{"disk hangs for good", 1, 0, false, (*adversary).hangDisk},
	{"crash loop", 1, 0, true, func(m *adversary, p *Process) { m.crashLoop(p, 2+m.rng.IntN(12)) }},
	{"disk fills", 1, 0, true, (*adversary).fillDisk},
	{"disk is slow from now on", 1, 0, false, (*adversary).slowDisk},
	{"disk is nearly full from now on", 1, 0, true, func(m *adversary, p *Process) { p.Dir.Tighten(m.rng.Int64N(2 << 10)) }},
	{"system call fails", 2, 0, true, func(m *adversary, p *Process) {
		p.FailNext(pick(m.rng, memfs.Sync, memfs.Sync, memfs.Write, memfs.Rename, memfs.Create, memfs.Read, memfs.Remove))
	}},
	{"disk cannot be read", 2, 0, true, (*adversary).hideDisk},
	{"files' times are set", 1, 0, false, func(_ *adversary, p *Process) { p.Dir.Touch() }},
	{"backup", 3, 0, false, (*adversary).backUp},
	{"recover, needed or not", 1, 0, false, (*adversary).recover},

	{"copy started", 3, 1, false, func(m *adversary, p *Process) { m.twin(p, p.Dir.Copy()) }},
	{"old copy started", 1, 1, false, func(m *adversary, p *Process) { m.twin(p, m.oldCopy(p)) }},
	{"hard-linked copy started", 2, 1, false, func(m *adversary, p *Process) { m.twin(p, p.Dir.Link()) }},
	{"second process in a directory", 3, 1, false, func(m *adversary, p *Process) { m.twin(p, p.Dir) }},
	{"paused, and its copy started", 3, 1, false, func(m *adversary, p *Process) {
		m.twin(p, pick(m.rng, p.Dir.Copy(), p.Dir))
		m.pause(p)
	}},
	{"healthy voter replaced", 2, 1, false, (*adversary).replace},
	{"restarted on a backup", 2, 1, true, func(m *adversary, p *Process) { m.reboot(p, m.oldCopy(p)) }},
	{"restarted on an empty disk", 2, 1, true, func(m *adversary, p *Process) { m.reboot(p, m.NewDirectory()) }},
	{"directory deleted", 1, 1, true, func(_ *adversary, p *Process) { p.Dir.Delete() }},
	{"directory swapped for a backup", 1, 1, true, func(m *adversary, p *Process) { p.Dir.Restore(m.oldCopy(p)) }},
	{"directory overwritten by a backup", 1, 1, true, func(m *adversary, p *Process) { p.Dir.Overwrite(m.oldCopy(p)) }},
	{"directories of two slots swapped", 1, 2, true, (*adversary).swap},
	{"bit rot or truncation", 2, 1, true, (*adversary).damage},
}

func (m *adversary) reboot(p *Process, dir *Directory) {
	p.Kill()
	at := m.restartPlace(p)
	at.Dir = dir
	m.startSoon(at)
}

func (m *adversary) twin(p *Process, dir *Directory) *Process {
	at := m.newPod(p, dir)
	at.side = pick(m.rng, p.side, m.rng.IntN(sides))
	return m.startSoon(at)
}

// resign restarts the process once it has exited, as a supervisor would.
func (m *adversary) resign(p *Process) {
	p.onExit = func() { m.startSoon(m.restartPlace(p)) }
	p.Resign()
}

func (m *adversary) powerCut(p *Process) {
	for _, dead := range p.Dir.PowerCut() {
		m.startSoon(m.restartPlace(dead))
	}
}

func (m *adversary) blackOut(*Process) {
	for _, p := range m.Processes() {
		if !p.dead {
			m.powerCut(p)
		}
	}
}

// move reschedules a pod. It keeps its volume and perhaps its name, and its old address may fall silent.
func (m *adversary) move(p *Process) {
	at := m.newPod(p, p.Dir)
	if m.rng.chance(0.5) {
		p.Vanish()
	}
	p.Kill()
	m.startSoon(at)
}

// drain takes most of the victim's side at once. Where the limit allows, old copies come back.
func (m *adversary) drain(victim *Process) {
	restores := m.rng.chance(0.5) && !m.harmless
	for _, p := range m.Processes() {
		switch {
		case p.side != victim.side || m.rng.chance(0.25):
		case restores && m.maySpoil(p.Slot, p.Slot):
			m.reboot(p, m.oldCopy(p))
		case m.rng.chance(0.3):
			m.move(p)
		default:
			m.reboot(p, p.Dir)
		}
	}
}

func (m *adversary) pause(p *Process) {
	pick(m.rng, p.Pause, p.Suspend)()
	m.After(m.rng.span(100*ms, 2*second, 6*second), p.Resume)
}

// partition scatters the processes over sides, and cuts each direction with some chance.
func (m *adversary) partition(chance float64) {
	count := pick(m.rng, 2, sides)
	for _, p := range m.processes {
		p.side = m.rng.IntN(count)
	}
	for from := range sides {
		for to := range sides {
			m.cut[from][to] = from != to && m.rng.chance(chance)
		}
	}
	m.healSoon()
}

// island prepares the classic attack: writes that only three slots hold, and backups that lack them.
func (m *adversary) island(victim *Process) {
	var two []*Process
	for _, p := range m.processes {
		if m.backUp(p); (p.Slot == victim.Slot || p.Slot == (victim.Slot+1)%m.slots()) && p != m.Leader() {
			two = append(two, p)
		}
	}
	m.Isolate(two...)
	m.healSoon()
	m.later(m.rng.upTo(second), func() {
		if leader := m.Leader(); leader != nil && m.rng.chance(0.5) {
			m.drain(leader)
		}
	})
}

func (m *adversary) healSoon() {
	for _, p := range m.processes {
		m.tracef(p, "is on side %d of %v", p.side, m.cut)
	}
	m.later(m.rng.span(second, 6*second), m.Heal)
}

func (m *adversary) fillDisk(p *Process) {
	p.Dir.Limit(m.disk.Usage(p.Dir.path) + m.rng.Int64N(2<<10))
	m.After(m.rng.upTo(3*second), func() { p.Dir.Limit(memfs.NoLimit) })
}

func (m *adversary) slowDisk(p *Process) {
	p.Dir.Slow(pick(m.rng,
		Slowness{Log: m.rng.span(second, 5*second, 25*second)},
		Slowness{Sync: m.rng.span(100*ms, 100*ms, 3*second)},
	))
}

func (m *adversary) backUp(p *Process) { m.backups[p.Slot] = append(m.backups[p.Slot], p.Dir.Copy()) }

func (m *adversary) replace(p *Process) {
	heir := m.twin(p, pick(m.rng, m.NewDirectory(), m.oldCopy(p)))
	heir.boot()
	m.later(m.rng.upTo(300*ms), func() { m.Replace(heir) })
}

func (m *adversary) swap(p *Process) {
	p.Dir.Swap(pick(m.rng, m.inSlot((p.Slot+1)%m.slots())...).Dir)
	if m.rng.chance(0.5) {
		m.reboot(p, p.Dir)
	}
}

// damage harms a file, and often restarts the process, which may never read it otherwise.
func (m *adversary) damage(p *Process) {
	files := p.Dir.Files()
	if len(files) == 0 {
		return
	}
	file := pick(m.rng, files...)
	if size := len(p.Dir.Read(file)); size > 0 {
		pick(m.rng, p.Dir.Rot, p.Dir.Rot, p.Dir.Truncate)(file, m.rng.IntN(size))
	}
	if m.rng.chance(0.6) {
		m.reboot(p, p.Dir)
	}
}

// planRollback has a reckless operator put most or all of the disks back to one moment.
func (m *adversary) planRollback() {
	if !m.reckless {
		return
	}
	m.later(m.rng.upTo(8*second), func() {
		for _, p := range m.Processes() {
			m.backUp(p)
		}
		backups := m.backups
		m.later(m.rng.span(100*ms, 2*second, 4*second), func() {
			m.note("operator", "fault: the group is rolled back")
			spared := m.rng.IntN(2 * m.slots())
			for _, p := range m.Processes() {
				if old := backups[p.Slot]; p.Slot != spared && len(old) > 0 {
					m.reboot(p, old[len(old)-1].Copy())
				}
			}
		})
	})
}
