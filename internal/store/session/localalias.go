package session

import (
	"bytes"

	"example.com/muster/internal/store/keyspace"
)

// An alias that has its session's hash slot is always in that session's group, whatever moves. So one write can take all
// the steps of alias.go: it ends a reservation that is unused, makes its own, and adds the alias. The session's new
// version is the token. If the alias is reserved for a key of another hash slot, the write is Revoked, and takes the steps one by one.

const (
	// ReservingLevel is the feature level from which a write can do that.
	ReservingLevel = 5
	// reservedHere is the Slot of a label that asks for it. Below that level every build finds its token revoked.
	reservedHere = keyspace.HashSlots
)

// Reserving returns the label by which a write that is not part of an Atomic op reserves and adds an alias.
func Reserving(alias []byte) Label { return Label{Kind: Alias, Name: alias, Slot: reservedHere} }

func (l Label) reserves() bool { return l.Kind == Alias && l.Slot == reservedHere }

func (ls Labels) anyReserves() bool {
	for l := range ls.All() {
		if l.reserves() {
			return true
		}
	}
	return false
}

// admitsReservation checks that a write may reserve an alias that its session does not carry.
func (s *Store) admitsReservation(op *Op, alias []byte) Status {
	hashSlot := keyspace.HashSlot(op.Key)
	if keyspace.HashSlot(alias) != hashSlot || s.counter < s.revoked[uint16(hashSlot)] || s.isStrayValue(alias) {
		return Revoked
	}
	switch holder := s.ReservedFor(alias); {
	case holder == nil && s.reservations.len()+len(s.reserving) >= MaxSessions:
		return Full
	case holder == nil:
	case keyspace.HashSlot(holder) != hashSlot, s.quarantineOf(alias) > 0, lookUp(&s.reservations, alias).deadline != 0:
		return Revoked
	case !s.hasHeir(holder, alias) && !s.lookUpForWrite(holder).labels.Has(Label{Kind: Alias, Name: alias}):
	case op.Kind == Put: // whose ID must stay good for an attempt with tokens
		return Revoked
	default:
		return Taken
	}
	s.reserving = append(s.reserving, alias)
	return OK
}

// makeReservations follows a write that has succeeded.
func (s *Store) makeReservations(key []byte, version uint64) {
	for _, alias := range s.reserving {
		e := lookUp(&s.reservations, alias)
		if e.found && !bytes.Equal(e.value, key) {
			s.revokeToken(Label{Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: e.version})
		}
		e.value, e.version, e.fence = key, version, version
		s.store(&s.reservations, &e)
	}
}
