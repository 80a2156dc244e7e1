package memfs

import (
	"path"
	"slices"
	"syscall"
)

// What an operator does to a disk is done in one step, calls no hook, and is durable at once.

// Copy is cp -r to a path where nothing is yet.
func (d *Disk) Copy(from, to string) error { return d.graft("copy", from, to, d.copyFile) }

// Link is cp -rl: new directories, and hard links to the same files.
func (d *Disk) Link(from, to string) error {
	return d.graft("link", from, to, func(n *node) *node {
		n.linked = true
		return n
	})
}

func (d *Disk) graft(op Op, from, to string, file func(*node) *node) error {
	return d.between(op, from, to, func(source, parent *node, name string) error {
		if parent.names[name] != nil {
			return syscall.EEXIST
		}
		parent.set(name, d.clone(source, file))
		return nil
	})
}

func (d *Disk) copyFile(n *node) *node {
	copied := d.newFile()
	d.fill(copied, n)
	return copied
}

func (d *Disk) fill(n, from *node) {
	n.data, n.writes, n.modified = from.data, nil, d.tick()
	n.shared, from.shared = true, true
}

func (d *Disk) clone(n *node, file func(*node) *node) *node {
	if !n.isDir() {
		return file(n)
	}
	dir := d.newDir()
	for _, name := range n.sorted() {
		dir.set(name, d.clone(n.names[name], file))
	}
	return dir
}

// Overwrite is cp -r from/. to: a file that exists keeps its inode and gets new contents,
// and one that only to has stays.
func (d *Disk) Overwrite(from, to string) error {
	return d.between("overwrite", from, to, func(source, parent *node, name string) error {
		d.overwrite(source, parent, name)
		return nil
	})
}

func (d *Disk) overwrite(source, parent *node, name string) {
	switch target := parent.names[name]; {
	case target == source: // cp refuses to copy a file onto itself
	case target == nil || target.isDir() != source.isDir():
		parent.set(name, d.clone(source, d.copyFile))
	case !source.isDir():
		d.fill(target, source)
	default:
		for _, name := range source.sorted() {
			d.overwrite(source.names[name], target, name)
		}
	}
}

// Rename is mv to a path where nothing is yet. Handles follow.
func (d *Disk) Rename(from, to string) error {
	return d.between(Rename, from, to, func(source, parent *node, name string) error {
		if parent.names[name] != nil {
			return syscall.EEXIST
		}
		d.unlink(from)
		parent.set(name, source)
		return nil
	})
}

// Swap exchanges two files or trees. Handles follow.
func (d *Disk) Swap(a, b string) error {
	return d.between("swap", a, b, func(source, parent *node, name string) error {
		other, err := parent.child(name)
		if err != nil {
			return err
		}
		d.unlink(a).set(path.Base(a), other)
		parent.set(name, source)
		return nil
	})
}

// between finds from, and the directory that is to hold to.
func (d *Disk) between(op Op, from, to string, run func(source, parent *node, name string) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	source, err := d.find(from, false)
	if err != nil {
		return pathError(op, from, err)
	}
	return pathError(op, to, d.place(to, func(parent *node, name string) error { return run(source, parent, name) }))
}

func (d *Disk) place(at string, run func(parent *node, name string) error) error {
	parent, err := d.find(path.Dir(path.Clean(at)), true)
	if err != nil {
		return err
	}
	if !parent.isDir() {
		return syscall.ENOTDIR
	}
	return run(parent, path.Base(at))
}

// unlink takes the name from something that exists, and returns the directory that held it.
func (d *Disk) unlink(at string) *node {
	parent, _ := d.find(path.Dir(path.Clean(at)), false)
	parent.set(path.Base(at), nil)
	return parent
}

// RemoveAll is rm -rf. Open files go on working, and nothing can be created in an open directory.
func (d *Disk) RemoveAll(root string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n, err := d.find(root, false); err == nil {
		d.unlink(root)
		n.destroy()
	}
}

func (n *node) destroy() {
	for _, child := range n.names {
		child.destroy()
	}
	clear(n.names)
	clear(n.durable)
	n.unsynced, n.removed = nil, n.isDir()
}

// WriteFile sets a file's contents, in place if it exists.
func (d *Disk) WriteFile(file string, data []byte) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	return pathError(Write, file, d.place(file, func(parent *node, name string) error {
		d.overwrite(&node{data: slices.Clone(data)}, parent, name)
		return nil
	}))
}

// ReadFile returns a copy of a file's contents.
func (d *Disk) ReadFile(file string) (data []byte, err error) {
	err = d.edit(Read, file, func(n *node) error {
		data = slices.Clone(n.data)
		return nil
	})
	return data, err
}

// Files returns the paths of the files under root, sorted.
func (d *Disk) Files(root string) (paths []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.walk(root, func(path string, _ *node) { paths = append(paths, path) })
	return paths
}

// Usage returns the size of the files under root. One with several names counts once.
func (d *Disk) Usage(root string) int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.usage(root)
}

func (d *Disk) usage(root string) (bytes int64) {
	counted := map[*node]bool{}
	d.walk(root, func(_ string, n *node) {
		if !counted[n] {
			bytes += int64(len(n.data))
		}
		if n.linked {
			counted[n] = true
		}
	})
	return bytes
}

func (d *Disk) walk(root string, visit func(path string, file *node)) {
	if n, err := d.find(root, false); err == nil {
		n.walk(root, visit)
	}
}

func (n *node) walk(at string, visit func(path string, file *node)) {
	if !n.isDir() {
		visit(at, n)
	}
	for _, name := range n.sorted() {
		n.names[name].walk(path.Join(at, name), visit)
	}
}
