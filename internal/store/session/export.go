package session

import (
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// An Item is one thing that a backup holds, or that a restore loads. It shows no version,
// fence or token, since a restore issues new ones. A piece is a run of whole items:
//
//	kind ttl                   varints; a ttl of zero means no expiry. The kind has the Type from bit 4 up
//	key owner labels value     each a length and bytes
type Item struct {
	Kind              ItemKind
	Key, Owner, Value []byte
	Labels            Labels
	Type              Type
	// TTL is the time that remains. It is zero only if the session never expires.
	TTL time.Duration
}

// ItemKind says what an Item is. The values are in backups and in the log: never renumber them.
type ItemKind uint8

const (
	SessionItem     ItemKind = iota + 1
	ConsumerItem             // Key is the name of a consumer of expired sessions
	ReservationItem          // Key is an alias, and Value its session's key. No backup holds one
	ReplyItem                // Value is a veiled reply (see veil.go), and TTL is for how long it would have been remembered
)

// These need EventsLevel.
const (
	SelectionItem   ItemKind = 8 // Key is the name of a consumer, and Value its selection
	FencedOwnerItem ItemKind = 9 // Key is the owner, and Value the prefix
)

// OfEveryGroup reports whether a restore gives items of this kind to all groups, since they have no hash slot.
func (k ItemKind) OfEveryGroup() bool {
	return k == ConsumerItem || k == SelectionItem || k == FencedOwnerItem
}

// typeShift places an item's Type in its kind, where a build that knows only strings refuses it.
const typeShift = 4

// A piece ends with the item that takes it to PieceBytes, so it is smaller than MaxPiece.
const (
	PieceBytes = 256 << 10
	MaxPiece   = PieceBytes + 2*MaxRecord
)

// Append adds the item to a piece.
func (it *Item) Append(piece []byte) []byte {
	piece = binfmt.AppendNumbers(piece, uint64(it.Kind)|uint64(it.Type)<<typeShift, uint64(it.TTL))
	return binfmt.AppendBytes(binfmt.AppendBytes(binfmt.AppendBytes(binfmt.AppendBytes(piece, it.Key), it.Owner), it.Labels), it.Value)
}

// Memory estimates what the item adds to [Store.Memory].
func (it *Item) Memory() int64 {
	if it.Kind == ReplyItem {
		return ReplyMemoryBytes
	}
	const fixedFields = 3*8 + 4*2
	var t table
	t.account(uint32(fixedFields+len(it.Key)+len(it.Owner)+len(it.Labels)+len(it.Value)), +1)
	size := t.bytes + t.padding + pageBytes/pageSize + indexEntryBytes + postingsBytes(it.Key, it.Labels)
	if it.TTL > 0 {
		size += deadlineBytes
	}
	if it.Labels.hasTimers() {
		size += deadlineBytes
	}
	return size
}

// postingsBytes is what a session takes in the index of searches.
func postingsBytes(key []byte, labels Labels) int64 {
	postings := labels.Count(Tag)
	if keyspace.ThroughHashTag(key) != nil {
		postings++
	}
	return int64(postings) * postingBytes
}

// ReadItems calls visit with each item of a piece, which may come from outside.
// An item points into the piece, and is valid only during the call.
func ReadItems(piece []byte, visit func(*Item) error) error {
	var it Item
	for d := newDecoder(piece); d.More(); {
		kind, ttl := d.Number(), d.Number()
		it = Item{Kind: ItemKind(kind), TTL: time.Duration(ttl), Key: d.Bytes(), Owner: d.Bytes(), Labels: d.Bytes(), Value: d.Bytes()}
		if typ := kind >> typeShift; typ <= uint64(Pool) && kind%(1<<typeShift) == uint64(SessionItem) {
			kind, it.Kind, it.Type = uint64(SessionItem), SessionItem, Type(typ)
		}
		switch {
		case d.Failed():
			return errors.New("an item is cut short")
		case kind < uint64(SessionItem) || kind > uint64(ReplyItem) && kind != uint64(SelectionItem) && kind != uint64(FencedOwnerItem):
			return fmt.Errorf("an item is of kind %d, which this version does not know", kind)
		case ttl > uint64(MaxTTL) || max(len(it.Key), len(it.Owner)) > MaxKey || len(it.Value) > MaxValue || !it.Labels.storable():
			return errors.New("an item is beyond the limits of a session")
		case it.Kind == SelectionItem && parseSelection(it.Value) == nil:
			return errMalformedEvents
		case !it.Type.wellFormed(it.Value):
			return fmt.Errorf("an item is not a well-formed %s", it.Type)
		}
		if _, ok := it.reply(); it.Kind == ReplyItem && !ok {
			return errors.New("an item is not a well-formed reply")
		}
		if err := visit(&it); err != nil {
			return err
		}
	}
	return nil
}

// storable reports whether a list from outside is one that a session could hold.
func (ls Labels) storable() bool {
	d := newDecoder(ls)
	for count, timers, nameless := 0, 0, 0; d.More(); {
		kind, slot, token, name, value := d.Number(), d.Number(), d.Number(), d.Bytes(), d.Bytes()
		switch {
		case kind <= uint64(Alias):
			count++
		case len(name) == 0 && (kind == uint64(bequeathed) || kind == uint64(Timer)):
			nameless++
		case kind == uint64(Timer):
			timers++
		default:
			return false
		}
		if count > MaxValues || timers > MaxTimers || nameless > 2 || slot|token != 0 || max(len(name), len(value)) > MaxKey {
			return false
		}
	}
	return !d.Failed() && ls.withinLimits()
}

// An Export is a store's sessions and consumers at one instant, for a backup. One goroutine
// at a time may use it. Until it is closed, the store copies whatever it changes.
type Export struct {
	// Counter is at least every version, fence and token that the store had given out.
	Counter  uint64
	Sessions int
	// Level is the feature level of the store.
	Level int
	// HasReplies is set if it includes the reply to every write that may yet be repeated.
	HasReplies bool
	// DatesIDs is [Store.DatesIDs], and Births covers every dated ID that the store has applied.
	DatesIDs bool
	Births   writeid.Spans

	now      time.Duration
	owedUpTo time.Duration
	ofGroup  []Item
	sessions *tableSnapshot
	replies  replyQueue
	// served is by hash slot. Replies stay behind for a while after a move, and one about a consumer or an owner has its name's in every group.
	served []bool
	// isPartial means that the sessions of the other hash slots are left out too. It and parcels are for [Store.ExportCopy].
	isPartial bool
	parcels   []exportedParcel
}

// Export is as cheap as [Store.View], unless timers are overdue.
func (s *Store) Export() *Export {
	s.takeCensus(MaxSessions)
	e := &Export{Counter: s.counter, Sessions: s.liveSessions(), Level: s.Level(), now: s.now, owedUpTo: s.timers.owedUpTo, sessions: s.sessions.snapshot()}
	e.DatesIDs, e.Births = s.horizon.kept, s.allBirths()
	e.ofGroup = s.groupItems()
	return e
}

// ExportWithReplies also includes the remembered replies of the hash slots that [Store.OwnershipIn] gives.
func (s *Store) ExportWithReplies(firstGroups, group int) *Export {
	return s.exportHashSlots(s.OwnershipIn(firstGroups, group).Serves)
}

func (s *Store) exportHashSlots(chosen func(hashSlot int) bool) *Export {
	e := s.Export()
	e.replies, e.served = s.replies.clone(), make([]bool, keyspace.HashSlots)
	e.HasReplies = !s.RepliesLackHashSlots()
	for hashSlot := range e.served {
		e.served[hashSlot] = chosen(hashSlot)
	}
	return e
}

// OmitReplies leaves the replies out after all, for a reader that does not know them.
func (e *Export) OmitReplies() { e.replies, e.HasReplies = replyQueue{}, false }

// Next returns the next piece in buf's memory. After the last it returns an empty one.
func (e *Export) Next(buf []byte) []byte {
	for buf = buf[:0]; len(e.ofGroup) > 0 && len(buf) < PieceBytes; e.ofGroup = e.ofGroup[1:] {
		buf = e.ofGroup[0].Append(buf)
	}
	var r record
	for len(buf) < PieceBytes {
		_, encoded := e.sessions.next()
		if encoded == nil {
			break
		}
		r.parse(encoded)
		if r.endedBy(e.now, e.owedUpTo) {
			continue // a read may have found it absent, so it must not come back
		}
		if !e.isPartial || e.served[keyspace.HashSlot(r.key)] {
			buf = r.appendItem(buf, r.labels.stoppedAt(e.now), max(r.deadline-e.now, 0))
		}
	}
	return e.appendParcels(e.appendReplies(buf))
}

// appendItem takes the labels with their timers stopped. A restore reserves each alias for its own session.
func (r *record) appendItem(piece []byte, labels Labels, ttl time.Duration) []byte {
	it := Item{Kind: SessionItem, Key: r.key, Owner: r.owner, Labels: labels.withoutInheritance(), Type: r.typ, Value: r.value, TTL: ttl}
	return it.Append(piece)
}

func (e *Export) appendReplies(buf []byte) []byte {
	for ; e.replies.len > 0 && len(buf) < PieceBytes; e.replies.pop() {
		r := e.replies.at(0)
		if hashSlot, known := r.hashSlot(); known && hashSlot < len(e.served) && e.served[hashSlot] && !r.forgotten(e.now) {
			buf = r.appendItem(buf, time.Duration(r.until)*time.Second-e.now)
		}
	}
	return buf
}

func (r *reply) appendItem(piece []byte, ttl time.Duration) []byte {
	var encoded [replyBytes]byte
	veiled := r.forBackup()
	it := Item{Kind: ReplyItem, Value: appendReply(encoded[:0], &veiled), TTL: ttl}
	return it.Append(piece)
}

// Close lets the store overwrite in place again.
func (e *Export) Close() { e.sessions.release() }
