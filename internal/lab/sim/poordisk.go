package sim

import (
	"strings"
	"time"

	"example.com/muster/internal/lab/memfs"
)

// A disk that is slow or nearly full is not a passing fault. It stays so when
// its process restarts, and Settle demands five ready voters before it mends one.

// Slowness is how much longer than usual a disk takes.
type Slowness struct {
	Log  time.Duration // to read through one log
	Note time.Duration // to read one subdirectory's note
	Sync time.Duration
}

func (s Slowness) of(op memfs.Op, path string) time.Duration {
	switch {
	case op == memfs.Sync:
		return s.Sync
	case op == memfs.Open && strings.HasSuffix(path, ".snapshot"):
		return s.Log
	case op == memfs.Open && strings.HasSuffix(path, "/note"):
		return s.Note
	}
	return 0
}

// Slow makes the directory's disk slow from now on.
func (d *Directory) Slow(s Slowness) { d.slowness = s }

// Tighten leaves only so many bytes free on the directory's disk.
func (d *Directory) Tighten(free int64) {
	d.tight = true
	d.Limit(d.Usage() + free)
}

// Usage returns the size of the directory's files.
func (d *Directory) Usage() int64 { return d.world.disk.Usage(d.path) }

// AsksForSpace reports whether the process says that its disk is full.
func (p *Process) AsksForSpace() bool { return strings.Contains(p.Status().Reason, "no space left") }

// allowForPoorDisks is called again and again while a group has to recover. After a
// while it stops the clients, since no timeout can help a disk that is slower than the load.
func (w *World) allowForPoorDisks(since time.Duration) {
	if w.allowanceForDisks() > 0 && w.now > since+20*second {
		w.Idle(100 * time.Hour)
		if w.fleet != nil {
			w.fleet.Idle(100 * time.Hour) // the first group has the clients of all
		}
	}
	w.freeSpace()
}

// freeSpace is an operator who follows the runbook and does no more: for each
// process that asks, it makes room for one copy of the group's state and a margin.
func (w *World) freeSpace() {
	const margin = 96 << 10 // for notes, and for the log to grow
	for _, p := range w.processes {
		if p.Dir.tight && p.AsksForSpace() {
			p.Dir.Tighten(w.stateBytes()*13/10 + margin)
		}
	}
}

// stateBytes estimates the size of a snapshot, from the voters' memory and their files.
func (w *World) stateBytes() (most int64) {
	most = w.clients.ballast // which may be only in logs, and in the memory of voters that have stopped
	for _, p := range w.processes {
		if p.up() && !p.inTurn {
			most = max(most, p.voter.Sessions().Memory())
		}
		for _, file := range p.Dir.Files() {
			if strings.HasSuffix(file, ".snapshot") {
				most = max(most, int64(len(p.Dir.Read(file))))
			}
		}
	}
	return most
}

// allowanceForDisks is how much longer a group may take to recover because of
// its slowest disk. Timeouts must double until they fit, and each try costs several reads and syncs.
func (w *World) allowanceForDisks() (most time.Duration) {
	for _, p := range w.processes {
		s := p.Dir.slowness
		most = max(most, 100*(s.Log+s.Note)+1000*s.Sync)
	}
	return most
}

func (w *World) mendDisks() {
	for _, p := range w.processes {
		p.Dir.slowness, p.Dir.tight = Slowness{}, false
		p.Dir.Limit(memfs.NoLimit)
	}
}
