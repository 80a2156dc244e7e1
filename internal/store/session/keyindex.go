package session

import "hash/maphash"

// A keyIndex has a slot for each record of a table, with 32 bits of its key's hash and its row.
type keyIndex struct {
	shards *[1 << keyShardBits]shard // nil until the first record
}

const (
	keyShardBits = 8
	// leastKeySlots is a cache line.
	leastKeySlots = 8
)

// keySeed differs between processes, which no answer or snapshot shows.
var keySeed = maphash.MakeSeed()

// keyHash is a variable so that a test can make keys collide.
var keyHash = func(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

// noShard stands for every shard of an index that has none.
var noShard shard

func (x *keyIndex) locate(key []byte) (s *shard, hash uint32) {
	if x.shards == nil {
		return &noShard, 0
	}
	h := keyHash(key)
	return &x.shards[h>>(64-keyShardBits)], uint32(h) | 1
}

func (x *keyIndex) add(key []byte, p row) {
	if x.shards == nil {
		x.shards = new([1 << keyShardBits]shard)
	}
	s, hash := x.locate(key)
	if s.isFull() {
		s.resize(hash)
	}
	s.insert(slot{hash, uint32(p)})
}

func (x *keyIndex) remove(key []byte, p row) {
	s, hash := x.locate(key)
	s.remove(slot{hash, uint32(p)})
	if len(s.slots) > 2*leastKeySlots+4*int(s.used) {
		s.resize(hash)
	}
}

// resize leaves about two slots for each key.
func (s *shard) resize(random uint32) {
	keys := int(s.used)
	s.refill(leastKeySlots+between(keys*8/5, keys*12/5, random), s.slots)
}
