package session

import (
	"math/bits"
	"slices"
)

// An arena holds records in slabs, each cut into blocks of one size. A block is
// named by numbers, so that a million records are no work for the collector.
// A slab that empties can be cut again for any size.
type arena struct {
	memory [][]byte // by slab
	slabs  []slab
	// roomy lists, for each size class, the slabs that have a free block.
	roomy  [][]uint32
	unused []uint32 // numbers of slabs that have no memory
	source source
}

type slab struct {
	used  int32
	fresh uint32   // where the blocks that have never been used begin
	free  []uint32 // offsets of the other free blocks
	// position is the slab's index in roomy, while it is there.
	position int32
}

// A block is a record's room in an arena. The zero block is none.
type block struct {
	slab, offset, len uint32
}

const (
	slabBytes = 128 << 10
	// maxShared is the greatest record that shares a slab. Greater ones have one to themselves.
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

func (a *arena) allocate(n int) block {
	class, size := sizeClass(uint32(n))
	if size > maxShared {
		return block{slab: a.addSlab(make([]byte, size)), len: uint32(n)}
	}
	a.roomy = reach(a.roomy, class)
	if len(a.roomy[class]) == 0 {
		a.list(class, a.addSlab(a.source.take()))
	}
	b := block{slab: a.roomy[class][len(a.roomy[class])-1], len: uint32(n)}
	s := &a.slabs[b.slab]
	if last := len(s.free) - 1; last >= 0 {
		b.offset, s.free = s.free[last], s.free[:last]
	} else {
		b.offset, s.fresh = s.fresh, s.fresh+size
	}
	s.used++
	if a.full(b.slab, size) {
		a.unlist(class, b.slab)
	}
	return b
}

func (a *arena) free(b block) {
	class, size := sizeClass(b.len)
	if size > maxShared {
		a.removeSlab(b.slab)
		return
	}
	if a.full(b.slab, size) {
		a.list(class, b.slab)
	}
	s := &a.slabs[b.slab]
	s.free = append(s.free, b.offset)
	s.used--
	if s.used == 0 {
		a.unlist(class, b.slab)
		a.source.give(a.memory[b.slab])
		a.removeSlab(b.slab)
	}
}

func (a *arena) full(i, size uint32) bool { return uint32(a.slabs[i].used) == slabBytes/size }

func (a *arena) addSlab(memory []byte) (i uint32) {
	if last := len(a.unused) - 1; last >= 0 {
		i, a.unused = a.unused[last], a.unused[:last]
	} else {
		i = uint32(len(a.slabs))
		a.slabs, a.memory = append(a.slabs, slab{}), append(a.memory, nil)
	}
	a.memory[i] = memory
	return i
}

func (a *arena) removeSlab(i uint32) {
	a.memory[i], a.slabs[i] = nil, slab{free: a.slabs[i].free[:0]}
	a.unused = append(a.unused, i)
}

func (a *arena) list(class int, i uint32) {
	a.slabs[i].position = int32(len(a.roomy[class]))
	a.roomy[class] = append(a.roomy[class], i)
}

func (a *arena) unlist(class int, i uint32) {
	list, position := a.roomy[class], a.slabs[i].position
	last := list[len(list)-1]
	list[position], a.slabs[last].position = last, position
	a.roomy[class] = list[:len(list)-1]
}

// frozen returns the memory of the blocks that exist now.
func (a *arena) frozen() [][]byte { return slices.Clone(a.memory) }
