package session

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A parcel is a series of items, divided into pieces between items. They have the
// types of a snapshot's items, and come in this order:
//
//	header       the source's counter
//	revoked      hash slot, token: all of the source's, whatever is moving
//	recovery     as in a snapshot: all of the source's
//	horizon      as in a snapshot: the source's, if it keeps one
//	consumer     for how much longer it is active, name. It has another type if it brings a gap (loss.go)
//	tenure       see tenure.go; its lineage includes the stay in the source
//	session      record, whose deadline is the time that was left at the freeze
//	reservation  record
//	reply        48 bytes
//
// The source's state holds only the records, and the replies whose time has run out since the
// freeze, which may come among them. Whoever sends the parcel adds the rest from its own applied state.
// That may be later than the freeze, and can only be as good: the counter and the floors rise,
// and no later entry writes to these hash slots. Expiries stay behind. eventitems.go has further items.

const (
	pieceBytes = 256 << 10
	// replyWeight is that of moving a reply, apart from its bytes.
	replyWeight = 128
	// rowsPerLook bounds one search for a record to pack.
	rowsPerLook = 4 << 10
)

// add appends the parts of one item to the last piece, or to a new one if that is full.
func (p *parcel) add(parts ...[]byte) {
	if n := len(p.pieces); n == 0 || len(p.pieces[n-1]) >= pieceBytes {
		p.pieces = append(p.pieces, nil)
	}
	last := &p.pieces[len(p.pieces)-1]
	for _, part := range parts {
		if len(*last)+len(part) > cap(*last) { // append would grow it by only a quarter, and so copy it five times over
			*last = slices.Grow(*last, max(len(part), min(len(*last), pieceBytes-len(*last))))
		}
		*last, p.bytes = append(*last, part...), p.bytes+int64(len(part))
	}
}

// packNext looks for the next record of a frozen hash slot, takes it out of its table,
// and returns the weight of that work.
func (s *Store) packNext(p *parcel, frozen *hashSlotSet) (work int) {
	t, item := &s.sessions, uint64(itemSession)
	if p.phase == packingReservations {
		t, item = &s.reservations, itemReservation
	}
	next, looked, found := t.seek(p.row, frozen, rowsPerLook)
	p.row, work = next, looked
	if s.level < AllowancesLevel {
		work *= 4
	}
	switch {
	case found:
		return work + s.packRecord(p, t, next-1, item)
	case looked == rowsPerLook:
		return work
	case p.phase == packingSessions:
		for _, f := range s.selective.feeds {
			f.swept = 0
		}
	default:
		weight, done := s.packEvents(p)
		work += weight
		if !done {
			return work
		}
	}
	p.phase, p.row = p.phase+1, 0
	return work
}

func (s *Store) packRecord(p *parcel, t *table, at row, item uint64) (work int) {
	var r record
	r.parse(t.at(at))
	work = s.recordWeight() + len(t.at(at)) + s.indexingWork(t.at(at))
	switch {
	case r.expired(p.since) && t == &s.reservations:
		t.remove(at) // its quarantine is over
	case r.endedBy(p.since, s.timers.owedUpTo):
		s.end(at, &r, p.since) // a read may have found it absent, so it must not come back
	default:
		if r.deadline != 0 {
			r.deadline -= p.since // at least a nanosecond, so never "no expiry"
		}
		r.labels = r.labels.stoppedAt(p.since)
		s.scratch = appendRecord(s.scratch[:0], &r)
		p.add(binfmt.AppendNumbers(nil, item, uint64(len(s.scratch))), s.scratch)
		s.removeRow(t, at)
	}
	return work
}

// takes reports whether a reply moves with a parcel that was frozen at some time. A reply
// from an earlier build has no hash slot, and does no harm in the wrong group.
func takes(m *keyspace.Move, frozenAt time.Duration, r *reply) bool {
	hashSlot, known := r.hashSlot()
	return !r.forgotten(frozenAt) && (!known || m.Has(hashSlot))
}

