package session

import "iter"

// An Atomic op is several writes to sessions, which all succeed or none does.
//
// Each must be to a key of its own. Then no write's conditions depend on another
// write, so all can be checked before any is made, and there is nothing to undo. Which
// aliases pass from one to another is settled before either.
//
// Each takes one version from the counter, so the first version determines the whole
// result. That is why one remembered reply is enough, however many writes there are.
// In that reply, the fence is the position of the write that failed, if one did.

// AddPart adds to an Atomic op a Create, Update, Patch, Handover, Touch or Delete that has no ID.
func (op *Op) AddPart(write *Op) {
	op.Keys, op.Value = append(op.Keys, write.Key), appendOp(op.Value, write)
}

// Parts yields the writes of an Atomic op. Each is valid until the next.
func (op *Op) Parts() iter.Seq2[int, *Op] {
	encoded := op.Value
	return func(yield func(int, *Op) bool) {
		var part Op
		for i, d := 0, newDecoder(encoded); d.More(); i++ {
			d.op(&part)
			if !yield(i, &part) {
				return
			}
		}
	}
}

func (s *Store) atomic(op *Op, res *Result) Status {
	s.passing = s.passedOn(op)
	defer func() { s.passing = nil }()
	if failed, status := s.checkParts(op); status != OK {
		res.Fence = uint64(failed)
		return status
	}
	res.Version = s.counter + 1
	for _, part := range op.Parts() {
		if status := kinds[part.Kind].perform(s, part, new(Result)); status != OK {
			panic("session: part of an atomic op failed after all had been checked")
		}
	}
	return OK
}

// checkParts returns the first write that would fail, and why.
func (s *Store) checkParts(op *Op) (int, Status) {
	keys := make(map[string]bool, len(op.Keys))
	for i, key := range op.Keys {
		if keys[string(key)] {
			return i, RepeatedKey
		}
		keys[string(key)] = true
	}
	creates := 0
	for i, part := range op.Parts() {
		e := s.lookUpForWrite(part.Key)
		status := s.admits(&e, part)
		if status == OK && part.Labels.anyReserves() { // which would make one part depend on another
			status = Revoked
		}
		if status == OK && part.Kind != Delete {
			status = s.editLabels(&e, part)
		}
		if part.Kind == Create {
			creates++
		}
		if status == OK && s.sessions.len()+creates > MaxSessions {
			status = Full
		}
		if status != OK {
			return i, status
		}
	}
	return 0, OK
}

// expand turns what is remembered of an Atomic op into its result.
func (res *Result) expand(op *Op) {
	if res.Status != OK {
		res.N, res.Fence = int64(res.Fence), 0
		return
	}
	for i, part := range op.Parts() {
		written := Session{Version: res.Version + uint64(i), Fence: part.Fence}
		if part.Kind == Create || part.Kind == Handover {
			written.Fence = written.Version
		}
		res.Page = append(res.Page, written)
	}
}
