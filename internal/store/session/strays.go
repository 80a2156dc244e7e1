package session

import (
	"math"
	"slices"
)

// A pool that is changed or deleted leaves its values reserved for as long as sessions carry them, or can still add them. These are
// its strays, and it can gain no more. A new pool would give them out again, so a leader asks every group for them before it creates one.
// Only addresses count, since numbers of different kinds share their ranges.

// CountStrays counts those in a range: Key (the new pool) Value (from DefinePool) -> N.
// It leaves out those whose aliases the new pool would share, since it gives out none that is reserved.
const CountStrays Kind = 97

// A PoolRange has the arguments of POOL.STRAYS.
type PoolRange struct{ Pool, First, Last []byte }

// PoolRange returns that of a CreatePool op, in memory of its own.
func (op *Op) PoolRange() (_ PoolRange, isOfAddresses bool) {
	d := definitionOf(op.Value)
	return PoolRange{slices.Clone(op.Key), d.form.appendValue(nil, d.first), d.form.appendValue(nil, d.last)}, d.form.family != integers
}

// onlyConfirmsPool reports whether a leader has let a CreatePool in without that check, because its pool existed.
// One attempt at a command may have the flag, and the next not.
func (op *Op) onlyConfirmsPool() bool { return op.Kind == CreatePool && op.Flags&IfPresent != 0 }

func (op *Op) levelOfCreatePool() int {
	if op.onlyConfirmsPool() {
		return CheckedValuesLevel
	}
	return PoolsLevel
}

func (s *Store) countStrays(op *Op, res *Result) Status {
	if s.level < CheckedValuesLevel || !isDefinition(op.Value) {
		return OK
	}
	wanted := definitionOf(op.Value)
	s.reservations.tally.pools.spaces.Scan(func(space PoolSpace, values *poolValues) bool {
		form, pool := space.form(), poolOfStem([]byte(space[stemOffset:]))
		first, last, overlaps := wanted.overlapIn(form)
		isNamesake := string(pool) == string(op.Key) // which is gone by the time that the new one is created
		if !overlaps || form.family == integers || isNamesake && form == wanted.form {
			return true
		}
		res.N += int64(values.reserved.between(first, last))
		_, d, status := s.findPool(pool)
		if first, last := max(d.first, first), min(d.last, last); status == OK && !isNamesake && d.form == form && first <= last {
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
