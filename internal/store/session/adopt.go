package session

import (
	"encoding/json"
	"fmt"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// OwnershipIn is [Store.Ownership] for a group of a fleet that began with so many. It is never nil.
func (s *Store) OwnershipIn(firstGroups, group int) *keyspace.Ownership {
	if s.moves.ownership == nil {
		return keyspace.FirstOwnership(firstGroups, group)
	}
	return s.moves.ownership
}

// Adopt gives the store the hash slots that its group's records show, as part of a founding whose log may have lost any of its moves.
//
// A hash slot keeps its contents only if the log and the records both claim it, at the same epoch. The frozen ones are
// packed again, empty if need be. Adopt reports whether it has dropped any session or reservation.
func (s *Store) Adopt(want *keyspace.Ownership) (gaveUp bool) {
	ms, first := &s.moves, want.Map.FirstGroups()
	if ms.ownership == nil && want.Group < first && len(want.Map.Moved()) == 0 && want.Bar == (keyspace.Bar{}) {
		return false // without a map, no op has to look its hash slot up
	}
	s.FinishPacking()
	had := s.OwnershipIn(first, want.Group)
	for _, p := range ms.outgoing {
		s.takeBack(p, func(int) bool { return true })
		s.takeBackReplies(p)
	}
	losses := want.Losses(had)
	gaveUp = s.removeRows(func(hashSlot int) bool { return keyspace.Contains(losses.Deleted, hashSlot) })
	ms.tenures.restart(losses.Missing)

	ms.outgoing, ms.incoming, s.absences = nil, nil, absences{} // a source that has a parcel sends it again
	for _, m := range want.Frozen {
		ms.outgoing = append(ms.outgoing, &parcel{move: m, since: s.now})
		ms.tenures.leave(&m)
	}
	ms.deed, ms.bar = want.Deed, want.Bar
	ms.publish(want.Group, want.Map)
	s.FinishPacking()
	return gaveUp
}

// takeBack unpacks some of a parcel's hash slots in its source, unless they have moved again since.
func (s *Store) takeBack(p *parcel, chosen func(hashSlot int) bool) {
	known := s.moves.mapFor(&p.move)
	frozen := keyspace.Even(p.move.FirstGroups).With(p.move.HashSlots...)
	tables := map[uint64]*table{itemSession: &s.sessions, itemReservation: &s.reservations}
	for _, piece := range p.pieces {
		for d := newDecoder(piece); d.More(); {
			it := d.parcelItem()
			if tables[it.kind] != nil && it.belongsTo(func(hashSlot int) bool { return chosen(hashSlot) && known.Agrees(frozen, hashSlot) }) {
				s.unpackRecord(tables[it.kind], it.bytes)
			}
		}
	}
}

// takeBackReplies remembers again the replies whose time ran out while their hash slots were frozen.
func (s *Store) takeBackReplies(p *parcel) {
	for _, piece := range p.pieces {
		for d := newDecoder(piece); d.More(); {
			if it := d.parcelItem(); it.kind == itemReply {
				s.unpackReply(it.reply)
			}
		}
	}
}

// removeRows deletes the sessions and reservations of some hash slots, and reports whether there were any.
func (s *Store) removeRows(chosen func(hashSlot int) bool) (found bool) {
	for _, t := range []*table{&s.sessions, &s.reservations} {
		for at, more := t.used.next(0); more; at, more = t.used.next(at + 1) {
			if chosen(int(t.hashSlots[at])) {
				s.removeRow(t, at)
				found = true
			}
		}
	}
	return found
}

// AmendOp returns the op for an amendment, which must pass its Check.
func AmendOp(a *keyspace.Amendment) *Op { return &Op{Kind: Amend, Value: binfmt.JSON(a)} }

func (op *Op) amendment() (a keyspace.Amendment, _ error) {
	if err := json.Unmarshal(op.Value, &a); err != nil {
		return a, err
	}
	return a, a.Check()
}

func (op *Op) checkAmend() error {
	_, err := op.amendment()
	return err
}

func (s *Store) amend(op *Op, _ *Result) Status {
	a, err := op.amendment()
	if err != nil {
		panic(fmt.Sprintf("session: an op of kind %d has no amendment: %v", op.Kind, err))
	}
	ms, o := &s.moves, s.OwnershipIn(a.FirstGroups, a.Group)
	if a.Deed != nil && a.Deed.Covers(o) {
		ms.deed = a.Deed
	}
	ms.bar = ms.bar.Max(a.Bar)
	ms.publish(o.Group, o.Map)
	return OK
}
