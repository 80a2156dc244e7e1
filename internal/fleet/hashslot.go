package fleet

import (
	"bytes"
	"strconv"
)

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

// GroupOf returns which of so many groups holds a hash slot.
func GroupOf(hashSlot, groups int) int { return ((hashSlot+1)*groups - 1) / HashSlots }

// HashSlotsOf returns the first and last hash slot of one of so many groups.
func HashSlotsOf(group, groups int) (first, last int) {
	return group * HashSlots / groups, (group+1)*HashSlots/groups - 1
}

// Anchors returns a key of each of so many groups.
func Anchors(groups int) []string {
	anchors := make([]string, groups)
	for n, missing := 0, groups; missing > 0; n++ {
		key := strconv.Itoa(n)
		if group := GroupOf(HashSlot([]byte(key)), groups); anchors[group] == "" {
			anchors[group] = key
			missing--
		}
	}
	return anchors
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
