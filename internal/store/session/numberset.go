package session

import (
	"math"
	"math/bits"
)

// A numberSet is a binary trie with no node that has just one child. Each leaf is a bitmap of 64 numbers, and each node counts
// those below it. So a search for a gap passes over a full branch at once, and takes at most two paths from the root, however full the set is.
// Its shape depends only on its contents. Nil is the empty set.
type numberSet struct {
	first, last uint64 // of the aligned range that the node covers
	count       uint64
	halves      [2]*numberSet // nil in a leaf
	// In a leaf, resting marks some of the members. Only [numberSet.each] tells them from the others.
	members, resting uint64
}

// leafBytes is a leaf and the node above it.
const leafBytes = 2 * 64

func (n *numberSet) isLeaf() bool { return n.halves[0] == nil }

func (n *numberSet) covers(number uint64) bool {
	return n != nil && n.first <= number && number <= n.last
}

func (n *numberSet) half(number uint64) int {
	if number-n.first > (n.last-n.first)/2 {
		return 1
	}
	return 0
}

// with adds a number that is not a member. It returns the new root, and whether that has one more leaf.
func (n *numberSet) with(number uint64, resting bool) (root *numberSet, grew bool) {
	if !n.covers(number) {
		leaf, _ := (&numberSet{first: number &^ 63, last: number | 63}).with(number, resting)
		if n == nil {
			return leaf, true
		}
		within := uint64(math.MaxUint64) >> bits.LeadingZeros64(number^n.first)
		root = &numberSet{first: number &^ within, last: number | within, count: n.count + 1}
		root.halves[root.half(number)], root.halves[root.half(n.first)] = leaf, n
		return root, true
	}
	n.count++
	if !n.isLeaf() {
		half := &n.halves[n.half(number)]
		*half, grew = (*half).with(number, resting)
		return n, grew
	}
	n.members |= 1 << (number % 64)
	if resting {
		n.resting |= 1 << (number % 64)
	}
	return n, false
}

// without removes a member. It returns the new root, and whether that has one leaf less.
func (n *numberSet) without(number uint64) (root *numberSet, shrank bool) {
	n.count--
	if n.count == 0 {
		return nil, true
	}
	if n.isLeaf() {
		n.members &^= 1 << (number % 64)
		n.resting &^= 1 << (number % 64)
		return n, false
	}
	half := n.half(number)
	n.halves[half], shrank = n.halves[half].without(number)
	if n.halves[half] == nil {
		return n.halves[1-half], shrank
	}
	return n, shrank
}

// gap returns the least number, from one on, that is not a member.
func (n *numberSet) gap(from uint64) (number uint64, found bool) {
	switch {
	case !n.covers(from):
		return from, true
	case n.count > n.last-n.first, n.isLeaf() && ^n.members>>(from%64) == 0:
		return n.last + 1, n.last < math.MaxUint64
	case n.isLeaf():
		return from + uint64(bits.TrailingZeros64(^n.members>>(from%64))), true
	}
	from, _ = n.halves[0].gap(from) // which is not the last range of all
	return n.halves[1].gap(from)
}

// between counts the members from first to last.
func (n *numberSet) between(first, last uint64) uint64 {
	switch {
	case n == nil || last < n.first || n.last < first:
		return 0
	case first <= n.first && n.last <= last:
		return n.count
	case n.isLeaf():
		const all = uint64(math.MaxUint64)
		return uint64(bits.OnesCount64(n.members & (all << (max(first, n.first) % 64)) & (all >> (63 - min(last, n.last)%64))))
	}
	return n.halves[0].between(first, last) + n.halves[1].between(first, last)
}

// each visits the members from one on, in order, for as long as visit returns true.
func (n *numberSet) each(from uint64, visit func(number uint64, resting bool) bool) bool {
	if n == nil || n.last < from {
		return true
	}
	if !n.isLeaf() {
		return n.halves[0].each(from, visit) && n.halves[1].each(from, visit)
	}
	for left := n.members; left != 0; left &= left - 1 {
		bit := bits.TrailingZeros64(left)
		if number := n.first + uint64(bit); number >= from && !visit(number, n.resting>>bit&1 != 0) {
			return false
		}
	}
	return true
}