// forgetReplies drops up to limit replies whose time is over. No repeat can be answered in a frozen hash slot, so
// its time stands still, and such a reply goes into its parcel. No op's result in the source depends on what a parcel
// holds, and every build passes that on, so this needs no feature level.
func (s *Store) forgetReplies(now time.Duration, limit int) {
	for _, p := range s.moves.outgoing {
		var item [1 + replyBytes]byte
		for i := 0; p.phase != resent && i < min(limit, s.replies.len) && s.replies.at(i).forgotten(now); i++ {
			if r := s.replies.at(i); takes(&p.move, p.since, r) {
				p.add(appendReply(append(item[:0], itemReply), r))
			}
		}
	}
	s.holdForgotten(now, limit)
	s.replies.forget(now, limit)
}

// awaitsPacking reports whether a session is in a frozen hash slot. Its time stands still.
func (s *Store) awaitsPacking(at row) bool {
	return len(s.moves.outgoing) > 0 && slices.ContainsFunc(s.moves.outgoing, func(p *parcel) bool {
		return p.packing() && p.move.Has(s.sessions.hashSlot(at))
	})
}

func (s *Store) removeRow(t *table, at row) {
	if t == &s.sessions {
		s.drop(at)
	} else {
		t.remove(at)
	}
}

// A Shipment is a parcel as one sender puts it together. It may be used on any goroutine.
type Shipment struct {
	move    keyspace.Move
	head    [][]byte
	records [][]byte
	replies replyQueue
	held    held
	since   time.Duration
}

// Shipment returns the parcel of a move, or nil if there is none or it is still being packed.
// It copies no record or reply. eras describes the log that the store has applied.
func (s *Store) Shipment(m *keyspace.Move, eras keyspace.Lineage) *Shipment {
	i := find(s.moves.outgoing, m)
	if i < 0 || s.moves.outgoing[i].phase != packed {
		return nil
	}
	head := binfmt.AppendNumbers(nil, itemHeader, s.counter)
	for _, hashSlot := range slices.Sorted(maps.Keys(s.revoked)) {
		head = binfmt.AppendNumbers(head, itemRevoked, uint64(hashSlot), s.revoked[hashSlot])
	}
	front := parcel{pieces: [][]byte{head}}
	for _, r := range slices.Concat(s.recoveries.history.sorted(), s.Unrepaired()) {
		front.add(r.appendTo(binfmt.AppendNumbers(nil, itemRecovery)))
	}
	if s.horizon.kept {
		front.add(s.horizon.forParcel(s.held.births).appendTo(nil))
	}
	var untold []string
	emptied := len(s.moves.ownership.Map.RangesOf(m.Source)) == 0
	if emptied {
		untold = s.feed.untold()
	}
	for _, c := range s.feed.consumers { // moves can bring a group any number of them
		kind := uint64(itemConsumer)
		if slices.Contains(untold, c.name) {
			kind = itemUntoldConsumer
		}
		front.add(binfmt.AppendBytes(binfmt.AppendNumbers(nil, kind, uint64(max(c.activeUntil-s.now, 0))), []byte(c.name)))
	}
	s.shipEvents(&front)
	if emptied {
		s.shipLostConsumers(&front)
	}
	p := s.moves.outgoing[i]
	for _, r := range m.HashSlots {
		for run := range s.moves.tenures.runs(r) {
			run.Tenure = Tenure{Before: run.Before.Then(eras, run.Since)}
			front.add(run.appendTo(nil))
		}
	}
	return &Shipment{move: p.move, head: front.pieces, records: slices.Clone(p.pieces), replies: s.replies.clone(), held: s.held.clone(), since: p.since}
}

