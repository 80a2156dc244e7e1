package session

import "example.com/muster/internal/store/keyspace"

// AnyAnchor, as the digest of an op about a whole group, suits whatever the group serves.
const AnyAnchor = 1 << 63

// Anchored reports whether ops of this kind are about a whole group. Their Fence is
// the digest of the anchor that they came with.
func (k Kind) Anchored() bool {
	switch k {
	case Subscribe, Acknowledge, Unsubscribe, Expired, Subscription, Scan, ScanReservations:
		return true
	}
	return false
}

// ByConsumer reports whether ops of this kind are those that a consumer sends to follow the feed.
func (k Kind) ByConsumer() bool { return k == Expired || k == Acknowledge || k == Subscription }

// judge returns OK if an op is this group's to answer, and otherwise NotServed or Stale.
// It comes before IDs and expiry: another group may hold the op's reply, or a later
// version of its session.
func (ms *moves) judge(op *Op) Status {
	if ms.ownership == nil {
		return OK
	}
	switch op.Kind {
	case Count, Freeze, Stage, Drop, Arrival, Align, Load, Open, NoteRecoveries, RevokeMany:
	case Guard: // which fails by itself
	case Remove, SetMany, Atomic:
		for i, key := range op.Keys {
			if isValue := op.Kind == SetMany && i%2 == 1; !isValue && !ms.serves(key) {
				return NotServed
			}
		}
	default:
		switch {
		case !op.Kind.Anchored() && !ms.serves(op.Key):
			return NotServed
		case op.Kind.Anchored() && op.Fence != ms.digest && op.Fence != AnyAnchor && op.Flags&Partial == 0:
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
