package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

// These faults go on for long, or until the group has recovered in spite of them.

// forEver is longer than any run.
const forEver = 1000 * time.Hour

func (p *Process) hangs() bool { return p.drive.stalledUntil > p.world.now+forEver/2 }

// hangDisk spares a group in which a disk hangs already.
func (m *adversary) hangDisk(p *Process) {
	if !slices.ContainsFunc(m.processes, (*Process).hangs) {
		p.StallDisk(forEver)
	}
}

// crashLoop ends a process and its successors, most of them while they rejoin.
func (m *adversary) crashLoop(p *Process, crashes int) {
	if !p.up() || crashes == 0 {
		return
	}
	p.Kill()
	next := m.Start(m.restartPlace(p))
	m.later(m.rng.span(5*ms, 20*ms, 700*ms), func() { m.crashLoop(next, crashes-1) })
}

// settleBesideHungDisk demands that a group serve while a disk still hangs, if nothing else
// calls for an operator. As the runbook says, another process is started for that slot.
func (w *World) settleBesideHungDisk() {
	i := slices.IndexFunc(w.processes, (*Process).hangs)
	if i < 0 || w.referee.promises == nil || w.fleet != nil || w.hasDuplicates() || w.Unsound() > 0 {
		return
	}
	hung := w.processes[i]
	if hung.maySpin {
		return // progress is promised only with sensible timers, and it would keep its own
	}
	if w.mayLatch() != "" || slices.ContainsFunc(w.processes, func(p *Process) bool { return p.Dir.harmed || p.socket.private }) {
		return
	}
	for _, p := range w.Processes() {
		if p != hung {
			p.mend()
		}
	}
	for _, p := range w.Processes() {
		w.PointName(p)
	}
	w.tally["end: beside a disk that still hangs"]++
	heir, began := hung.Twin(w.NewDirectory()), w.now
	works := func(p *Process) bool { return p != hung && p.Seated() && p.Is(voter.Serving)() }
	for len(slices.DeleteFunc(w.Processes(), func(p *Process) bool { return !works(p) })) < w.slots() {
		if w.now > began+patience+w.allowanceForDisks() {
			w.Fail("liveness", "the group has not recovered beside a disk that hangs%s", w.describe())
		}
		if heir.Is(voter.RecoveryRequired)() && w.Shape.Commits(w.referee.silentSlots()+1) {
			break // with the hung process, three may be unaccounted for
		}
		if heir.Is(voter.Refused)() || heir.isHeldOff() {
			w.Replace(heir)
		}
		w.allowForPoorDisks(began)
		w.Run(500 * ms)
	}
	if heir.Seated() {
		hung.Kill()
	}
}

func (r *referee) silentSlots() int {
	return len(slices.DeleteFunc(slices.Clone(r.silent[:]), func(silent bool) bool { return !silent }))
}

// RandomOnSmallDisks is Random on honest disks of eight times the data, on which nobody
// ever frees space. The data is rewritten often, so that logs and spares reach their full size.
func RandomOnSmallDisks(w *World) {
	const sessions, each = 8, 64 << 10
	m := newAdversary(w)
	m.harmless, m.reckless, m.lies = true, false, 0
	m.menu = faultsNamed("crash", "resign", "power cut of a host", "power cut of all hosts", "pause", "crash loop", "recover, needed or not")
	// These are in the same proportion to the data as the defaults are to 128 MiB, as far as one entry allows.
	w.SegmentBytes, w.Limits.Checkpoint, w.Limits.Overrun = each/2, each, sessions*each
	w.Limits.Window, w.Limits.RoundBytes = each, min(w.Limits.RoundBytes, each)
	w.referee.promises = map[uint64]int{}
	w.Form()
	w.StartLoad(second)
	rewrite := func(i int) *session.Op {
		return &session.Op{Kind: session.Set, Key: []byte{'b', byte(i % sessions)}, Value: w.noise(each)}
	}
	for _, p := range w.processes {
		p.Dir.capacity = 8 * sessions * each
		p.Dir.Limit(p.Dir.capacity)
	}
	for i := range 10 * sessions {
		w.Do(*rewrite(i))
		w.Run(10 * ms)
	}
	m.begin()
	m.every(200*ms, func() {
		if leader := w.Leader(); leader != nil {
			w.Send(leader, rewrite(w.rng.IntN(sessions)), timeout, func(Reply) {})
		}
	})
	w.Run(10*second + w.rng.upTo(10*second))
	w.Settle()
}
