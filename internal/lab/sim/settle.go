package sim

import (
	"cmp"
	"slices"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
)

// Settle ends all faults, and demands that the group come to rest beside its
// duplicates. Then it leaves one process in each slot, and demands five ready
// voters that serve. The operator steps in only where the referee agrees
// that the design calls for one. Slow and nearly full disks stay as they are
// until both demands have been met. Without duplicates, both have one time limit.
func (w *World) Settle() {
	w.settleVoters()
	w.drainClients()
}

func (w *World) settleVoters() {
	w.tracef("referee", "ends the faults")
	w.adversary, w.traps = nil, nil
	w.Heal()
	w.settleWitnesses()
	w.settleBesideHungDisk()
	began, hadDuplicates := w.now, w.hasDuplicates()
	w.settleWithDuplicates()
	if hadDuplicates {
		began = w.now // removing them is another fault, which may take a slot's voter
	}
	w.leaveFiveMended()
	outcome := "end: five voters, unaided"
	for w.Run(200 * ms); !w.allReady(); w.Run(500 * ms) {
		if w.now > began+patience+w.allowanceForDisks() {
			w.Fail("liveness", "the group has not recovered%s", w.describe())
		}
		w.allowForPoorDisks(began)
		if help := w.help(); help != "" {
			outcome = "end: five voters, after " + help
		}
	}
	w.tally[outcome]++
	if limit := 20 * second; w.now > began+limit {
		w.tally["end: took over "+limit.String()]++
	}
	w.mendDisks()
}

func (w *World) leaveFiveMended() {
	for slot := range w.slots() {
		w.keepOne(slot)
	}
	for _, p := range w.Processes() {
		p.mend()
		w.PointName(p)
	}
}

// mend takes away whatever is wrong with a process's surroundings.
func (p *Process) mend() {
	p.Resume()
	p.drive = drive{}
	if !p.Dir.tight {
		p.Dir.Limit(cmp.Or(p.Dir.capacity, memfs.NoLimit))
	}
	if w := p.world; p.Timing != w.Timing || p.onExit != nil {
		p.Restart()
	}
	p.boot()
}

// help gives the order that some process asks for, if it has the right to.
func (w *World) help() (given string) {
	for _, p := range w.Processes() {
		switch s := p.Status(); {
		case (s.State == voter.Refused && w.Leader() != nil || w.awaitsFarDisk(p)) && (w.referee.excused || !w.Sound(p.Slot) && p.Dir.misleading):
			w.Replace(p)
			given = "replace"
		case s.MissingEntries > 0 && !w.referee.excused && w.Unsound() <= maxUnsound && w.tally[witnessRolledBack] == 0:
			// Within the limit no record may keep a group latched, whatever else does.
		case w.Leader() == nil && w.awaitsVouching(p):
			w.Order(orders.Recover, p)
			w.Run(second)
			return "recover (an empty disk in the first zone)"
		case s.State == voter.RecoveryRequired || s.State == voter.Unformed:
			if why := w.mayLatch(); why != "" {
				if s.MissingEntries > 0 {
					why += ", on a record"
				}
				w.Order(orders.Recover, p)
				w.Run(second)
				return "recover (" + why + ")"
			}
		}
	}
	return given
}

// allReady asks every process for /readyz.
func (w *World) allReady() bool {
	if w.Leader() == nil || slices.ContainsFunc(w.processes, func(p *Process) bool { return p.Status().State != voter.Serving }) {
		return false
	}
	return !slices.ContainsFunc(w.Processes(), func(p *Process) bool { return !p.Ready() })
}
