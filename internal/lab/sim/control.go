package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// What a script can ask of a process, and do to it.

// Status returns what the process believed at the end of a turn.
func (p *Process) Status() *voter.Status {
	if p.status == nil && p.voter != nil && !p.inTurn {
		p.seen = p.voter.Status()
		p.status = &p.seen
	}
	return &p.seen
}

func (p *Process) leads() bool { return p.everLed && p.Status().Role == voter.Leader }

// Is returns a condition: that the process is in a state.
func (p *Process) Is(state voter.State) func() bool {
	return func() bool { return p.Status().State == state }
}

// Seated reports whether the process runs its slot's current incarnation.
func (p *Process) Seated() bool { return !p.dead && p.world.Roster().Judge(p.live) == roster.Seated }

// Kill is kill -9: what the process wrote stays in the page cache.
func (p *Process) Kill() {
	if !p.dead {
		p.world.tracef(p, "is killed")
		p.exit()
	}
}

func (p *Process) exit() {
	w := p.world
	p.dead = true
	if p.socket.private {
		w.referee.silent[p.Slot] = true // nobody can probe it
	}
	w.processes = slices.DeleteFunc(w.processes, func(q *Process) bool { return q == p })
	p.countUp()
	w.hangUp(p)
	for _, t := range w.threads {
		if t.owner == p && t != w.running {
			w.enter(t) // every system call now fails, so it runs to its end unheard
		}
	}
}

// Vanish kills the process together with its address, which falls silent.
func (p *Process) Vanish() {
	p.vanished = true
	p.world.referee.silent[p.Slot] = true
	p.Kill()
}

// Resign is SIGTERM. The process exits when it is ready to.
func (p *Process) Resign() { p.input(func(now time.Duration) { p.voter.Resign(now) }) }

// Dead reports whether the process has exited.
func (p *Process) Dead() bool { return p.dead }

// Pause is SIGSTOP. Its connections stay open, and fill.
func (p *Process) Pause() {
	p.world.tracef(p, "is paused")
	p.paused = true
}

// Suspend is Pause for a whole virtual machine: its clock stops too, so no lease would expire.
func (p *Process) Suspend() {
	if !p.paused {
		p.Pause()
		p.clock.stoppedAt = p.world.now
	}
}

// Resume is SIGCONT.
func (p *Process) Resume() {
	if p.paused {
		p.world.tracef(p, "is resumed")
	}
	if c := &p.clock; c.stoppedAt != 0 {
		c.offset -= p.world.now/c.slow - c.stoppedAt/c.slow
	}
	p.paused, p.clock.stoppedAt = false, 0
	for _, do := range p.onResume {
		p.world.After(0, func() { p.whenAwake(do) })
	}
	p.onResume = nil
}

// Restart kills the process and starts another in its place.
func (p *Process) Restart() *Process { return p.RestartOn(p.Dir) }

// RestartOn kills the process and starts another at its address, on a directory.
func (p *Process) RestartOn(dir *Directory) *Process {
	p.Kill()
	at := p.Place
	at.Dir = dir
	return p.world.Start(at)
}

// Twin starts a second process for the slot, on a directory.
func (p *Process) Twin(dir *Directory) *Process { return p.world.Start(p.Beside(dir)) }
