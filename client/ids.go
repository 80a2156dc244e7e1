package client

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"sync"

	"example.com/muster/internal/store/keyspace"
)

// IDs are numbers that a function chooses for its sessions, such as SEIDs or TEIDs. The string is the prefix of their aliases.
// An ID that has been drawn for a key has that key's hash slot, so its [Alias] costs a write no further round trip:
//
//	const seids client.IDs[uint64] = "seid:"
//	seid := seids.Draw(key)
//	store.Create(ctx, key, owner, value, client.Alias(seids.Alias(seid)))
//
// If that fails with [ErrAliasTaken], draw again. Each hash slot has 262,144 of the IDs of 32 bits.
type IDs[T uint32 | uint64] string

// Alias returns an ID's alias, for a write or for [Store.Lookup]: the prefix, and the ID in 8 or 16 hexadecimal digits.
func (prefix IDs[T]) Alias(id T) string {
	return fmt.Sprintf("%s%0*x", string(prefix), bits.Len64(uint64(^T(0)))/4, uint64(id))
}

// Draw returns a random ID, never zero, whose alias has the key's hash slot. A {hash tag} in the prefix overrules that.
func (prefix IDs[T]) Draw(key string) T {
	want := keyspace.HashSlot([]byte(key))
	for {
		id := T(rand.Uint64())
		if alias := []byte(prefix.Alias(id)); keyspace.ThroughHashTag(alias) == nil {
			// The hash is linear: that of the alias is that of its last four digits, XOR that of the rest with zero bytes in their place.
			clear(alias[len(alias)-4:])
			endings := endingsByHashSlot()[want^keyspace.HashSlot(alias)]
			if len(endings) == 0 {
				continue
			}
			id = id&^0xffff | T(endings[rand.N(len(endings))])
		}
		if id != 0 {
			return id
		}
	}
}

var endingsByHashSlot = sync.OnceValue(func() *[keyspace.HashSlots][]uint16 {
	endings := new([keyspace.HashSlots][]uint16)
	for n := range 1 << 16 {
		const digits = "0123456789abcdef"
		hashSlot := keyspace.HashSlot([]byte{digits[n>>12], digits[n>>8%16], digits[n>>4%16], digits[n%16]})
		endings[hashSlot] = append(endings[hashSlot], uint16(n))
	}
	return endings
})
