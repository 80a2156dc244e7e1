package session

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A snapshot is a series of items, divided into chunks between items. Each starts
// with its type, and the types come in this order. Numbers are varints, and a
// name or a record is a length and bytes.
//
//	header         format (the feature level), log time, counter, number of the feed's first event
//	revoked        hash slot, token
//	consumer       cursor, name
//	subscriptions  their count, then each consumer's subscription and activeUntil;
//	               left out if all of these are zero
//	               A group with more than subscriptionsPerItem consumers has further items for the rest.
//	absences       see watch.go; left out if no absent key has ever been watched
//	moves          see movesnapshot.go; left out if the group has never heard of a move
//	restoration    ID, closed, floor; left out if the group has never been restored
//	restore number see cursor.go; left out if there is none
//	closing        as a recovery
//	repaired era   see [Store.RepairedEra]
//	recovery       group, twice the era plus one if it is repaired, ID, ServedIn, Index; see recoveries.go
//	records        one item of a witness's table
//	horizon        see horizon.go; left out if the store keeps none
//	held births    see held.go; left out if there are none. The held replies come before the tenures
//	owed date      see instants.go; left out unless timers are overdue
//	serial, selection, fenced owner and, after the pieces, selected event: see eventitems.go
//	tenure         see tenure.go
//	piece          which parcel, bytes
//	event          record
//	session        row, record
//	reservation    row, record
//	reply          48 bytes
//	end            the number of items before it
//
// On disk, the items of replysegment.go may come before all these, and are not counted.
const (
	itemHeader = iota + 1
	itemRevoked
	itemConsumer
	itemEvent
	itemSession
	itemReservation
	itemReply
	itemEnd

	itemReplySegment
	itemReplyRange

	itemSubscriptions
	itemAbsences
	itemMoves
	itemPiece
	itemRestoration
	itemTenure

	itemMoreSubscriptions = 24
	itemRecovery          = 25
	itemClosing           = 26
	itemRepairedEra       = 27
	itemHorizon           = 28
	itemRestoreNumber     = 29
	itemHeldBirths        = 30
	itemHeldReply         = 31
	itemRevocations       = 32
	itemRecords           = 40
	itemUntoldConsumer    = 41 // only in parcels
	itemLostConsumers     = 42

	itemPackedReplySegment = 60
	itemOwedDate           = 49
)

const chunkBytes = 256 << 10

// subscriptionsPerItem keeps an item well within a message. A build of feature level 3 or
// less can read only one such item, but could not have sent that many consumers' either.
const subscriptionsPerItem = 1 << 19

// View is a store's state at one instant, for writing a snapshot while the
// store goes on changing. Stores in the same state give the same chunks.
// Its methods may be called on any goroutine.
type View struct {
	mu            sync.Mutex
	ended, closed bool
	items         uint64
	chunkBytes    int // about the size of the next chunks before they are compressed, if set

	level          int
	compressor     *chunkCompressor // nil unless Compress has been called
	encoded, given int64            // the bytes of its chunks so far, before compression and after

	// done counts up to about size, and is beyond it only at the end. Neither needs mu, which is held for the length of a chunk.
	done atomic.Int64
	size int64

	head                   [][]byte // the items before the events, already encoded and divided into chunks
	tenures                []tenureRun
	pieces                 []savedPiece
	events                 list[[]byte]
	selected               savedEvents
	sessions, reservations *tableSnapshot
	replies                replyQueue
	held                   replyQueue
}

