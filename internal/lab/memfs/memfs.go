// Package memfs is a file system in memory that can fail in the ways a real one does.
//
// It keeps apart what programs see and what is durable, so a power cut can drop, tear or
// reorder the difference. It also does what operators do to data directories: copy, hard-link,
// swap, overwrite and delete them. Given the same calls and seeds, it does the same things.
//
// Paths are slash-separated, and all start at the one root whether or not they begin with a slash.
package memfs

import (
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"

	"example.com/muster/internal/store/storage"
)

// Op is a kind of operation.
type Op string

// The operations that a Hook sees. Close is not one of them, since it cannot fail.
const (
	Open   Op = "open"
	Stat   Op = "stat"
	List   Op = "list"
	Read   Op = "read"
	Mkdir  Op = "mkdir"
	Create Op = "create"
	Write  Op = "write"
	Flush  Op = "flush"
	Sync   Op = "sync"
	Rename Op = "rename"
	Link   Op = "link"
	Remove Op = "remove"
)

// Looks are the operations that only find out what is there.
var Looks = []Op{Open, Stat, List, Read}

// Hook is called before an operation, with no lock held, and may do anything to the disk.
// If it returns an error, the operation fails with it and has no effect. For a handle, path
// is the one by which it was opened.
type Hook func(op Op, path string) error

// Disk is a tree of files, and a storage.FS. Any goroutine may use it.
type Disk struct {
	// AllCached has every file say that it is in the page cache.
	AllCached bool

	mount

	mu      sync.Mutex
	root    *node
	clock   int64 // ticks with every change, and so yields inode numbers and times
	limits  []limit
	handles int
}

// New returns an empty disk.
func New() *Disk {
	d := &Disk{}
	d.mount, d.root = mount{disk: d}, d.newDir()
	return d
}

// Mount returns a view of the disk for one process, whose every operation calls hook first.
func (d *Disk) Mount(hook Hook) storage.FS { return mount{disk: d, hook: hook} }

// Handles returns the number of files and directories that are open.
func (d *Disk) Handles() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.handles
}

// node is a file or a directory.
type node struct {
	inode    uint64
	modified int64
	cuts     int // power cuts that it has been through; handles from before one are dead

	// A file. Undoing the writes since its last sync, newest first, gives what is durable.
	data   []byte
	shared bool // with a copy, so data must be cloned before it is changed
	writes []write
	// onlyCached is set if the device has zeros in place of the second half of data.
	onlyCached bool
	linked     bool // it has had a second name

	// A directory. Applying all of unsynced to durable gives names.
	names, durable map[string]*node
	unsynced       []change
	removed        bool
}

// write is one unsynced write to a file.
type write struct {
	from, to int
	old      []byte // what was at from, as far as the file reached
	oldSize  int
}

func (n *node) unshare() {
	if n.shared {
		n.data, n.shared = slices.Clone(n.data), false
	}
}

func (n *node) writeAt(p []byte, from int) {
	n.unshare()
	size, to := len(n.data), from+len(p)
	n.writes = append(n.writes, write{from: from, to: to, old: slices.Clone(n.data[min(from, size):min(to, size)]), oldSize: size})
	n.data = append(n.data, make([]byte, max(0, to-size))...)
	copy(n.data[from:], p)
}

// change is one operation on a directory: a creation has no from, and a removal no to.
type change struct {
	from, to string
	node     *node
}

func (c change) apply(names map[string]*node) {
	if names[c.from] == c.node {
		delete(names, c.from)
	}
	if c.to != "" {
		names[c.to] = c.node
	}
}

func (d *Disk) tick() int64 {
	d.clock++
	return d.clock
}

func (d *Disk) newFile() *node { return &node{inode: uint64(d.tick()), modified: d.clock} }

func (d *Disk) newDir() *node {
	n := d.newFile()
	n.names, n.durable = map[string]*node{}, map[string]*node{}
	return n
}

func (n *node) isDir() bool      { return n.names != nil }
func (n *node) sorted() []string { return slices.Sorted(maps.Keys(n.names)) }

func (n *node) info() storage.Info {
	return storage.Info{Inode: n.inode, Size: int64(len(n.data)), Modified: n.modified}
}

func (n *node) change(c change) {
	c.apply(n.names)
	n.unsynced = append(n.unsynced, c)
}

// set durably gives name to child, or takes it away if child is nil.
func (n *node) set(name string, child *node) {
	n.unsynced = slices.DeleteFunc(n.unsynced, func(c change) bool { return c.to == name })
	if child == nil {
		delete(n.names, name)
		delete(n.durable, name)
		return
	}
	n.names[name], n.durable[name] = child, child
}

// child returns the node called name in n.
func (n *node) child(name string) (*node, error) {
	if !n.isDir() {
		return nil, syscall.ENOTDIR
	}
	if child := n.names[name]; child != nil {
		return child, nil
	}
	return nil, syscall.ENOENT
}

// below follows a relative path.
func (n *node) below(at string) (_ *node, err error) {
	for name := range strings.SplitSeq(at, "/") {
		if name != "" && err == nil {
			n, err = n.child(name)
		}
	}
	return n, err
}

// isShared reports whether a file has a second name.
func (d *Disk) isShared(file *node) bool { return file.linked && d.root.count(file) > 1 }

func (n *node) count(file *node) (names int) {
	if n == file {
		return 1
	}
	for _, child := range n.names {
		names += child.count(file)
	}
	return names
}

// find follows a path. With create it durably makes the directories that are missing.
func (d *Disk) find(at string, create bool) (*node, error) {
	n := d.root
	for name := range strings.SplitSeq(path.Clean(at), "/") {
		if name == "" || name == "." {
			continue
		}
		if create && n.isDir() && n.names[name] == nil {
			n.set(name, d.newDir())
		}
		var err error
		if n, err = n.child(name); err != nil {
			return nil, err
		}
	}
	return n, nil
}

func pathError(op Op, path string, err error) error {
	if err == nil {
		return nil
	}
	return &fs.PathError{Op: string(op), Path: path, Err: err}
}
