package session

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// After a rollback across a move, one group's log has sessions of hash slots that another group now owns. A salvage takes them
// out as a backup's items, and the owner's founding loads them. It changes no owner, and stops no group that serves.

// Claims returns the hash slots of which a group's store has a copy, served or frozen, each at the epoch of that copy.
// A store that no move has touched does not know how many groups its fleet began with, so it names them all.
func (s *Store) Claims(group int) []keyspace.Range {
	switch {
	case s.restoration.Closed:
		return nil
	case s.moves.ownership == nil:
		return []keyspace.Range{{Last: keyspace.HashSlots - 1, Group: group}}
	}
	return s.moves.ownership.Claims()
}

// ExportCopy is [Store.ExportWithReplies] for some hash slots, with what the store's parcels hold of them. It does not count the sessions.
func (s *Store) ExportCopy(hashSlots []keyspace.Range) *Export {
	e := s.exportHashSlots(func(hashSlot int) bool { return keyspace.Contains(hashSlots, hashSlot) })
	e.Sessions, e.isPartial = 0, true
	for _, p := range s.moves.outgoing {
		current := s.moves.ownership.Map.Agreed(p.move.HashSlots) // the others have come back since
		current = keyspace.Select(current, func(hashSlot int) bool { return e.served[hashSlot] })
		if len(current) > 0 {
			e.parcels = append(e.parcels, exportedParcel{current, slices.Clone(p.pieces)})
		}
	}
	return e
}

// An exportedParcel has the pieces that an export has yet to read.
type exportedParcel struct {
	hashSlots []keyspace.Range
	pieces    [][]byte
}

// appendParcels goes on with the frozen sessions and replies, whose time stands still.
func (e *Export) appendParcels(buf []byte) []byte {
	for len(e.parcels) > 0 && len(buf) < PieceBytes {
		p := &e.parcels[0]
		if len(p.pieces) == 0 {
			e.parcels = e.parcels[1:]
			continue
		}
		d := newDecoder(p.pieces[0])
		it := d.parcelItem()
		p.pieces[0] = d.Rest()
		if len(p.pieces[0]) == 0 {
			p.pieces = p.pieces[1:]
		}
		var r record
		switch {
		case !it.belongsTo(func(hashSlot int) bool { return keyspace.Contains(p.hashSlots, hashSlot) }):
		case it.kind == itemSession && r.parse(it.bytes):
			buf = r.appendItem(buf, r.labels, r.deadline)
		case it.kind == itemReply:
			buf = it.reply.appendItem(buf, 0)
		}
	}
	return buf
}

// loadSalvaged gives some empty hash slots what the pieces have of them, under new versions and fences.
// The repair that follows the founding reserves their aliases.
func (s *Store) loadSalvaged(pieces [][]byte, empty []keyspace.Range) {
	if s.restoration.Closed {
		return // its backup replaces everything
	}
	for _, piece := range pieces {
		s.RaiseLevel(LoadOp("", 0, piece).Level())
		_ = ReadItems(piece, func(it *Item) error { // they were checked as they came, and only a full table refuses one
			isKnown := it.Kind == ConsumerItem && s.feed.find(it.Key) >= 0
			if it.Kind.OfEveryGroup() && !isKnown {
				return s.storeItem(it)
			} else if !it.Kind.OfEveryGroup() && keyspace.Contains(empty, it.HashSlot()) {
				return s.storeUnannounced(it)
			}
			return nil
		})
	}
}

// storeUnannounced makes no event, as a restore makes none. The session is not new, and its consumers are told of a gap.
func (s *Store) storeUnannounced(it *Item) error {
	feeds := s.selective.feeds
	defer func() { s.selective.feeds = feeds }()
	s.selective.feeds = nil
	return s.storeItem(it)
}
