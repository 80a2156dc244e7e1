// Package keyspace divides the keys among the groups, as Redis Cluster does:
// a key hashes to one of 16,384 hash slots, and a Map gives each an owner.
package keyspace

import (
	"bytes"
	"sync"
)

// HashSlots is the size of Redis Cluster's key space.
const HashSlots = 16384

// AnyGroup stands for every group in ALIAS.RECOVERED. It is the greatest number of a group, so a voter of release 7 takes it too.
const AnyGroup = HashSlots - 1

// HashSlot returns a key's Redis Cluster hash slot. If the key has a
// non-empty {hash tag}, only the tag counts.
func HashSlot(key []byte) int {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			key = key[open+1:][:n]
		}
	}
	var crc uint16
	t := &crcTables
	for ; len(key) >= 4; key = key[4:] {
		crc = t[3][byte(crc>>8)^key[0]] ^ t[2][byte(crc)^key[1]] ^ t[1][key[2]] ^ t[0][key[3]]
	}
	for _, b := range key {
		crc = crc<<8 ^ t[0][byte(crc>>8)^b]
	}
	return int(crc % HashSlots)
}

// crcTables[n][b] is the CRC-16/XMODEM of the byte b followed by n zeros. With them, the
// look-ups for four bytes need not wait for each other. Every voter hashes each write's key.
var crcTables = func() (tables [4][256]uint16) {
	const polynomial = 0x1021
	for b := range 256 {
		crc := uint16(b) << 8
		for n := range tables {
			for range 8 {
				crc = crc<<1 ^ (crc>>15)*polynomial
			}
			tables[n][b] = crc
		}
	}
	return tables
}()

// ThroughHashTag returns a key as far as the end of its hash tag, or nil if it has none.
// All keys that begin in that way have one hash slot.
func ThroughHashTag(key []byte) []byte {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			return key[:open+n+2]
		}
	}
	return nil
}

// TagOf returns a hash tag that falls in a hash slot. Stored names hold these, so they never change.
func TagOf(hashSlot int) []byte { return slotTags()[hashSlot][:] }

var slotTags = sync.OnceValue(func() *[HashSlots][4]byte {
	tags := new([HashSlots][4]byte)
	for n := range 1 << 16 {
		tag := [4]byte{'@' + byte(n>>12), '@' + byte(n>>8)%16, '@' + byte(n>>4)%16, '@' + byte(n)%16}
		tags[HashSlot(tag[:])] = tag
	}
	return tags
})
