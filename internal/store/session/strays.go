package session

import (
	"math"
	"slices"
)

// A pool that is changed or deleted leaves its values reserved for as long as sessions carry them, or can still add them. These are
// its strays, and it can gain no more. A new pool would give them out again, so a leader asks every group for them before it creates one.
// Only addresses count, since numbers of different kinds share their ranges.

// CountStrays counts those of other pools in a range: Key (the new pool) Value (from DefinePool) -> N.
const CountStrays Kind = 97

// A PoolRange has the arguments of POOL.STRAYS.
type PoolRange struct{ Pool, First, Last []byte }

// PoolRange returns that of a CreatePool op, in memory of its own.
func (op *Op) PoolRange() (_ PoolRange, isOfAddresses bool) {
	d := definitionOf(op.Value)
	return PoolRange{slices.Clone(op.Key), d.form.appendValue(nil, d.first), d.form.appendValue(nil, d.last)}, d.form.family != integers
}

func (s *Store) countStrays(op *Op, res *Result) Status {
	if s.level < CheckedValuesLevel || !isDefinition(op.Value) {
		return OK
	}
	wanted := definitionOf(op.Value)
	s.reservations.tally.pools.spaces.Scan(func(space PoolSpace, values *poolValues) bool {
		form, pool := space.form(), poolOfStem([]byte(space[stemOffset:]))
		first, last, overlaps := wanted.overlapIn(form)
		if !overlaps || form.family == integers || string(pool) == string(op.Key) {
			return true
		}
		res.N += int64(values.reserved.between(first, last))
		_, d, status := s.findPool(pool)
		if first, last := max(d.first, first), min(d.last, last); status == OK && d.form == form && first <= last {
			res.N -= int64(values.reserved.between(first, last))
		}
		return true
	})
	return OK
}

// overlapIn returns the numbers of the values of some form that share an address with a pool's range.
func (d definition) overlapIn(form valueForm) (first, last uint64, overlaps bool) {
	if form.family != ipv6Prefixes || d.form.family != ipv6Prefixes {
		return d.first, d.last, form == d.form
	}
	firstForm, first := ipv6Value(d.form.address(d.first), form.length)
	lastForm, last := ipv6Value(d.form.address(d.last).filledAfter(d.form.length), form.length)
	if firstForm.high < form.high {
		first = 0
	}
	if lastForm.high > form.high {
		last = math.MaxUint64
	}
	return first, last, firstForm.high <= form.high && form.high <= lastForm.high
}
