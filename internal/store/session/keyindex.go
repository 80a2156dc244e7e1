package session

import (
	"hash/maphash"
	"maps"
)

// A keyIndex maps 32 bits of a key's hash, its bucket, to the first row in a chain
// of the records that share them. Nearly every chain has one record.
//
// A Go map never shrinks, so one that has lost half of its entries is copied. The
// index is split into shards to keep each such copy short.
type keyIndex [32]struct {
	first map[uint32]row
	peak  int // the most entries that first has had
}

// leastIndexPeak is the size below which a shard is not worth shrinking.
const leastIndexPeak = 1024

// keySeed differs between processes, which no answer or snapshot shows.
var keySeed = maphash.MakeSeed()

// bucketOf is a variable so that a test can make keys collide.
var bucketOf = func(key []byte) uint32 { return uint32(maphash.Bytes(keySeed, key)) }

// chain returns the first row of a bucket's chain, or noRow.
func (x *keyIndex) chain(bucket uint32) row {
	if p, ok := x[bucket%uint32(len(x))].first[bucket]; ok {
		return p
	}
	return noRow
}

// setChain makes a bucket's chain start at p. With noRow, it removes the bucket.
func (x *keyIndex) setChain(bucket uint32, p row) {
	shard := &x[bucket%uint32(len(x))]
	if p != noRow {
		if shard.first == nil {
			shard.first = map[uint32]row{}
		}
		shard.first[bucket] = p
		shard.peak = max(shard.peak, len(shard.first))
		return
	}
	delete(shard.first, bucket)
	if left := len(shard.first); shard.peak >= leastIndexPeak && left < shard.peak/2 {
		smaller := make(map[uint32]row, left)
		maps.Copy(smaller, shard.first) // maps.Clone would keep the size
		shard.first, shard.peak = smaller, left
	}
}