// Pieces returns the shipment's pieces, and a hash that names them. It reads two bytes for
// each reply that the group remembers, so it should not run on the store's goroutine.
func (sh *Shipment) Pieces() (pieces [][]byte, name []byte) {
	var replies parcel
	var item []byte
	moving := hashSlotsOf(&sh.move, func(int) bool { return true })
	for _, queue := range []*replyQueue{&sh.held.replies.replyQueue, &sh.replies} {
		for r := range queue.mayBeIn(&moving) {
			frozenAt := sh.since
			if queue != &sh.replies || sh.held.keeps(r) {
				frozenAt = 0 // so that it goes though its time is over
			}
			if takes(&sh.move, frozenAt, r) {
				item = appendReply(append(item[:0], itemReply), r)
				replies.add(item)
			}
		}
	}
	pieces = slices.Concat(sh.head, sh.records, replies.pieces)
	hash := sha256.New()
	for _, piece := range pieces {
		hash.Write(binfmt.AppendNumbers(nil, uint64(len(piece))))
		hash.Write(piece)
	}
	return pieces, hash.Sum(nil)
}

// StageOp returns the op that gives a target some of a shipment's pieces, starting with
// number first, out of so many in all. Each piece must pass CheckPiece.
func StageOp(m *keyspace.Move, name []byte, first, of int, pieces [][]byte) *Op {
	return &Op{Kind: Stage, Value: m.Encode(), Key: name, Cursor: uint64(first), Limit: of, Keys: pieces}
}

// A parcelItem is one item of a piece. Its type says which fields it uses.
type parcelItem struct {
	kind     uint64
	hashSlot uint64
	number   uint64 // a counter, a token or a time
	bytes    []byte // a name or a record
	reply    reply
	tenure   tenureRun
	recovery Recovery
	horizon  *horizon
}

func (d *decoder) parcelItem() (it parcelItem) {
	it.kind = d.Number()
	switch it.kind {
	case itemHeader:
		it.number = d.Number()
	case itemRevoked:
		it.hashSlot, it.number = d.Number(), d.Number()
	case itemConsumer, itemUntoldConsumer, itemLostConsumers, itemSerial, itemSelection, itemSelectedEvent, itemFencedOwner:
		it.number, it.bytes = d.Number(), d.Bytes()
	case itemSession, itemReservation:
		it.bytes = d.Bytes()
	case itemReply:
		it.reply = d.reply()
	case itemTenure:
		it.tenure = d.tenureRun()
	case itemRecovery:
		it.recovery = d.recovery()
	case itemHorizon:
		it.horizon = d.horizon()
	default:
		d.Require(false)
	}
	return it
}

// belongsTo reports whether the item is a record or a reply of one of some hash slots.
func (it *parcelItem) belongsTo(hashSlots func(int) bool) bool {
	var r record
	if it.kind == itemSession || it.kind == itemReservation {
		return r.parse(it.bytes) && hashSlots(keyspace.HashSlot(r.key))
	}
	hashSlot, known := it.reply.hashSlot()
	return it.kind == itemReply && known && hashSlots(hashSlot)
}

// CheckPiece verifies a piece that has come from another group, before it enters the log.
func CheckPiece(m *keyspace.Move, piece []byte) error {
	const greatestNumber = 1 << 62
	for d := newDecoder(piece); d.More(); {
		var r record
		switch it := d.parcelItem(); {
		case d.Failed() || it.hashSlot >= keyspace.HashSlots || it.reply.status() >= endOfStatuses,
			isEventItem(it.kind) && !it.isSoundEventItem(),
			it.number > greatestNumber && it.kind != itemRevoked: // a store accepts any token, and only compares it
			return errors.New("a piece of the parcel is malformed, or from a later version")
		case it.kind == itemTenure && !m.Covers(keyspace.Range{First: it.tenure.first, Last: it.tenure.last}):
			return errors.New("the parcel describes hash slots that are not moving")
		case it.kind != itemSession && it.kind != itemReservation:
		case !r.parseForeign(it.bytes) || r.deadline > MaxTTL || max(r.version, r.fence) > greatestNumber,
			it.kind == itemReservation && !r.isSoundReservation():
			return errors.New("a record in the parcel is malformed")
		case !m.Has(keyspace.HashSlot(r.key)):
			return fmt.Errorf("a key of hash slot %d is not in the hash slots that are moving", keyspace.HashSlot(r.key))
		}
	}
	return nil
}