// View takes a snapshot of the store. That copies only one pointer for every hundred or so
// sessions or replies. Until the view is closed, the store copies whatever it changes.
func (s *Store) View() *View {
	var full [][]byte
	// cut comes before each item.
	cut := func(head []byte) []byte {
		if len(head) < chunkBytes {
			return head
		}
		full = append(full, head)
		return nil
	}
	head := binfmt.AppendNumbers(nil, itemHeader, uint64(s.Level()), uint64(s.now), s.counter, s.feed.first)
	for _, slot := range slices.Sorted(maps.Keys(s.revoked)) {
		head = binfmt.AppendNumbers(cut(head), itemRevoked, uint64(slot), s.revoked[slot])
	}
	for _, c := range s.feed.consumers {
		head = binfmt.AppendBytes(binfmt.AppendNumbers(cut(head), itemConsumer, c.cursor), []byte(c.name))
	}
	items := uint64(1 + len(s.revoked) + len(s.feed.consumers))
	if s.feed.subscriptions > 0 || slices.ContainsFunc(s.feed.consumers, func(c consumer) bool { return c.activeUntil > 0 }) {
		head, items = binfmt.AppendNumbers(cut(head), itemSubscriptions, s.feed.subscriptions), items+1
		for i, c := range s.feed.consumers {
			if i > 0 && i%subscriptionsPerItem == 0 {
				head, items = binfmt.AppendNumbers(cut(head), itemMoreSubscriptions), items+1
			}
			head = binfmt.AppendNumbers(head, c.subscription, uint64(c.activeUntil))
		}
	}
	if len(s.absences.ring) > 0 {
		head, items = s.absences.appendTo(binfmt.AppendNumbers(cut(head), itemAbsences)), items+1
	}
	var pieces []savedPiece
	if s.moves.ownership != nil {
		var text []byte
		text, pieces = s.moves.save()
		head, items = binfmt.AppendBytes(binfmt.AppendNumbers(cut(head), itemMoves), text), items+1
	}
	if s.restoration.ID != "" {
		head, items = s.restoration.appendTo(binfmt.AppendNumbers(cut(head), itemRestoration)), items+1
	}
	for _, r := range s.recoveries.closings.sorted() {
		head, items = r.appendTo(binfmt.AppendNumbers(cut(head), itemClosing)), items+1
	}
	if era := s.recoveries.repairedEra; era > 0 {
		head, items = binfmt.AppendNumbers(cut(head), itemRepairedEra, era), items+1
	}
	for _, r := range s.recoveries.history.sorted() {
		head, items = r.appendTo(binfmt.AppendNumbers(cut(head), itemRecovery)), items+1
	}
	for _, item := range s.recordItems() {
		head, items = binfmt.AppendBytes(binfmt.AppendNumbers(cut(head), itemRecords), item), items+1
	}
	if s.isNumbered() {
		head, items = binfmt.AppendNumbers(cut(head), itemRestoreNumber, s.restoreNumber), items+1
	}
	if l := s.lostConsumers; l.arrivals > 0 || !l.isEmpty() {
		head, items = l.appendTo(cut(head)), items+1
	}
	if !s.revocations.isEmpty() {
		head, items = s.revocations.appendTo(cut(head)), items+1
	}
	if s.horizon.kept {
		head, items = s.horizon.appendTo(cut(head)), items+1
	}
	if len(s.held.births) > 0 {
		head, items = s.held.appendTo(cut(head)), items+1
	}
	if date := s.timers.owedUpTo; date != 0 {
		head, items = binfmt.AppendNumbers(cut(head), itemOwedDate, uint64(date)), items+1
	}
	for _, item := range s.eventsHead() {
		head, items = append(cut(head), item...), items+1
	}
	return &View{
		head: append(full, head), items: items, size: s.Bytes(), pieces: pieces, level: s.level,
		tenures:  slices.Collect(s.moves.tenures.runs(keyspace.Range{Last: keyspace.HashSlots - 1})),
		events:   s.feed.events.clone(),
		selected: s.selective.save(),
		sessions: s.sessions.snapshot(), reservations: s.reservations.snapshot(),
		replies: s.replies.clone(), held: s.held.replies.clone(),
	}
}

// Next returns the next chunk in buf's memory, or nil after the last.
//
// It panics if the view was closed before its end, since returning nil would make
// an incomplete snapshot look complete.
func (v *View) Next(buf []byte) []byte {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.next(buf)
}

