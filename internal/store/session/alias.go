package session

import "math"

// An alias is a second key of a session, unique in the whole fleet. It hashes
// to a group of its own, which shares no log with the session's. Two steps
// give a session an alias, and two take it back:
//
//	the alias's group                     the session's group
//	Reserve: alias -> key, new token
//	                                      a write adds the alias, if its
//	                                      token has not been revoked
//
//	                                      Revoke the token, unless the
//	                                      session carries the alias
//	Release, if the token is unchanged
//
// Invariant: while a session carries an alias, the alias is reserved for that
// session. A reservation ends only after its latest token was revoked, at an
// instant when the session did not carry the alias. From that instant no write
// with that token or an older one can add it, however slow the writer; and a
// newer token makes the Release fail. None of this depends on a clock, so anyone may
// revoke at any time, and at worst makes a writer start again. inherit.go extends this to transactions.
//
// Revocations of real tokens are never forgotten, yet take bounded memory. One group gives out
// all the tokens of a hash slot in rising order, so it is enough to keep the
// greatest revoked token of each hash slot. The price is that an older token for
// another alias of that hash slot is refused too, and its writer must reserve again. revocations.go softens that.

func (s *Store) reserve(op *Op, res *Result) Status {
	e := lookUp(&s.reservations, op.Key)
	res.Key = op.Key
	if status := s.admitsHolder(&e, op); status != OK {
		return status
	}
	e.value, e.deadline = op.Value, 0
	status := s.put(&s.reservations, &e)
	res.Value, res.Version = op.Value, e.version
	return status
}

// admitsAliases checks that a write may add those of its aliases that the session does not carry yet.
func (s *Store) admitsAliases(op *Op, carried Labels) Status {
	for l := range op.Labels.All() {
		if l.Kind != Alias || carried.Has(l) {
			continue
		}
		passed := s.passing != nil && s.passing[localTo(op.Key, l.Name)]
		switch {
		case s.recoveries.closed && !s.repairsAliases(op):
			return Revoked
		case l.reserves() && s.level >= ReservingLevel:
			if status := s.admitsReservation(op, l.Name); status != OK {
				return status
			}
		case l.Inherited && passed:
		case l.Inherited, s.isRevoked(l):
			return Revoked
		case passed, s.hasHeir(op.Key, l.Name):
			return Taken
		}
	}
	return OK
}

func (s *Store) revoke(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	for l := range op.Labels.All() {
		if e.labels.Has(l) || s.hasHeir(op.Key, l.Name) {
			return Exists
		}
		if op.Flags&Repairs != 0 { // which means to revoke all the older tokens of that hash slot
			s.raiseRevoked(l.Slot, l.Token)
		} else {
			s.revokeToken(l)
		}
		res.Key, res.Version = l.Name, l.Token
	}
	return OK
}

func (s *Store) raiseRevoked(slot uint16, token uint64) {
	floor := max(s.revoked[slot], token)
	if floor >= firstMarker && floor < math.MaxUint64 && s.Level() >= RecoveriesLevel {
		floor++ // see Marker
	}
	s.setRevoked(slot, floor)
}

func (s *Store) setRevoked(slot uint16, floor uint64) {
	if s.revoked == nil {
		s.revoked = map[uint16]uint64{}
	}
	s.revoked[slot] = floor
	delete(s.revocations.settled, slot)
}

func (s *Store) release(op *Op, res *Result) Status {
	if e := lookUp(&s.reservations, op.Key); e.found && e.version == op.IfVersion {
		ended := s.endReservation(&e)
		if ended {
			res.N = 1
		}
	}
	return OK
}

// ReservedFor returns the key for which an alias is reserved, or nil. It is valid until the store changes.
func (s *Store) ReservedFor(alias []byte) []byte {
	if e := lookUp(&s.reservations, alias); e.found {
		return e.value
	}
	return nil
}

// Reservations returns the number of aliases reserved in this group.
func (s *Store) Reservations() int { return s.reservations.len() }
