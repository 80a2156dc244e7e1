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
// counters.go has the exceptions to both rules.

// AddPart adds to an Atomic op a Create, Update, Patch, Handover, Touch, Delete or counter that has no ID.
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
	res.Version, s.sums = s.counter+1, s.sums[:0]
	var written Result
	for _, part := range op.Parts() {
		if status := kinds[part.Kind].perform(s, part, &written); status != OK {
			panic("session: part of an atomic op failed after all had been checked")
		}
		if part.IsCounter() {
			s.sums = append(s.sums, uint64(written.N))
			res.Fence = s.sums[0]
		}
	}
	return OK
}

// checkParts returns the first write that would fail, and why.
func (s *Store) checkParts(op *Op) (int, Status) {
	ofCounter := make(map[string]bool, len(op.Keys))
	for i, part := range op.Parts() {
		if shared, repeated := ofCounter[string(part.Key)]; repeated && !(shared && part.IsCounter()) {
			return i, RepeatedKey
		}
		ofCounter[string(part.Key)] = part.IsCounter()
	}
	creates, tried := 0, trials{}
	for i, part := range op.Parts() {
		var status Status
		e, adds := s.lookUpForWrite(part.Key), part.Kind == Create
		if part.IsCounter() {
			adds, status = tried.try(s, e, part)
		} else {
			status = s.checkPart(&e, part)
		}
		if adds {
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

func (s *Store) checkPart(e *entry, part *Op) Status {
	status := s.admits(e, part)
	if status == OK && part.Labels.anyReserves() { // which would make one part depend on another
		status = Revoked
	}
	if status == OK && part.Kind != Delete {
		status = s.editLabels(e, part)
	}
	return status
}

// expand turns what is remembered of an Atomic op into its result. A counter has no version there, and its sum as its fence.
func (res *Result) expand(op *Op, sums []uint64) {
	if res.Status != OK {
		res.N, res.Fence = int64(res.Fence), 0
		return
	}
	for i, part := range op.Parts() {
		written := Session{Version: res.Version + uint64(i), Fence: part.Fence}
		if part.Kind == Create || part.Kind == Handover {
			written.Fence = written.Version
		} else if part.IsCounter() {
			written, sums = Session{Fence: sums[0]}, sums[1:]
		}
		res.Page = append(res.Page, written)
	}
}
