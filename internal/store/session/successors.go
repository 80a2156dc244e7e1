package session

import (
	"maps"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A new pool is created only while its range has no strays (strays.go). A recovery or a restore can bring back a session
// that had ended by then, and with it a stray that the new pool knows nothing of. So both take such an alias from that session.

// SuccessorsLevel is the feature level from which a repair can give it the new pool's alias instead, though its group is closed.
const SuccessorsLevel = EighthLevel

func (s *Store) repairsAliases(op *Op) bool {
	return s.repairsPastFences(op) && s.level >= SuccessorsLevel
}

// AddressPools has the definitions of a fleet's pools of addresses, by name.
type AddressPools map[string]definition

// Add takes the value of a pool's record, which may come from outside. It leaves out a pool of integers.
func (ps AddressPools) Add(name, value []byte) {
	if isDefinition(value) && formAt(value).family != integers {
		ps[string(name)] = definitionOf(value)
	}
}

// IsAddress reports whether an alias has the form of a pool's address or prefix.
func IsAddress(alias []byte) bool {
	value, ok := parsePooled(alias)
	return ok && value.form.family != integers
}

func (ps AddressPools) hasLost(value pooled) bool {
	d, exists := ps[string(poolOfStem(value.stem))]
	return value.form.family != integers && !(exists && d.has(value))
}

// Stray returns the pool and the address that an alias names, if that pool no longer has it.
func (ps AddressPools) Stray(alias []byte) (pool, address string, ok bool) {
	value, ok := parsePooled(alias)
	if !ok || !ps.hasLost(value) {
		return "", "", false
	}
	return string(poolOfStem(value.stem)), string(value.form.appendValue(nil, value.number)), true
}

// Successors returns the pools that would give out a stray's address under another alias. Any other alias has none.
func (ps AddressPools) Successors(alias []byte) (names []string) {
	value, ok := parsePooled(alias)
	if !ok || !ps.hasLost(value) {
		return nil
	}
	for name, d := range ps {
		if first, last, overlaps := d.overlapIn(value.form); overlaps && first <= value.number && value.number <= last {
			names = append(names, name)
		}
	}
	return names
}

// AliasIn returns a successor's alias for a stray, or nil if its prefixes have another length.
func (ps AddressPools) AliasIn(successor string, stray []byte) []byte {
	value, _ := parsePooled(stray)
	if !ps[successor].has(value) {
		return nil
	}
	value.stem = keyspace.AppendPoolStem(nil, []byte(successor))
	return value.appendAlias(nil)
}

// MayHaveLost reports whether there is a stray among the aliases that some spans have been given.
func (ps AddressPools) MayHaveLost(spans PoolSpans) bool {
	return slices.ContainsFunc(slices.Collect(maps.Keys(spans)), func(space PoolSpace) bool {
		stem, span := []byte(space[stemOffset:]), spans[space]
		return ps.hasLost(pooled{stem, space.form(), span.least}) || ps.hasLost(pooled{stem, space.form(), span.greatest})
	})
}

// PoolSpans sums up any number of aliases, by the least and the greatest number in each space.
type PoolSpans map[PoolSpace]span

type span struct{ least, greatest uint64 }

// Add leaves out an alias that is no pool's.
func (ss PoolSpans) Add(alias []byte) {
	value, ok := parsePooled(alias)
	if !ok {
		return
	}
	space := value.space()
	known, found := ss[space]
	if !found {
		known.least = value.number
	}
	ss[space] = span{min(known.least, value.number), max(known.greatest, value.number)}
}
