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
// changes may survive. A file's tail may be kept, dropped or cut short, and may have holes of
// zeros or noise. Handles on the directories, and on files that had such a tail, stop working.
func (d *Disk) PowerCut(root string, random *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n, err := d.find(root, false); err == nil {
		n.cut(random)
	}
}

func (n *node) cut(random *rand.Rand) {
	if !n.isDir() {
		if n.synced < len(n.data) {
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
	for _, name := range n.sorted() {
		n.names[name].cut(random)
	}
}

// tear is harsher than a disk, which tears only between sectors: simulated records are smaller
// than a sector, and would never be torn at all.
func (n *node) tear(random *rand.Rand) {
	unsynced := len(n.data) - n.synced
	kept := [...]int{0, random.IntN(unsynced + 1), unsynced, unsynced}[random.IntN(4)]
	n.data = slices.Clone(n.data[:n.synced+kept])
	tail := n.data[n.synced:]
	for kept > 0 && random.IntN(2) == 0 {
		from := random.IntN(kept)
		hole := tail[from : from+1+random.IntN(kept-from)]
		clear(hole)
		if random.IntN(2) == 0 {
			for i := range hole {
				hole[i] = byte(random.Uint32())
			}
		}
	}
	n.synced = len(n.data)
}

// FlipBit rots one bit of a file, and leaves its time of modification alone.
func (d *Disk) FlipBit(file string, bit int64) error {
	return d.edit("flip a bit of", file, func(n *node) error {
		if bit < 0 || bit/8 >= int64(len(n.data)) {
			return syscall.ERANGE
		}
		n.data = slices.Clone(n.data)
		n.data[bit/8] ^= 1 << (bit % 8)
		return nil
	})
}

// Truncate shortens a file in place.
func (d *Disk) Truncate(file string, size int64) error {
	return d.edit("truncate", file, func(n *node) error {
		if size < 0 || size > int64(len(n.data)) {
			return syscall.ERANGE
		}
		d.fill(n, n.data[:size])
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
