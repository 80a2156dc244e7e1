package session

import (
	"slices"
	"sync/atomic"
)

// A cut is a table's records at one instant, which another goroutine may read.
//
// It shares every page and block made before its epoch. So the table copies
// those before it changes them, and overwrites all else where it is. A block
// that the table no longer wants is left with the newest cut, and passes from
// each cut, once that is released, to the one before, or back to the arena.
// A cut that stays open for long thus holds one copy of the table at most.
type cut struct {
	// The reader's.
	pages  []*page
	memory [][]byte
	lease  *lease // keeps memory mapped
	from   place

	released atomic.Bool

	// The table's.
	epoch uint32
	left  []stamped
}

func (t *table) cut() *cut {
	t.reclaim(0)
	t.epoch++
	c := &cut{pages: slices.Clone(t.pages), memory: t.arena.frozen(), lease: t.arena.source.lease, epoch: t.epoch}
	t.cuts = append(t.cuts, c)
	return c
}

// shared reports whether a cut can see what the table holds from an epoch.
func (t *table) shared(epoch uint32) bool {
	return len(t.cuts) > 0 && epoch < t.cuts[len(t.cuts)-1].epoch
}

// discard frees a block, unless one of the first so many cuts can see it.
func (t *table) discard(b stamped, cuts int) {
	if cuts > 0 && b.epoch < t.cuts[cuts-1].epoch {
		t.cuts[cuts-1].left = append(t.cuts[cuts-1].left, b)
	} else {
		t.arena.free(b.block)
	}
}

// reclaim passes on up to limit blocks of released cuts, and forgets those
// that have none left.
func (t *table) reclaim(limit int) {
	for i := len(t.cuts) - 1; i >= 0; i-- {
		c := t.cuts[i]
		if !c.released.Load() {
			continue
		}
		for ; len(c.left) > 0 && limit > 0; limit-- {
			t.discard(c.left[len(c.left)-1], i)
			c.left = c.left[:len(c.left)-1]
		}
		if len(c.left) == 0 {
			t.cuts = slices.Delete(t.cuts, i, i+1)
		}
	}
}

// unreclaimed counts the blocks that released cuts still hold.
func (t *table) unreclaimed() (blocks int) {
	for _, c := range t.cuts {
		if c.released.Load() {
			blocks += len(c.left)
		}
	}
	return blocks
}

// next returns the records one by one in order of place, and then nil.
func (c *cut) next() (place, []byte) {
	for int(c.from/pageSize) < len(c.pages) {
		p := c.from
		c.from++
		if pg := c.pages[p/pageSize]; pg != nil && pg.cells[p%pageSize].len > 0 {
			return p, pg.cells[p%pageSize].in(c.memory)
		}
	}
	return 0, nil
}

func (c *cut) release() {
	c.pages, c.memory, c.lease = nil, nil, nil
	c.released.Store(true)
}
