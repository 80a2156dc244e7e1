package session

import (
	"slices"
	"sync/atomic"
)

// A tableSnapshot is a table's records at one instant, which another goroutine may read.
//
// It is copy-on-write. Taking one starts a new epoch, and it shares every page and block
// of earlier epochs with the table. The table copies those before changing them, and
// changes newer ones in place. A snapshot reads in order of row, and stops sharing what it has passed.
//
// A shared block that the table no longer needs is retired to the newest snapshot that has yet to read it.
// When that is released, the block passes to an earlier such snapshot, if there is one, and is
// otherwise freed. So however long a snapshot stays open, it holds one copy of the table at most.
type tableSnapshot struct {
	// These belong to the reading goroutine.
	pages   []page
	memory  [][]byte
	mapping *mapping // keeps memory mapped
	from    row

	// passed is the first row of a page. The reader has finished with all rows before it.
	passed   atomic.Uint32
	released atomic.Bool

	// These belong to the table's goroutine.
	epoch   uint32
	retired list[retiredBlock]
}

type retiredBlock struct {
	cell
	row row
}

func (t *table) snapshot() *tableSnapshot {
	t.reclaim(0)
	t.epoch++
	snap := &tableSnapshot{pages: slices.Clone(t.pages), memory: t.arena.frozen(), mapping: t.arena.pool.mapping, epoch: t.epoch}
	t.snapshots = append(t.snapshots, snap)
	return snap
}

// shared reports whether a snapshot may see the pages and blocks that were made in an epoch.
func (t *table) shared(epoch uint32) bool {
	return len(t.snapshots) > 0 && epoch < t.snapshots[len(t.snapshots)-1].epoch
}

// lastReader returns the newest of some snapshots that may yet read a row's page or block of an epoch, or nil.
func lastReader(snapshots []*tableSnapshot, p row, epoch uint32) *tableSnapshot {
	for i := len(snapshots) - 1; i >= 0 && epoch < snapshots[i].epoch; i-- {
		if uint32(p) >= snapshots[i].passed.Load() {
			return snapshots[i]
		}
	}
	return nil
}

// discard frees a block, or retires it if one of the snapshots may yet read it.
func (t *table) discard(b retiredBlock, snapshots []*tableSnapshot) {
	if reader := lastReader(snapshots, b.row, b.epoch); reader != nil {
		reader.retired.push(b)
	} else {
		t.arena.free(b.block)
	}
}

// reclaim frees or passes on up to limit retired blocks of released snapshots, and forgets the snapshots
// that have none left. A large block counts as several, since it empties its slab sooner. It returns the weight of that work.
func (t *table) reclaim(limit int) (work int) {
	const blockWeight = 128
	for i := len(t.snapshots) - 1; i >= 0; i-- {
		snap := t.snapshots[i]
		if !snap.released.Load() {
			continue
		}
		for snap.retired.len > 0 && work < limit*blockWeight {
			b := *snap.retired.at(snap.retired.len - 1)
			t.discard(b, t.snapshots[:i])
			snap.retired.dropLast()
			work += blockWeight * int(1+b.len/smallRecord)
		}
		if snap.retired.len == 0 {
			t.snapshots = slices.Delete(t.snapshots, i, i+1)
		}
	}
	return work
}

// unreclaimed counts the retired blocks of released snapshots.
func (t *table) unreclaimed() (blocks int) {
	for _, snap := range t.snapshots {
		if snap.released.Load() {
			blocks += snap.retired.len
		}
	}
	return blocks
}

// next returns the records one by one in order of row, and then nil. Each is valid until the next call.
func (snap *tableSnapshot) next() (row, []byte) {
	for int(snap.from/pageSize) < len(snap.pages) {
		p := snap.from
		snap.from++
		if p%pageSize == 0 {
			snap.passed.Store(uint32(p))
		}
		if pg := &snap.pages[p/pageSize]; pg.cells != nil && pg.cells[p%pageSize].len > 0 {
			if ahead := p%pageSize + recordsAhead; ahead < pageSize && pg.cells[ahead].len > 0 {
				prefetchRecord(pg.cells[ahead].in(snap.memory))
			}
			return p, pg.cells[p%pageSize].in(snap.memory)
		}
	}
	return 0, nil
}

func (snap *tableSnapshot) release() {
	snap.pages, snap.memory, snap.mapping = nil, nil, nil
	snap.released.Store(true)
}
