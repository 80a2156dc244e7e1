package memfs

import (
	"io"
	"io/fs"
	"path"
	"syscall"

	"example.com/muster/internal/store/storage"
)

type mount struct {
	disk *Disk
	hook Hook
}

func (m mount) do(op Op, path string, run func() error) error {
	if m.hook != nil {
		if err := m.hook(op, path); err != nil {
			return pathError(op, path, err)
		}
	}
	m.disk.mu.Lock()
	defer m.disk.mu.Unlock()
	return pathError(op, path, run())
}

func (m mount) Open(path string) (storage.Folder, error) { return m.open(Open, path) }
func (m mount) Make(path string) (storage.Folder, error) { return m.open(Mkdir, path) }

func (m mount) open(op Op, path string) (opened storage.Folder, err error) {
	err = m.do(op, path, func() error {
		n, err := m.disk.find(path, op == Mkdir)
		if err == nil {
			opened, err = m.folder(n, path)
		}
		return err
	})
	return opened, err
}

func (m mount) Stat(path string) (info storage.Info, err error) {
	err = m.do(Stat, path, func() error {
		n, err := m.disk.find(path, false)
		if err == nil {
			info = n.info()
		}
		return err
	})
	return info, err
}

func (m mount) folder(n *node, path string) (storage.Folder, error) {
	if !n.isDir() {
		return nil, syscall.ENOTDIR
	}
	return &folder{m.handle(n, path)}, nil
}

func (m mount) handle(n *node, path string) handle {
	m.disk.handles++
	return handle{mount: m, node: n, path: path, cuts: n.cuts}
}

type handle struct {
	mount  mount
	node   *node
	path   string
	cuts   int
	closed bool
}

func (h *handle) do(op Op, path string, run func() error) error {
	return h.mount.do(op, path, func() error {
		switch {
		case h.closed:
			return fs.ErrClosed
		case h.cuts != h.node.cuts:
			return syscall.ESTALE
		}
		return run()
	})
}

func (h *handle) Close() {
	h.mount.disk.mu.Lock()
	defer h.mount.disk.mu.Unlock()
	if !h.closed {
		h.closed = true
		h.mount.disk.handles--
	}
}

type folder struct{ handle }

func (f *folder) pathOf(name string) string { return f.path + "/" + name }

// with runs an operation on the node called name.
func (f *folder) with(op Op, name string, run func(n *node, path string) error) error {
	path := f.pathOf(name)
	return f.do(op, path, func() error {
		n, err := f.node.child(name)
		if err != nil {
			return err
		}
		return run(n, path)
	})
}

func (f *folder) add(name string, n *node) error {
	switch {
	case f.node.removed:
		return syscall.ENOENT
	case f.node.names[name] != nil:
		return syscall.EEXIST
	case f.mount.disk.room(f.path) <= 0:
		return syscall.ENOSPC
	}
	f.node.change(change{to: name, node: n})
	return nil
}

func (f *folder) List() (names []string, err error) {
	err = f.do(List, f.path, func() error {
		names = f.node.sorted()
		return nil
	})
	return names, err
}

func (f *folder) Mkdir(name string) error {
	return f.do(Mkdir, f.pathOf(name), func() error { return f.add(name, f.mount.disk.newDir()) })
}

func (f *folder) Folder(name string) (opened storage.Folder, err error) {
	err = f.with(Open, name, func(n *node, path string) error {
		opened, err = f.mount.folder(n, path)
		return err
	})
	return opened, err
}

func (f *folder) Create(name string) (created storage.File, err error) {
	path := f.pathOf(name)
	err = f.do(Create, path, func() error {
		n := f.mount.disk.newFile()
		if err := f.add(name, n); err != nil {
			return err
		}
		created = &file{handle: f.mount.handle(n, path), writable: true}
		return nil
	})
	return created, err
}

func (f *folder) Open(name string) (opened storage.File, err error) {
	err = f.with(Open, name, func(n *node, path string) error {
		if n.isDir() {
			return syscall.EISDIR
		}
		opened = &file{handle: f.mount.handle(n, path)}
		return nil
	})
	return opened, err
}

func (f *folder) Reuse(name string) (opened storage.File, err error) {
	err = f.with(Create, name, func(n *node, path string) error {
		switch {
		case n.isDir():
			return syscall.EISDIR
		case f.mount.disk.isShared(n):
			return storage.ErrShared
		}
		opened = &file{handle: f.mount.handle(n, path), writable: true}
		return nil
	})
	return opened, err
}

