package memfs

import (
	"maps"
	"math"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"syscall"
)

// PowerCut decides the fate of everything unsynced under root. Any subset of a directory's
// changes may survive. So may any parts of a file's writes, and of its growth, with zeros or noise
// in the gaps. Handles on the directories, and on files that had such writes, stop working.
func (d *Disk) PowerCut(root string, random *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n, err := d.find(root, false); err == nil {
		n.cut(random)
	}
}

func (n *node) cut(random *rand.Rand) {
	if !n.isDir() {
		n.uncache()
		if len(n.writes) > 0 {
			n.cuts++
			n.tear(random)
		}
		return
	}
	survival := [...]float64{0, 0.5, 0.5, 1}[random.IntN(4)]
	for _, c := range n.unsynced {
		if random.Float64() < survival {
			c.apply(n.durable)
		}
	}
	n.names, n.unsynced, n.removed = maps.Clone(n.durable), nil, false
	n.cuts++
	named := map[*node]bool{}
	for _, name := range n.sorted() {
		child := n.names[name]
		child.linked = child.linked || named[child] // of two renames, only the second has survived
		named[child] = true
		child.cut(random)
	}
}

// tear is harsher than a disk, which tears only between sectors: simulated records are smaller
// than a sector, and would never be torn at all.
func (n *node) tear(random *rand.Rand) {
	n.unshare()
	for _, w := range slices.Backward(n.writes) {
		for random.IntN(2) == 0 {
			from := w.from + random.IntN(w.to-w.from)
			w.undo(n.data, from, from+1+random.IntN(w.to-from), random)
		}
		if random.IntN(4) == 0 {
			w.undo(n.data, w.from, w.to, random)
		}
	}
	oldSize := n.writes[0].oldSize
	growth := len(n.data) - oldSize
	n.data, n.writes = n.data[:oldSize+[...]int{0, random.IntN(growth + 1), growth, growth}[random.IntN(4)]], nil
}

// undo takes back part of a write. Where the file had nothing before, that leaves zeros or noise.
func (w write) undo(data []byte, from, to int, random *rand.Rand) {
	noise := random.IntN(2) == 0
	for i := from; i < to; i++ {
		switch {
		case i-w.from < len(w.old):
			data[i] = w.old[i-w.from]
		case noise:
			data[i] = byte(random.Uint32())
		default:
			data[i] = 0
		}
	}
}

// FlipBit rots one bit of a file, and leaves its time of modification alone.
func (d *Disk) FlipBit(file string, bit int64) error {
	return d.edit("flip a bit of", file, func(n *node) error {
		if bit < 0 || bit/8 >= int64(len(n.data)) {
			return syscall.ERANGE
		}
		n.unshare()
		n.data[bit/8] ^= 1 << (bit % 8)
		return nil
	})
}

// Touch gives a file a new time of modification, and changes no byte.
func (d *Disk) Touch(file string) error {
	return d.edit("touch", file, func(n *node) error {
		n.modified = d.tick()
		return nil
	})
}

// Truncate shortens a file in place.
func (d *Disk) Truncate(file string, size int64) error {
	return d.edit("truncate", file, func(n *node) error {
		if size < 0 || size > int64(len(n.data)) {
			return syscall.ERANGE
		}
		d.fill(n, &node{data: n.data[:size]})
		return nil
	})
}

func (d *Disk) edit(op Op, file string, change func(*node) error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n, err := d.find(file, false)
	if err == nil && n.isDir() {
		err = syscall.EISDIR
	} else if err == nil {
		err = change(n)
	}
	return pathError(op, file, err)
}

// NoLimit is the capacity of a disk that never fills.
const NoLimit = math.MaxInt64

type limit struct {
	root  string
	bytes int64
}

// Limit makes writes under root fail with ENOSPC once its files hold this many bytes.
// The write that crosses the limit is done in part.
func (d *Disk) Limit(root string, bytes int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	root = path.Join("/", root)
	d.limits = slices.DeleteFunc(d.limits, func(l limit) bool { return l.root == root })
	if bytes != NoLimit {
		d.limits = append(d.limits, limit{root: root, bytes: bytes})
	}
}

// room returns how much more may be written at a path.
func (d *Disk) room(at string) int64 {
	room := int64(NoLimit)
	for _, l := range d.limits {
		if strings.HasPrefix(path.Join("/", at)+"/", strings.TrimSuffix(l.root, "/")+"/") {
			room = min(room, max(0, l.bytes-d.usage(l.root)))
		}
	}
	return room
}

// FailWriteback leaves the second half of a file in the page cache alone. No later sync reports that.
func (d *Disk) FailWriteback(path string) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	n, err := d.find(path, false)
	if err == nil {
		n.onlyCached = true
	}
	return err
}

func (n *node) uncache() {
	if n.onlyCached {
		n.unshare()
		clear(n.data[len(n.data)/2:])
		n.onlyCached = false
	}
}
