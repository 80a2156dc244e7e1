package session

import (
	"encoding/json"
	"fmt"
	"slices"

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

// redoLevel is the feature level whose stores obey a [keyspace.Keep].
const redoLevel = 6

// Adopt gives the store the hash slots that its group's records show, as part of a founding whose log may have lost any of its moves.
//
// A hash slot keeps its contents only if the log and the records both claim it, at the same epoch unless it is carried. Any other gets what the
// salvaged pieces have of it. The frozen ones are packed again, empty if need be. Adopt reports whether it has dropped any session or reservation.
func (s *Store) Adopt(want *keyspace.Ownership, carried []keyspace.Range, salvaged [][]byte) (gaveUp bool) {
	ms, first := &s.moves, want.Map.FirstGroups()
	if ms.ownership == nil && want.Group < first && len(want.Map.Moved()) == 0 && want.Bar == (keyspace.Bar{}) && want.Deed == nil && len(salvaged) == 0 {
		return false // without a map, no op has to look its hash slot up
	}
	if s.level >= EventBufferLevel { // a founding has no terms, and a store from a snapshot lacks the last entry's
		s.terms.EventBufferMiB = MaxEventBufferMiB
	}
	s.FinishPacking()
	had := s.OwnershipIn(first, want.Group)
	for _, p := range ms.outgoing {
		s.takeBack(p, func(int) bool { return true })
		s.takeBackHistory(p)
	}
	losses := want.Losses(had).Without(carried)
	gaveUp = s.removeRows(func(hashSlot int) bool { return keyspace.Contains(losses.Deleted, hashSlot) })
	ms.tenures.restart(losses.Missing)
	empty := losses.Missing
	if s.Len() == 0 { // as with empty disks
		empty = want.Claims()
	}
	s.loadSalvaged(salvaged, empty)

	ms.outgoing, ms.incoming, s.absences = nil, nil, absences{} // a source that has a parcel sends it again
	for _, m := range want.Frozen {
		ms.outgoing = append(ms.outgoing, &parcel{move: m, since: s.now})
		ms.tenures.leave(&m)
	}
	ms.deed, ms.bar = want.Deed, want.Bar
	ms.publish(want.Group, want.Map)
	s.FinishPacking()
	if len(want.Map.RangesOf(want.Group)) == 0 {
		untold := s.feed.untold()
		s.forgetEvents()
		for _, name := range untold { // a parcel may yet take these
			s.feed.pushGap([]byte(name), s.now)
		}
		s.forgetConsumersIfEmptied()
	}
	return gaveUp
}

// forgetEvents is for a group that has no hash slot, and so no anchor by which its events could be read.
// It gave its last ones away only once every event was acknowledged, so an older log has none that are owed.
func (s *Store) forgetEvents() {
	for i := range s.feed.consumers {
		s.feed.consumers[i].cursor = s.feed.end()
	}
	s.feed.trim()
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

// takeBackHistory unpacks a parcel's unread events in its source, and the replies whose time ran out while it was frozen.
func (s *Store) takeBackHistory(p *parcel) {
	for _, piece := range p.pieces {
		for d := newDecoder(piece); d.More(); {
			if it := d.parcelItem(); it.kind == itemReply {
				s.unpackReply(it.reply, s.replyDeadline())
			} else if it.kind == itemSelectedEvent {
				s.unpackEventItem(&it)
			}
		}
	}
}

// removeRows deletes the sessions and reservations of some hash slots, and reports whether there were any.
func (s *Store) removeRows(chosen func(hashSlot int) bool) (found bool) {
	for _, t := range []*table{&s.sessions, &s.reservations} {
		for at, more := t.used.next(0); more; at, more = t.used.next(at + 1) {
			if chosen(t.hashSlot(at)) {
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

func (op *Op) levelOfAmendment() int {
	if a, err := op.amendment(); err == nil && a.Keep != nil {
		return redoLevel
	}
	return 0
}

func (s *Store) amend(op *Op, res *Result) Status {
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
	if a.Keep != nil {
		res.Stage = ms.keep(a.Keep)
	}
	return OK
}

func (ms *moves) keep(k *keyspace.Keep) keyspace.Stage {
	m, o := &keyspace.Move{HashSlots: k.HashSlots}, ms.ownership
	if !all(o.Map, m, isExactly) || keyspace.Count(keyspace.Select(k.HashSlots, o.IsFrozen)) < keyspace.Count(k.HashSlots) {
		return keyspace.Dropped
	}
	for _, p := range ms.outgoing {
		if p.move.Overlaps(m) && p.move.Target == k.HashSlots[0].Group {
			p.era = max(p.era, k.Era)
		}
	}
	return keyspace.Frozen
}

// Holding returns the group's account of its hash slots.
func (s *Store) Holding(group int) *keyspace.Holding {
	ms := &s.moves
	h := &keyspace.Holding{Group: group, Deed: ms.deed, Sessions: map[int]int{}, Bytes: map[int]int64{}, Events: s.feed.events.len}
	h.Restoring = s.restoration.Closed
	if ms.ownership != nil {
		h.Moved, h.Moves = ms.ownership.Map.Moved(), slices.Clone(ms.ownership.Frozen)
	}
	for hashSlot := range keyspace.HashSlots {
		sessions, reservations := s.sessions.shares.of(hashSlot), s.reservations.shares.of(hashSlot)
		if sessions.records > 0 {
			h.Sessions[hashSlot] = int(sessions.records)
		}
		if records := int64(sessions.records + reservations.records); records > 0 {
			h.Bytes[hashSlot] = sessions.bytes + reservations.bytes + records*(indexEntryBytes+pageBytes/pageSize) + int64(sessions.postings)*postingBytes
		}
	}
	for hashSlot, replies := range s.replies.countByHashSlot() {
		if replies > 0 && ms.servesHashSlot(hashSlot) {
			h.Bytes[hashSlot] += int64(replies) * ReplyMemoryBytes
		}
	}
	for _, p := range ms.outgoing {
		for _, piece := range p.pieces {
			for d := newDecoder(piece); d.More(); {
				var r record
				if it := d.parcelItem(); it.kind == itemSession && r.parse(it.bytes) {
					h.Sessions[keyspace.HashSlot(r.key)]++
				}
			}
		}
	}
	h.Moves = append(h.Moves, s.Incoming()...)
	return h
}

// FinishPacking does all the packing and unpacking that later entries would do.
func (s *Store) FinishPacking() {
	for s.moves.working() {
		s.stepMoves()
	}
}
