package session

// The horizon (horizon.go) may pass between the IDs of one transaction, or hide the only one that it has.
// So its Guard lists them. If any is too late, none of its writes is performed: each gets its ID's first reply, or TooLate.
//
// And a Put among them gets Revoked, which is remembered, in place of Needs. Otherwise a repeat would apply it alone, after the later writes.

// GuardedIDsLevel is the feature level from which a Guard can list IDs.
const GuardedIDsLevel = 6

// AddIDOf adds to a Guard the ID of one of the writes that follow it, if that has one.
func (op *Op) AddIDOf(write *Op) {
	if len(write.ID) == 0 {
		return
	}
	id := Op{Kind: write.Kind, Fence: write.Fence, Key: write.Key, ID: write.ID}
	if write.isAboutFences() {
		id.Keys = write.Keys
	}
	op.Owner = appendOp(op.Owner, &id)
}

// HasIDs reports whether a Guard lists any.
func (op *Op) HasIDs() bool { return len(op.Owner) > 0 }

func (op *Op) levelOfGuard() int {
	if op.HasIDs() {
		return GuardedIDsLevel
	}
	return 0
}

// AnyIsTooLate reports whether one of a Guard's IDs would get TooLate now.
func (s *Store) AnyIsTooLate(guard *Op) bool {
	var write decodedOp
	for d := newDecoder(guard.Owner); d.More(); {
		d.fields(&write.op)
		if d.Failed() || !s.horizon.hides(write.op.ID) {
			continue
		}
		write.id = s.replyIDOf(&write.op)
		if s.remembered(&write) == nil {
			return true
		}
	}
	return false
}
