package session

import (
	"math/bits"
	"slices"
)

// An arena holds records in slabs, each divided into blocks of one size. A block is
// identified by numbers, not by a pointer, so the garbage collector has no work to do
// for it. A slab that becomes empty can be reused for any size, and compact.go empties
// slabs when too many are only partly used.
type arena struct {
	memory  [][]byte // by slab
	slabs   []slab
	classes []class  // by size class
	unused  []uint32 // numbers of slabs that have no memory
	pool    slabPool

	// inUse counts the slabs that belong to a class. surplus counts how many
	// fewer would do if every class were packed tightly.
	inUse, surplus int
}

// A class is the slabs of one block size.
type class struct {
	partial []uint32 // the slabs that have a free block
	free    uint32   // the number of free blocks in those
}

type slab struct {
	blockSize uint32 // zero if the slab is unused, or holds one large record
	used      uint32
	fresh     uint32   // where the blocks that have never been used begin
	free      []uint32 // offsets of the other free blocks
	// position is the slab's index in its class's partial list, while it is there.
	position int32
	// epoch is the table's epoch when the slab was taken. None of its blocks is older.
	epoch uint32
}

func (s *slab) capacity() uint32 { return slabBytes / s.blockSize }

// A block is the space that one record takes in an arena. The zero value means no block.
type block struct {
	slab, offset, len uint32
}

const (
	slabBytes = 128 << 10
	// leastBlock divides the size of every block.
	leastBlock = 16
	// maxShared is the largest record that shares a slab. A larger one is allocated by itself.
	maxShared = slabBytes / 4
)

// sizeClass rounds a length up by at most a thirty-second, or 15 bytes. Go's own
// classes would waste a tenth on the commonest record, a little over 1 KiB.
func sizeClass(n uint32) (class int, size uint32) {
	const stepBits, leastShift = 5, 4
	shift := max(bits.Len32(n-1)-stepBits-1, leastShift)
	steps := (n-1)>>shift + 1
	return (shift-leastShift)<<stepBits + int(steps), steps << shift
}

// fits reports whether a record of n bytes would get a block of b's size.
func (b block) fits(n int) bool {
	_, has := sizeClass(b.len)
	_, needs := sizeClass(uint32(n))
	return has == needs
}

func (b block) in(memory [][]byte) []byte {
	return memory[b.slab][b.offset : b.offset+b.len : b.offset+b.len]
}

func (a *arena) allocate(n int, epoch uint32) block {
	number, size := sizeClass(uint32(n))
	if size > maxShared {
		return block{slab: a.addSlab(make([]byte, size), slab{}), len: uint32(n)}
	}
	a.classes = growTo(a.classes, number)
	c := &a.classes[number]
	if len(c.partial) == 0 {
		a.inUse++
		a.list(c, a.addSlab(a.pool.take(), slab{blockSize: size, epoch: epoch}))
	}
	b := block{slab: c.partial[len(c.partial)-1], len: uint32(n)}
	s := &a.slabs[b.slab]
	if last := len(s.free) - 1; last >= 0 {
		b.offset, s.free = s.free[last], s.free[:last]
	} else {
		b.offset, s.fresh = s.fresh, s.fresh+size
	}
	s.used++
	a.setFree(c, s, c.free-1)
	if s.used == s.capacity() {
		a.unlist(c, b.slab)
	}
	return b
}

func (a *arena) free(b block) {
	s := &a.slabs[b.slab]
	if s.blockSize == 0 {
		a.removeSlab(b.slab)
		return
	}
	c := a.classOf(s)
	if s.used == s.capacity() {
		a.list(c, b.slab)
	}
	s.free = append(s.free, b.offset)
	s.used--
	a.setFree(c, s, c.free+1)
	if s.used == 0 {
		a.unlist(c, b.slab)
		a.giveBack(b.slab)
	}
}

func (a *arena) classOf(s *slab) *class {
	number, _ := sizeClass(s.blockSize)
	return &a.classes[number]
}

// setFree sets the number of free blocks in the class of s, and keeps surplus up to date.
func (a *arena) setFree(c *class, s *slab, free uint32) {
	a.surplus += int(free/s.capacity()) - int(c.free/s.capacity())
	c.free = free
}

func (a *arena) addSlab(memory []byte, s slab) (i uint32) {
	if last := len(a.unused) - 1; last >= 0 {
		i, a.unused = a.unused[last], a.unused[:last]
	} else {
		i = uint32(len(a.slabs))
		a.slabs, a.memory = append(a.slabs, slab{}), append(a.memory, nil)
	}
	a.memory[i], a.slabs[i] = memory, s
	return i
}

// giveBack returns the memory of a slab that is on no list and holds no record.
func (a *arena) giveBack(i uint32) {
	a.inUse--
	a.pool.give(a.memory[i], a.inUse)
	a.removeSlab(i)
}

func (a *arena) removeSlab(i uint32) {
	a.memory[i], a.slabs[i] = nil, slab{}
	a.unused = append(a.unused, i)
}

// list offers a slab's free blocks to its class.
func (a *arena) list(c *class, i uint32) {
	s := &a.slabs[i]
	s.position = int32(len(c.partial))
	c.partial = append(c.partial, i)
	a.setFree(c, s, c.free+s.capacity()-s.used)
}

// unlist undoes list.
func (a *arena) unlist(c *class, i uint32) {
	s, last := &a.slabs[i], c.partial[len(c.partial)-1]
	c.partial[s.position], a.slabs[last].position = last, s.position
	c.partial = c.partial[:len(c.partial)-1]
	a.setFree(c, s, c.free-(s.capacity()-s.used))
}

// frozen returns the memory of the blocks that exist now.
func (a *arena) frozen() [][]byte { return slices.Clone(a.memory) }
