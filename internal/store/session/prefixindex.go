package session

import (
	"math/bits"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/keyspace"
)

// A prefixIndex says which rows may have a key with some beginning: up to the end of a session's hash tag, or a lookup's name.
// Many keys often share that, so it has one item for every 64 rows. Most changes then set a bit in a tree that fits a cache.
type prefixIndex struct {
	tree *btree.BTreeG[prefixRun] // nil until the first
}

type prefixHash = xxh3.Uint128

// A prefixRun has a bit for each row with a prefix, of the 64 from first. It has at least one.
type prefixRun struct {
	prefix prefixHash
	first  row
	rows   uint64
}

func runOf(prefix prefixHash, at row) prefixRun { return prefixRun{prefix, at &^ 63, 1 << (at % 64)} }

func (a prefixRun) less(b prefixRun) bool {
	if a.prefix.Hi != b.prefix.Hi {
		return a.prefix.Hi < b.prefix.Hi
	}
	return a.prefix.Lo < b.prefix.Lo || a.prefix.Lo == b.prefix.Lo && a.first < b.first
}

// prefixOf returns the part of a record's key that is indexed, or nil.
func (t *table) prefixOf(encoded []byte) []byte {
	if t.tally.ofReservations {
		return keyspace.LookupOf(keyOf(encoded))
	}
	return keyspace.ThroughHashTag(keyOf(encoded))
}

func (x *prefixIndex) add(prefix []byte, at row) {
	if x.tree == nil {
		x.tree = btree.NewBTreeGOptions(prefixRun.less, btree.Options{NoLocks: true})
	}
	var hint btree.PathHint
	run := runOf(xxh3.Hash128(prefix), at)
	old, existed := x.tree.SetHint(run, &hint)
	if existed {
		run.rows |= old.rows
		x.tree.SetHint(run, &hint)
	}
}

func (x *prefixIndex) remove(prefix []byte, at row) {
	var hint btree.PathHint
	run := runOf(xxh3.Hash128(prefix), at)
	old, _ := x.tree.GetHint(run, &hint)
	run.rows = old.rows &^ run.rows
	if run.rows == 0 {
		x.tree.DeleteHint(run, &hint)
	} else {
		x.tree.SetHint(run, &hint)
	}
}

// next returns a prefix's first row at or after from, or maxRows.
func (x *prefixIndex) next(prefix prefixHash, from row) row {
	found := row(maxRows)
	if x.tree != nil {
		x.tree.Ascend(runOf(prefix, from), func(run prefixRun) bool {
			if run.first < from {
				run.rows &= ^uint64(0) << (from % 64)
			}
			if run.prefix == prefix && run.rows != 0 {
				found = run.first + row(bits.TrailingZeros64(run.rows))
			}
			return run.prefix == prefix && run.rows == 0
		})
	}
	return found
}
