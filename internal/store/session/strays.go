package session

// A pool that is changed or deleted leaves its values reserved for as long as sessions carry them, or can still add them. These are
// its strays, and it can gain no more. A new pool would give them out again, so clients ask every group for them before they create one.
// Only addresses count, since numbers of different kinds share their ranges.

// CountStrays counts those of other pools in a range: Key (the new pool) Value (from DefinePool) -> N.
const CountStrays Kind = 97

func (s *Store) countStrays(op *Op, res *Result) Status {
	if s.level < CheckedValuesLevel || !isDefinition(op.Value) {
		return OK
	}
	wanted := definitionOf(op.Value)
	s.reservations.tally.pools.spaces.Scan(func(space PoolSpace, values *poolValues) bool {
		form, pool := formAt([]byte(space[2:stemOffset])), poolOfStem([]byte(space[stemOffset:]))
		if form != wanted.form || form.family == integers || string(pool) == string(op.Key) {
			return true
		}
		res.N += int64(values.reserved.between(wanted.first, wanted.last))
		_, d, status := s.findPool(pool)
		if first, last := max(d.first, wanted.first), min(d.last, wanted.last); status == OK && d.form == form && first <= last {
			res.N -= int64(values.reserved.between(first, last))
		}
		return true
	})
	return OK
}
