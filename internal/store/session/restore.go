package session

import (
	"errors"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A restore replaces a group's store in three steps.
//
//	a founding   begins an era with an empty store that is closed to clients
//	Load         adds a piece of the backup; the first one also sets the floor
//	Open         opens the store, if it holds as much as the operator expects
//
// Each op names the restore, and an open store ignores both. So they may be repeated,
// or arrive at any later time.
//
// The floor is one number for the whole fleet, above every version, fence and token from
// before. It must be the same everywhere, because one group issues an alias's token and
// another judges it: every old token is then revoked, and every new one is not.

// A Restoration is what a store knows of the last restore. It is zero if there has been none.
type Restoration struct {
	ID string `json:"id"`
	// Closed is set from the founding until the Open, and is never set again in that era.
	Closed bool   `json:"closed,omitzero"`
	Floor  uint64 `json:"floor,omitzero"`
}

// Restoration returns the state of the last restore.
func (s *Store) Restoration() Restoration { return s.restoration }

// Emptied returns the closed store with which a restore begins. It keeps only
// the counter, the number from which [Store.NumberRestore] goes on, and the consumers and the births of the IDs that it forgets.
func (s *Store) Emptied(restoreID string) *Store {
	lost := s.lostConsumers
	if s.level >= LossesLevel {
		lost = lost.with(false, s.consumersMarks())
	}
	return &Store{counter: s.counter, lostConsumers: lost, restoreNumber: s.RestoreNumber(), restoration: Restoration{ID: restoreID, Closed: true},
		horizon:      horizon{kept: s.horizon.kept, behind: s.allBirths(), applied: s.horizon.applied},
		reservations: newReservations(), level: max(s.level, LoadOp(restoreID, 0, nil).Level())}
}

// AbandonRestore is for a retired group that is founded again. A restore that had it closed has gone on without it.
func (s *Store) AbandonRestore() {
	if s.restoration.Closed {
		s.restoration = Restoration{}
	}
}

// LoadOp returns the op that loads a piece. With no floor and no piece, it only reports.
func LoadOp(restoreID string, floor uint64, piece []byte) *Op {
	return &Op{Kind: Load, Key: []byte(restoreID), Cursor: floor, Value: piece}
}

// OpenOp returns the op that ends a restore.
func OpenOp(restoreID string, sessions, reservations int) *Op {
	return &Op{Kind: Open, Key: []byte(restoreID), Limit: sessions, Delta: int64(reservations)}
}

// restore performs a Load or an Open. It returns NotFound if the store is not that
// restore's, Exists if it is open already, and Conflict if the op does not suit it. The result's fence is the floor.
func (s *Store) restore(op *Op, res *Result) Status {
	r := &s.restoration
	res.Fence = r.Floor
	switch {
	case r.ID == "" || r.ID != string(op.Key):
		return NotFound
	case !r.Closed:
		return Exists
	case op.Kind == Open && (r.Floor == 0 || op.Limit != s.sessions.len() || op.Delta != int64(s.reservations.len())):
		return Conflict
	case op.Kind == Open:
		r.Closed = false
	case op.Cursor == 0 && len(op.Value) == 0:
	case op.Cursor == 0 || op.Cursor >= MaxFloor || r.Floor != 0 && r.Floor != op.Cursor:
		return Conflict
	default:
		if r.Floor == 0 {
			s.setFloor(op.Cursor)
		}
		if ReadItems(op.Value, s.load) != nil {
			return Conflict
		}
	}
	res.Version, res.N, res.Cursor = s.counter, int64(s.sessions.len()), uint64(s.reservations.len())
	return OK
}

// MaxFloor leaves room below the 63 bits that a version may have.
const MaxFloor = 1 << 62

func (s *Store) setFloor(floor uint64) {
	s.restoration.Floor = floor
	s.RaiseCounter(floor)
	s.births = nil
	for hashSlot := range uint16(keyspace.HashSlots) {
		s.raiseRevoked(hashSlot, floor)
	}
	// A consumer's old cursor must acknowledge no new event, and its old version unsubscribe nobody.
	s.feed.first, s.feed.subscriptions = floor, floor
}

var errNotLoaded = errors.New("the item is another group's, or the table is full")

// load stores an item under a new version, over whatever an earlier attempt stored.
func (s *Store) load(it *Item) error {
	if !it.Kind.OfEveryGroup() && !s.moves.servesHashSlot(it.HashSlot()) {
		return errNotLoaded
	}
	return s.storeItem(it)
}

func (s *Store) storeItem(it *Item) error {
	status := OK
	switch it.Kind {
	case SessionItem:
		e := lookUp(&s.sessions, it.Key)
		e.record = record{key: it.Key, owner: it.Owner, labels: it.Labels.startedAt(s.now), typ: it.Type, value: it.Value}
		e.setTTL(s.now, it.TTL)
		status = s.save(&e, new(Result))
	case ReservationItem:
		e := lookUp(&s.reservations, it.Key)
		e.record = record{key: it.Key, value: it.Value}
		status = s.put(&s.reservations, &e)
	case ReplyItem:
		r, _ := it.reply()
		s.unpackReply(r, s.restoredDeadline(it.TTL))
	case SelectionItem:
		s.loadSelection(it)
	case FencedOwnerItem:
		s.addFence(it.Key, it.Value, it.TTL)
	case ConsumerItem:
		s.subscribe(&Op{Key: it.Key, Flags: Versioned}, nil) // the caller keeps within MaxConsumers
	}
	if status != OK {
		return errNotLoaded
	}
	return nil
}

// RestoredRepliesLevel is the feature level from which a backup's reply keeps only the time that it had left.
const RestoredRepliesLevel = EighthLevel

// restoredDeadline returns the until of such a reply. Its write can be repeated for no longer than at the backup's cut, and
// a whole window more would leave the group too little room for its former load. Replies are forgotten in order, so none goes before an earlier one.
func (s *Store) restoredDeadline(left time.Duration) uint32 {
	afresh := s.replyDeadline()
	if s.level < RestoredRepliesLevel || left <= 0 {
		return afresh
	}
	until := uint32(min((s.now+min(left, MaxTTL))/time.Second+1, time.Duration(afresh)))
	if s.replies.len > 0 {
		until = max(until, s.replies.at(s.replies.len-1).until)
	}
	return until
}

func (r *Restoration) appendTo(buf []byte) []byte {
	closed := uint64(0)
	if r.Closed {
		closed = 1
	}
	return binfmt.AppendNumbers(binfmt.AppendBytes(buf, []byte(r.ID)), closed, r.Floor)
}

func (d *decoder) restoration() Restoration {
	return Restoration{ID: string(d.Bytes()), Closed: d.Number() != 0, Floor: d.Number()}
}
