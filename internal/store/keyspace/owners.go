package keyspace

import (
	"crypto/sha256"
	"encoding/binary"
)

// OwnersDigest is equal for two maps that give every hash slot the same owner, whatever their
// epochs. It has 48 bits, so that a metric or a JSON number holds it exactly.
func (m Map) OwnersDigest() uint64 { return OwnersDigest(m.ranges) }

// OwnersDigest is [Map.OwnersDigest] for ranges that cover all the hash slots, in rising order.
func OwnersDigest(ranges []Range) uint64 {
	var starts []byte
	for i, r := range ranges {
		if i == 0 || ranges[i-1].Group != r.Group {
			starts = binary.BigEndian.AppendUint32(starts, uint32(r.First<<16|r.Group))
		}
	}
	sum := sha256.Sum256(starts)
	return binary.BigEndian.Uint64(sum[:]) >> 16
}
