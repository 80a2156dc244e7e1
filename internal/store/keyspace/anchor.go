package keyspace

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
)

// An anchor is a key that stands for a whole group in a command, so that clients
// route the command like any other. Once a move has touched the group, its anchor
// also carries a digest of the hash slots and epochs that the map gives it:
//
//	{42}:anchor:9f3c0a51d27be640
//
// The group refuses the command unless that is exactly what it serves. So if every
// anchor of one map is accepted, the commands have covered every hash slot.
const (
	anchorInfix  = "}:anchor:"
	digestDigits = 16
)

// Unmoved is the digest of a group that has just what it was first given, and of a bare key.
const Unmoved = 0

// WasFirstGiven reports whether a group had a hash slot at epoch 0.
func (m Map) WasFirstGiven(group, hashSlot int) bool {
	first := m.firstRange(group)
	return first.First <= hashSlot && hashSlot <= first.Last
}

// Digest identifies a group with its hash slots and their epochs. It is below 1<<63.
func (m Map) Digest(group int) uint64 { return m.digest(group, m.RangesOf(group)) }

func (m Map) digest(group int, ranges []Range) uint64 {
	if len(ranges) == 1 && ranges[0] == m.firstRange(group) {
		return Unmoved
	}
	var text []byte
	for _, r := range ranges {
		text = fmt.Appendf(text, "%d-%d %d %d\n", r.First, r.Last, r.Group, r.Epoch)
	}
	sum := sha256.Sum256(text)
	return binary.BigEndian.Uint64(sum[:])>>1 | 1
}

// Anchors returns each group's anchor, which is empty if the group owns nothing.
// A group's anchor changes exactly when its hash slots or their epochs do.
func (m Map) Anchors() []string {
	owning := make([][]Range, m.groups)
	for _, r := range m.ranges {
		owning[r.Group] = append(owning[r.Group], r)
	}
	anchors := m.Tags()
	for group, tag := range anchors {
		if digest := m.digest(group, owning[group]); tag != "" && digest != Unmoved {
			anchors[group] = fmt.Sprintf("{%s%s%0*x", tag, anchorInfix, digestDigits, digest)
		}
	}
	return anchors
}

// Tags returns for each group a hash tag that falls in it, which is empty if the group owns nothing.
func (m Map) Tags() []string {
	wanted := map[int]bool{}
	for _, r := range m.ranges {
		wanted[r.Group] = true
	}
	tags := make([]string, m.groups)
	var key []byte
	for n := int64(0); len(wanted) > 0; n++ {
		key = strconv.AppendInt(key[:0], n, 10)
		if group := m.OwnerOfKey(key); wanted[group] {
			delete(wanted, group)
			tags[group] = string(key)
		}
	}
	return tags
}

// DigestOf returns the digest that an anchor carries.
func DigestOf(anchor []byte) uint64 {
	if _, digits, _ := bytes.Cut(anchor, []byte(anchorInfix)); len(digits) == digestDigits {
		if digest, err := strconv.ParseUint(string(digits), 16, 63); err == nil {
			return digest
		}
	}
	return Unmoved
}

const numberInfix = "}:group:"

// NumberedKey returns a key that names a group by its number, whatever that owns now. Voters
// from before moves see only its hash tag, which is enough, since for them nothing has moved.
func NumberedKey(anchor string, group int) string {
	return "{" + anchor + numberInfix + strconv.Itoa(group)
}

// NumberOf returns the group that a key from NumberedKey names.
func NumberOf(key []byte) (group int, ok bool) {
	_, digits, _ := bytes.Cut(key, []byte(numberInfix))
	number, err := strconv.ParseUint(string(digits), 10, 16)
	return int(number), err == nil
}
