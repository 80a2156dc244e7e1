package session

import "example.com/muster/internal/store/keyspace"

// AnyAnchor, as the digest of an op about a whole group, suits whatever the group serves.
const AnyAnchor = 1 << 63

// judge returns OK if an op is this group's to answer, and otherwise NotServed or Stale.
// It comes before IDs and expiry: another group may hold the op's reply, or a later
// version of its session.
func (ms *moves) judge(op *Op) Status {
	if ms.ownership == nil {
		return OK
	}
	switch kinds[op.Kind].subject {
	case oneKey:
		if !ms.serves(op.Key) {
			return NotServed
		}
	case manyKeys, keyValues:
		for i := 0; i < len(op.Keys); i += op.Kind.keyStep() {
			if !ms.serves(op.Keys[i]) {
				return NotServed
			}
		}
	case anchor:
		if op.Fence != ms.digest && op.Fence != AnyAnchor && op.Flags&Partial == 0 {
			return Stale
		}
	}
	return OK
}

func (ms *moves) serves(key []byte) bool {
	return ms.ownership == nil || ms.ownership.Serves(keyspace.HashSlot(key))
}

func (ms *moves) servesHashSlot(hashSlot int) bool {
	return ms.ownership == nil || ms.ownership.Serves(hashSlot)
}
