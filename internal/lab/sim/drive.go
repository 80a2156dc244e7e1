package sim

import (
	"syscall"
	"time"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/storage"
)

// drive is how the disk treats one process.
type drive struct {
	stalledUntil time.Duration
	// failing is the kind of system call that fails next, if any.
	failing memfs.Op
	// before, if set, is called before each system call, and may pause the process.
	before func(op memfs.Op, path string)
}

// A sync that is stalled for longer than longStall wakes that often, to see whether its disk has been mended.
const longStall = 5 * second

// StallDisk makes every sync wait until d has passed.
func (p *Process) StallDisk(d time.Duration) { p.drive.stalledUntil = p.world.now + d }

// FailNext makes the process's next system call of a kind fail.
func (p *Process) FailNext(op memfs.Op) { p.drive.failing = op }

// PauseBefore pauses the process when it is about to make a matching system call.
func (p *Process) PauseBefore(match func(op memfs.Op, path string) bool) {
	p.drive.before = func(op memfs.Op, path string) {
		if match(op, path) {
			p.drive.before = nil
			p.Pause()
			p.world.sleep(0)
		}
	}
}

// Paused reports whether the process is paused.
func (p *Process) Paused() bool { return p.paused }

// systemCall runs before each one. It is where a thread blocks, and so where
// a crash or another process can come between any two steps of storage.
func (p *Process) systemCall(op memfs.Op, path string) error {
	w := p.world
	p.record("call", []byte(op), []byte(path))
	if p.drive.before != nil && !p.dead {
		p.drive.before(op, path)
	}
	if delay := p.Dir.slowness.of(op, path); delay > 0 && !p.dead {
		w.sleep(delay)
	}
	switch {
	case p.dead:
	case op == memfs.Sync:
		for p.drive.stalledUntil > w.now+longStall && !p.dead {
			w.sleep(longStall)
		}
		w.sleep(w.rng.upTo(ms) + max(p.drive.stalledUntil-w.now, 0))
	case w.adversary != nil:
		w.adversary.interrupt(p, op)
	}
	if p.dead {
		return syscall.EIO
	}
	if err := p.Dir.unreadable.of(op, path, w.now); err != nil {
		w.tally["storage: unreadable at "+string(op)]++
		return err
	}
	if op == p.drive.failing {
		p.drive.failing = ""
		w.note(p, "storage: failed "+string(op))
		return syscall.EIO
	}
	return nil
}

func (p *Process) jobDelay(job *voter.Job) time.Duration {
	w := p.world
	if job.Background && w.adversary != nil {
		return w.rng.span(ms, ms, 50*ms, second)
	}
	return w.rng.upTo(ms / 10)
}

// mount gives the process the disk, through a tap that tells the referee which
// bytes each boot key has synced. So the referee need not take the word of
// the voter, or of storage, that an entry is durable.
func (p *Process) mount() storage.FS { return tappedFS{p.world.disk.Mount(p.systemCall), p} }

type tappedFS struct {
	storage.FS
	p *Process
}

func (t tappedFS) Make(path string) (storage.Folder, error) { return t.p.tap(t.FS.Make(path)) }

type folder = storage.Folder

type tappedFolder struct {
	folder
	p *Process
}

func (p *Process) tap(f storage.Folder, err error) (storage.Folder, error) {
	if err != nil {
		return nil, err
	}
	return tappedFolder{f, p}, nil
}

func (t tappedFolder) Folder(name string) (storage.Folder, error) {
	return t.p.tap(t.folder.Folder(name))
}

func (t tappedFolder) Create(name string) (storage.File, error) { return t.open(t.folder.Create, name) }
func (t tappedFolder) Reuse(name string) (storage.File, error)  { return t.open(t.folder.Reuse, name) }

func (t tappedFolder) open(open func(string) (storage.File, error), name string) (storage.File, error) {
	key := t.p.world.referee.keyOf(t.p)
	f, err := open(name)
	if err != nil {
		return nil, err
	}
	return &tappedFile{File: f, p: t.p, key: key}, nil
}

type tappedFile struct {
	storage.File
	p        *Process
	key      *bootKey
	unsynced []byte
}

func (t *tappedFile) Write(b []byte) (int, error) {
	n, err := t.File.Write(b)
	t.p.record("write", b[:n])
	t.unsynced = append(t.unsynced, b[:n]...)
	return n, err
}

func (t *tappedFile) Sync() error {
	err := t.File.Sync()
	if err == nil {
		t.key.synced, t.unsynced = append(t.key.synced, t.unsynced...), t.unsynced[:0]
	}
	return err
}
