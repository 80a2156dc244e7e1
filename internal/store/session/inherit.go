package session

import "example.com/muster/internal/store/keyspace"

// An Atomic op can pass an alias from one of its sessions to another, the heir. The alias's group takes no
// part. Its reservation goes on naming the first session's key, and that is enough to find the heir, since both
// have one hash slot: whatever asks whether a key carries an alias is answered for the heir too.
//
// So the invariant of alias.go reads, in full: while a session carries an alias, the alias is reserved for
// that session or, if it was inherited, for a key of the same hash slot. Inheriting keeps it without a token,
// because the alias is carried at every instant and so cannot have been revoked.

// A localAlias is an alias among the sessions of one hash slot.
type localAlias struct {
	hashSlot int
	name     string
}

func localTo(key, alias []byte) localAlias { return localAlias{keyspace.HashSlot(key), string(alias)} }

// heirs is an index of the sessions that have inherited an alias. It follows from the records.
// Between ops, at most one record has inherited a localAlias, even counting those that have expired.
type heirs struct {
	keys  map[localAlias]string
	bytes int64
}

// heirEntryBytes is an entry of heirs.keys without its strings, at a Go map's usual load.
const heirEntryBytes = 64

// add notes that a record has inherited an alias or, with a delta of -1, that it has it no longer.
func (h *heirs) add(key, alias []byte, delta int32) {
	if h.keys == nil {
		h.keys = map[localAlias]string{}
	}
	h.bytes += int64(delta) * int64(heirEntryBytes+len(key)+len(alias))
	if local := localTo(key, alias); delta > 0 {
		h.keys[local] = string(key)
	} else if h.keys[local] == string(key) { // or else the next heir was written first
		delete(h.keys, local)
	}
}

// heir returns the key of the record, in this key's hash slot, that has inherited an alias. It may have expired.
func (s *Store) heir(key, alias []byte) (heir []byte, found bool) {
	keys := s.sessions.tally.heirs.keys
	if len(keys) == 0 {
		return nil, false
	}
	name, found := keys[localTo(key, alias)]
	return []byte(name), found
}

// hasHeir reports, for a write, whether a session in this key's hash slot has inherited an alias.
// It may expire that session, which moves no other record.
func (s *Store) hasHeir(key, alias []byte) bool {
	heir, found := s.heir(key, alias)
	return found && s.lookUpForWrite(heir).found
}

// getHeir answers a Get for an alias that its key does not carry. A transaction can also pass an alias on
// by reserving it anew (localalias.go), so a reservation within the key's hash slot is followed too.
func (s *Store) getHeir(op *Op, res *Result) Status {
	for l := range op.Labels.All() {
		heir, found := s.heir(op.Key, l.Name)
		if hashSlot := keyspace.HashSlot(op.Key); !found && keyspace.HashSlot(l.Name) == hashSlot {
			heir = s.ReservedFor(l.Name)
			found = heir != nil && keyspace.HashSlot(heir) == hashSlot
		}
		if found {
			status := s.get(&s.sessions, heir, op, res)
			if status == OK && !op.sees(heir) {
				res.Session, status = Session{}, Hidden
			}
			return status
		}
	}
	return NotFound
}

// passedOn returns the aliases that one part of an Atomic op gives up, and exactly one asks to inherit.
func (s *Store) passedOn(op *Op) map[localAlias]bool {
	if !op.inherits() {
		return nil
	}
	claims := map[localAlias]int{}
	for _, part := range op.Parts() {
		for l := range part.Labels.All() {
			if l.Inherited {
				claims[localTo(part.Key, l.Name)]++
			}
		}
	}
	passed := map[localAlias]bool{}
	for _, part := range op.Parts() {
		carried := s.lookUpForWrite(part.Key).labels
		kept := carried.edit(nil, part.Labels)
		for l := range carried.All() {
			local := localTo(part.Key, l.Name)
			givenUp := l.Kind == Alias && claims[local] == 1 && (part.Kind == Delete || !kept.Has(l))
			// Two sessions can carry one alias after a recovery has lost writes. Even so they must not both be heirs.
			_, inherited := s.heir(part.Key, l.Name)
			if givenUp && l.Inherited == inherited {
				passed[local] = true
			}
		}
	}
	return passed
}

// inherits reports whether a write, or any part of it, asks to inherit an alias.
func (op *Op) inherits() bool {
	if op.Kind == Atomic {
		for _, part := range op.Parts() {
			if part.Labels.anyInherited() {
				return true
			}
		}
	}
	return op.Labels.anyInherited()
}