func (f *folder) Rename(from, to string) error {
	return f.with(Rename, from, func(n *node, _ string) error {
		if old := f.node.names[to]; old != nil && (old.isDir() || n.isDir()) {
			return syscall.EEXIST
		}
		f.node.change(change{from: from, to: to, node: n})
		return nil
	})
}

func (f *folder) Link(from, to string) error {
	return f.do(Link, f.pathOf(to), func() error {
		n, err := f.node.below(from)
		if err != nil {
			return err
		}
		dir, name := path.Split(to)
		parent := folder{f.handle}
		parent.node, err = f.node.below(dir)
		if err != nil {
			return err
		}
		n.linked = true
		return parent.add(name, n)
	})
}

func (f *folder) Remove(name string) error {
	return f.with(Remove, name, func(n *node, _ string) error { return f.remove(name, n) })
}

func (f *folder) remove(name string, n *node) error {
	if len(n.names) > 0 {
		return syscall.ENOTEMPTY
	}
	n.removed = n.isDir()
	f.node.change(change{from: name, node: n})
	return nil
}

// RemoveGradually takes one step only, which is enough to trouble a reader.
func (f *folder) RemoveGradually(name string, step int64, pause func()) error {
	var doomed *node
	err := f.with(Remove, name, func(n *node, _ string) error {
		if !f.mount.disk.isShared(n) && int64(len(n.data)) > step {
			doomed = n
		}
		return f.remove(name, n)
	})
	if doomed == nil {
		return err
	}
	pause()
	_ = f.do(Remove, f.pathOf(name), func() error {
		f.mount.disk.fill(doomed, &node{data: doomed.data[:len(doomed.data)/2]})
		return nil
	})
	return nil
}

func (f *folder) Sync() error {
	return f.do(Sync, f.path, func() error {
		for _, c := range f.node.unsynced {
			c.apply(f.node.durable)
		}
		f.node.unsynced = nil
		return nil
	})
}

type file struct {
	handle
	writable bool
	offset   int64
}

func (f *file) ReadAt(p []byte, offset int64) (n int, err error) {
	err = f.do(Read, f.path, func() error {
		n = copy(p, f.node.data[min(offset, int64(len(f.node.data))):])
		return nil
	})
	if err == nil && n < len(p) {
		err = io.EOF
	}
	return n, err
}

func (f *file) Write(p []byte) (int, error) {
	n, err := f.WriteAt(p, f.offset)
	f.offset += int64(n)
	return n, err
}

func (f *file) Zero(from, to int64) error {
	_, err := f.WriteAt(make([]byte, to-from), from)
	return err
}

func (f *file) WriteAt(p []byte, offset int64) (n int, err error) {
	err = f.do(Write, f.path, func() error {
		if !f.writable {
			return syscall.EBADF
		}
		growth := offset + int64(len(p)) - int64(len(f.node.data))
		excess := max(0, max(0, growth)-f.mount.disk.room(f.path))
		if n = max(0, len(p)-int(excess)); n > 0 {
			f.node.writeAt(p[:n], int(offset))
			f.node.modified = f.mount.disk.tick()
		}
		if n < len(p) {
			return syscall.ENOSPC
		}
		return nil
	})
	return n, err
}

func (f *file) Allocate(int64) {}

func (f *file) Flush(bool) error { return f.do(Flush, f.path, func() error { return nil }) }

func (f *file) Sync() error {
	return f.do(Sync, f.path, func() error {
		f.node.writes = f.node.writes[:0]
		return nil
	})
}

func (f *file) Uncache() error {
	f.mount.disk.mu.Lock()
	defer f.mount.disk.mu.Unlock()
	f.node.uncache()
	return nil
}

func (f *file) EndReadAhead() {}

// IsCold takes the page cache to hold only what the device lacks, unless the disk has AllCached.
func (f *file) IsCold() bool {
	f.mount.disk.mu.Lock()
	defer f.mount.disk.mu.Unlock()
	return len(f.node.writes) == 0 && !f.node.onlyCached && !f.mount.disk.AllCached
}

func (f *file) Stat() (info storage.Info, err error) {
	err = f.do(Stat, f.path, func() error {
		info = f.node.info()
		return nil
	})
	return info, err
}
