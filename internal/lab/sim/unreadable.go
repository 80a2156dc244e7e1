package sim

import (
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/lab/memfs"
)

// unreadable is a time in which some of a directory cannot be looked at, as when it has the wrong owner, its device
// is gone, or the process has too many open files. No byte is lost, so the slot stays sound. It lasts through restarts.
type unreadable struct {
	under string
	ops   []memfs.Op
	err   error
	until time.Duration
}

func (u *unreadable) of(op memfs.Op, path string, now time.Duration) error {
	if now < u.until && slices.Contains(u.ops, op) && strings.HasPrefix(path, u.under) {
		return u.err
	}
	return nil
}

// Hide makes some operations fail for a while, at a path and under it.
func (d *Directory) Hide(under string, err error, lasts time.Duration, ops ...memfs.Op) {
	d.world.tracef(under, "gives %q to %v for %v", err, ops, lasts)
	d.unreadable = unreadable{under, ops, err, d.world.now + lasts}
}

// Touch gives each of the directory's files a new time.
func (d *Directory) Touch() {
	for _, file := range d.Files() {
		d.check(d.world.disk.Touch(file))
	}
}

// hideDisk hides all or part of one process's directory, or of every one's, and often restarts them.
func (m *adversary) hideDisk(victim *Process) {
	err := pick(m.rng, syscall.EACCES, syscall.EMFILE, syscall.EIO)
	ops := pick(m.rng, memfs.Looks, []memfs.Op{pick(m.rng, memfs.Looks...)})
	for _, p := range pick(m.rng, []*Process{victim}, []*Process{victim}, m.Processes()) {
		file := pick(m.rng, append(p.Dir.Files(), p.Dir.path)...)
		p.Dir.Hide(pick(m.rng, p.Dir.path, path.Dir(file), file), err, m.rng.span(ms, 100*ms, 3*second), ops...)
		if m.rng.chance(0.6) {
			m.reboot(p, p.Dir)
		}
	}
}