// unpackNext adds a parcel's first piece to the store, and returns the weight of that work.
// Times count from this entry, which is later than the freeze, so nothing ends early.
func (s *Store) unpackNext(p *parcel) (work int) {
	piece := p.pieces[0]
	p.pieces[0], p.pieces, p.bytes = nil, p.pieces[1:], p.bytes-int64(len(piece))
	arrived := s.arrived(&p.move)
	for d := newDecoder(piece); d.More(); {
		it := d.parcelItem()
		restoring := s.restoration.Closed && it.kind != itemHeader && it.kind != itemHorizon // the backup replaces all but the ceilings
		if restoring || arrived != nil && it.belongsTo(arrived) {
			work += replyWeight
			continue
		}
		switch it.kind {
		case itemHeader:
			s.RaiseCounter(it.number)
		case itemRevoked:
			s.raiseRevoked(uint16(it.hashSlot), it.number)
		case itemRecovery:
			s.recoveries.hear(it.recovery)
		case itemHorizon:
			s.unpackHorizon(it.horizon)
		case itemConsumer, itemUntoldConsumer:
			if isNew := s.feed.adopt(it.bytes, s.now+time.Duration(it.number)); it.kind == itemUntoldConsumer {
				s.feed.pushGap(it.bytes, s.now)
			} else if isNew {
				s.welcome(&s.feed, it.bytes)
			}
		case itemLostConsumers:
			s.unpackLostConsumers(it.bytes)
		case itemSerial, itemSelection, itemSelectedEvent, itemFencedOwner:
			s.unpackEventItem(&it)
			work += replyWeight
		case itemTenure:
			s.moves.tenures.arrive(p.move.Target, it.tenure, arrived)
		case itemSession:
			s.unpackRecord(&s.sessions, it.bytes)
			work += s.recordWeight() + s.indexingWork(it.bytes)
		case itemReservation:
			s.unpackRecord(&s.reservations, it.bytes)
			work += s.recordWeight()
		case itemReply:
			s.unpackReply(it.reply, s.replyDeadline())
			work += replyWeight
		}
	}
	return work + len(piece)
}

// unpackReply skips a reply that is still here from before its hash slot left. Replies
// stay in a source until their time is over, so each move back would otherwise double them.
func (s *Store) unpackReply(r reply, until uint32) {
	if old := s.replies.find(r.id, s.now); old == nil || old.arguments != r.arguments || old.version != r.version {
		r.until = until
		s.replies.add(r)
	}
}

// RepliesLackHashSlots reports whether the oldest remembered reply came from a build that
// recorded no hash slots. Every parcel would carry all such replies, so a move should wait for
// them to be forgotten. Voters of one group can differ on this, so no op may depend on it.
func (s *Store) RepliesLackHashSlots() bool {
	return s.replies.len > 0 && s.replies.at(0).hashSlotPlusOne == 0
}

func (s *Store) unpackRecord(t *table, encoded []byte) {
	var r record
	r.parse(encoded)
	if r.deadline != 0 {
		r.deadline += s.now
	}
	r.labels = r.labels.startedAt(s.now)
	s.RaiseCounter(max(r.version, r.fence)) // the header has done that, unless the sender is faulty
	if old, found := t.find(r.key); found {
		s.removeRow(t, old) // only after a rollback that nobody noticed
	}
	s.scratch = appendRecord(s.scratch[:0], &r)
	at := t.used.lowestFree()
	t.insert(at, s.scratch)
	if t == &s.sessions {
		s.deadlines.set(at, r.deadline)
		s.indexTimers(at, r.labels)
	}
}
