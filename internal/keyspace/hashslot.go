// Package keyspace divides the keys among the groups, as Redis Cluster does:
// a key hashes to one of 16,384 hash slots, and a Map gives each an owner.
package keyspace

import "bytes"

// HashSlots is the size of Redis Cluster's key space.
const HashSlots = 16384

// HashSlot returns a key's Redis Cluster hash slot. If the key has a
// non-empty {hash tag}, only the tag counts.
func HashSlot(key []byte) int {
	if open := bytes.IndexByte(key, '{'); open >= 0 {
		if n := bytes.IndexByte(key[open+1:], '}'); n > 0 {
			key = key[open+1:][:n]
		}
	}
	var crc uint16
	for _, b := range key {
		crc = crc<<8 ^ crcTable[byte(crc>>8)^b]
	}
	return int(crc % HashSlots)
}

// crcTable steps CRC-16/XMODEM a byte at a time.
var crcTable = func() (table [256]uint16) {
	const polynomial = 0x1021
	for i := range table {
		crc := uint16(i) << 8
		for range 8 {
			crc = crc<<1 ^ (crc>>15)*polynomial
		}
		table[i] = crc
	}
	return table
}()
