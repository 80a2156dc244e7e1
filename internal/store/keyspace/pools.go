package keyspace

// The alias of a pool's value is a stem, PoolMark and the value:
//
//	name@pool:value          if the pool's name has a hash tag
//	name{name}@pool:value    otherwise
//
// So it has the pool's hash slot, is within any user's prefix that the pool is, and can be worked out from the value.

// PoolMark is in stored names, so it never changes.
const PoolMark = "@pool:"

// AppendPoolStem appends what comes before the mark in a pool's aliases.
func AppendPoolStem(buf, pool []byte) []byte {
	buf = append(buf, pool...)
	if ThroughHashTag(pool) == nil {
		buf = append(append(append(buf, '{'), pool...), '}')
	}
	return buf
}