// NextChunks returns about so many bytes of new chunks, each of about a size before it is compressed. A nil one follows the last.
// It stops short of that if the view is closed, which may happen meanwhile.
func (v *View) NextChunks(size, bytes int) (chunks [][]byte) {
	var buf []byte
	for more := true; more && bytes > 0; bytes -= len(buf) {
		v.mu.Lock()
		more = !v.closed
		if more {
			v.chunkBytes = size
			buf = v.next(buf)
			chunks, more = append(chunks, slices.Clone(buf)), buf != nil
		}
		v.mu.Unlock()
	}
	return chunks
}

func (v *View) next(buf []byte) []byte {
	if v.ended {
		return nil
	}
	if v.closed {
		panic("session: a view was closed while it was still being read")
	}
	if v.compressor != nil {
		buf = v.nextCompressed(buf[:0])
	} else {
		buf = v.fill(buf[:0])
	}
	v.given += int64(len(buf))
	return buf
}

// fill appends the next chunk to an empty buf.
func (v *View) fill(buf []byte) []byte {
	if len(v.head) > 0 {
		buf, v.head = append(buf, v.head[0]...), v.head[1:] // any but the last fills the chunk
	}
	for ; len(buf) < cmp.Or(v.chunkBytes, chunkBytes) && !v.ended; v.items++ {
		buf = v.appendItem(buf)
	}
	v.encoded += int64(len(buf))
	v.done.Store(min(v.done.Load()+int64(len(buf)), v.size))
	if v.ended {
		v.done.Store(v.size + 1)
	}
	return buf
}

// Progress returns about what share of the state has been given, which is 1 only at the end. It never waits.
func (v *View) Progress() float64 { return float64(v.done.Load()) / float64(v.size+1) }

func (v *View) appendItem(buf []byte) []byte {
	if v.held.len > 0 {
		buf = appendReply(append(buf, itemHeldReply), v.held.at(0))
		v.held.pop()
		return buf
	}
	if len(v.tenures) > 0 {
		buf = v.tenures[0].appendTo(buf)
		v.tenures = v.tenures[1:]
		return buf
	}
	if len(v.pieces) > 0 {
		buf = binfmt.AppendBytes(binfmt.AppendNumbers(buf, itemPiece, uint64(v.pieces[0].parcel)), v.pieces[0].bytes)
		v.pieces = v.pieces[1:]
		return buf
	}
	if buf, ok := v.selected.appendNext(buf); ok {
		return buf
	}
	if v.events.len > 0 {
		buf = binfmt.AppendBytes(append(buf, itemEvent), *v.events.at(0))
		v.events.dropFirst()
		return buf
	}
	if p, encoded := v.sessions.next(); encoded != nil {
		buf = binfmt.AppendBytes(binfmt.AppendNumbers(buf, itemSession, uint64(p)), encoded)
		v.compressor.sawSession(buf, encoded)
		return buf
	}
	if p, encoded := v.reservations.next(); encoded != nil {
		return binfmt.AppendBytes(binfmt.AppendNumbers(buf, itemReservation, uint64(p)), encoded)
	}
	if v.replies.len > 0 {
		buf = appendReply(append(buf, itemReply), v.replies.at(0))
		v.replies.pop()
		return buf
	}
	v.ended = true
	return binfmt.AppendNumbers(buf, itemEnd, v.items)
}

// Close lets the store overwrite in place again. It may be called repeatedly.
func (v *View) Close() {
	v.mu.Lock()
	defer v.mu.Unlock()
	if !v.closed {
		v.closed = true
		v.compressor = nil
		v.sessions.release()
		v.reservations.release()
		v.pieces, v.events, v.selected, v.replies, v.held = nil, list[[]byte]{}, savedEvents{}, replyQueue{}, replyQueue{}
	}
}
