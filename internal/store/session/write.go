package session

import "fmt"

func (s *Store) write(op *Op, res *Result) Status {
	switch op.Kind {
	case Create:
		return s.create(op, res)
	case Update, Handover, Touch, Delete:
		return s.change(op, res)
	case Set, SetExpired, Increment, Expire, ExpireIf:
		return s.plain(op, res)
	case SetMany:
		return s.setMany(op, res)
	case Remove:
		return s.remove(op, res)
	case Edit:
		return s.edit(op, res)
	case Watch:
		return s.watch(op, res)
	case Guard:
		return s.guard(op)
	case Atomic:
		return s.atomic(op, res)
	case Load, Open:
		return s.restore(op, res)
	case NoteRecoveries:
		return s.noteRecoveries(op)
	case RevokeMany:
		return s.revokeMany(op)
	case Reserve:
		return s.reserve(op, res)
	case Revoke:
		return s.revoke(op, res)
	case Release:
		return s.release(op, res)
	case Subscribe:
		return s.feed.subscribe(op)
	case Acknowledge:
		return s.feed.acknowledge(op, s.now)
	case Unsubscribe:
		return s.feed.unsubscribe(op, res)
	case Freeze:
		res.Stage = s.freeze(op.move(), false)
		return OK
	case Stage:
		res.Stage = s.stage(op, res)
		return OK
	case Align:
		res.Stage = s.align(op)
		return OK
	case Drop:
		res.Stage = s.dropParcel(op.move())
		return OK
	}
	// Skipping it would make this voter's state differ from the others'.
	panic(fmt.Sprintf("session: the log holds a write of kind %d, which this version does not know: upgrade this voter",
		op.Kind))
}

// admits checks the conditions of a write to a session.
func (e *entry) admits(op *Op) Status {
	switch {
	case op.Kind == Create && e.found:
		return Exists
	case op.Kind == Create:
	case !e.found:
		return NotFound
	case e.typ != String:
		return WrongType
	case op.Fence != e.fence:
		return Fenced
	case op.IfVersion != 0 && op.IfVersion != e.version:
		return Conflict
	}
	return OK
}

func (s *Store) create(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := e.admits(op); status != OK {
		return status
	}
	e.owner, e.value = op.Owner, op.Value
	return s.finish(&e, op, res)
}

// change performs the writes that need the session's fence.
func (s *Store) change(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := e.admits(op); status != OK {
		return status
	}
	if op.Kind == Delete {
		s.drop(e.row)
		res.Version, res.Fence = s.nextVersion(), e.fence
		return OK
	}
	if op.Kind == Handover {
		e.owner, e.fence = op.Owner, 0
	}
	if op.Kind == Update || op.Flags&WithValue != 0 {
		e.value = op.Value
	}
	return s.finish(&e, op, res)
}

// finish applies an op's labels and TTL, and saves the session.
func (s *Store) finish(e *entry, op *Op, res *Result) Status {
	if status := s.editLabels(e, op); status != OK {
		return status
	}
	e.setTTL(s.now, op.TTL)
	return s.save(e, res)
}

// editLabels changes the entry, and not the store.
func (s *Store) editLabels(e *entry, op *Op) Status {
	if len(op.Labels) == 0 {
		return OK
	}
	s.hiddenWork += int64(labelsWeight(op.Labels))
	if status := s.admitsAliases(op, e.labels); status != OK {
		return status
	}
	s.labels = e.labels.edit(s.labels[:0], op.Labels)
	if s.labels.Count(Tag)+s.labels.Count(Alias) > MaxLabels {
		return TooMany
	}
	e.labels = s.labels
	return OK
}
