package session

import (
	"bytes"
	"fmt"
)

// run performs an op that has been admitted.
func (s *Store) run(op *Op, res *Result) Status {
	perform := kinds[op.Kind].perform
	if perform == nil { // skipping it would make this voter's state differ from the others'
		panic(fmt.Sprintf("session: an op is of kind %d, which this version does not know: upgrade this voter", op.Kind))
	}
	if op.Flags&Unverified != 0 && s.level >= UnverifiedLevel {
		if op.Kind == Atomic {
			res.Fence = uint64(op.Limit)
		}
		return Revoked
	}
	return perform(s, op, res)
}

// admits checks the conditions of a write to a session.
func (s *Store) admits(e *entry, op *Op) Status {
	switch {
	case op.Kind == Create && e.found:
		return Exists
	case op.Kind == Create && s.fenced.shutOut(op.Owner, op.Key, s.now):
		return Fenced
	case op.Kind == Create:
	case !e.found:
		return NotFound
	case e.typ != String:
		return WrongType
	case !e.heldBy(op),
		op.Kind == Handover && s.fenced.shutOut(op.Owner, op.Key, s.now),
		op.Kind != Handover && !s.repairsPastFences(op) && (s.fenced.shutOut(e.owner, op.Key, s.now) || e.hidesItsWriter(op)):
		return Fenced
	case op.IfVersion != 0 && op.IfVersion != e.version:
		return Conflict
	case op.Kind == Patch && !splice(e.value, op.Value, func([]byte) {}):
		return OutOfRange
	}
	return OK
}

// IfOwnerLevel is the feature level of a write that has IfOwner.
const IfOwnerLevel = SeventhLevel

// heldBy reports whether a write comes from the session's owner. Anyone can read the fence, so only IfOwner shows who is writing.
func (e *entry) heldBy(op *Op) bool {
	if len(op.IfOwner) > 0 && !bytes.Equal(op.IfOwner, e.owner) {
		return false
	}
	return op.Fence == e.fence || op.Kind == Patch && op.Fence == 0 && len(e.owner) == 0
}

func (s *Store) create(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := s.admits(&e, op); status != OK {
		return status
	}
	e.owner, e.value = op.Owner, op.Value
	return s.finish(&e, op, res)
}

// change performs the writes that need the session's fence.
func (s *Store) change(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if status := s.admits(&e, op); status != OK {
		return status
	}
	if op.Kind == Delete {
		s.delete(e.row)
		res.Version, res.Fence = s.nextVersion(), e.fence
		return OK
	}
	if op.Kind == Handover {
		if s.fenced.shutOut(e.owner, op.Key, s.now) {
			s.markBequeathed(&e)
		}
		e.owner, e.fence = op.Owner, 0
	}
	if op.Kind == Update || op.Flags&WithValue != 0 {
		e.value = op.Value
	} else if op.Kind == Patch {
		e.value = s.patched(e.value, op.Value)
	}
	return s.finish(&e, op, res)
}

// finish applies an op's labels and TTL, and saves the session.
func (s *Store) finish(e *entry, op *Op, res *Result) Status {
	status := s.editLabels(e, op)
	if status == OK {
		s.applyTTL(e, op)
		status = s.save(e, res)
	}
	if status == OK {
		s.makeReservations(op.Key, e.version)
	}
	s.reserving = nil
	return status
}

// editLabels changes the entry, and not the store.
func (s *Store) editLabels(e *entry, op *Op) Status {
	if len(op.Labels) == 0 && op.Kind != Put {
		return OK
	}
	s.hiddenWork += int64(labelsWeight(op.Labels) + valuesWeight(e.labels))
	if status := s.admitsAliases(op, e.labels); status != OK {
		return status
	}
	s.labels = e.labels.edit(s.labels[:0], op.Labels.startedAt(s.now))
	if s.level >= SearchLevel {
		s.labels = s.labels.withValues(op.Labels).withoutIdleLookups()
	}
	if !s.labels.withinLimits() || s.labels.hasTimers() && s.labels.NamedTimers() > MaxTimers {
		return TooMany
	}
	e.labels = s.labels
	return OK
}
