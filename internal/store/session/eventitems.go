package session

import (
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// How selections, their events and fenced owners are kept in snapshots, parcels and backups.
// In the first two, each item is its type, a number, and a length and bytes:
//
//	                 number                             bytes
//	serial           the last event's
//	selection        in a snapshot, the feed's first    name, selection; in a snapshot, cursor, subscription and swept too
//	selected event   in a snapshot, which feed          in a parcel, the name; then the event, or nothing if it has left
//	fenced owner     until, or in a parcel what is left owner, prefix
//
// Unlike expiries, a selection's events go with their hash slots. The target adds them to its
// feeds before it serves, so they come ahead of every later event of their keys.
const (
	itemSerial = iota + 50
	itemSelection
	itemSelectedEvent
	itemFencedOwner
)

func isEventItem(kind uint64) bool { return kind >= itemSerial && kind <= itemFencedOwner }

func appendEventItem(buf []byte, kind, number uint64, bytes []byte) []byte {
	return binfmt.AppendBytes(binfmt.AppendNumbers(buf, kind, number), bytes)
}

func pairOf(a, b []byte) []byte { return binfmt.AppendBytes(binfmt.AppendBytes(nil, a), b) }

// useEvents notes that the store holds something of EventsLevel, so that its parcels will ask for that level.
func (s *Store) useEvents() { s.selective.serial = max(s.selective.serial, 1) }

// eventsHead returns a snapshot's items, but for the events themselves.
func (s *Store) eventsHead() (items [][]byte) {
	if s.selective.serial == 0 {
		return nil
	}
	items = append(items, appendEventItem(nil, itemSerial, s.selective.serial, nil))
	for _, f := range s.selective.feeds {
		c := &f.consumers[0]
		body := binfmt.AppendNumbers(pairOf(f.name(), f.selection.encode()), c.cursor, c.subscription, f.swept)
		if f.liveUntil != 0 {
			body = binfmt.AppendNumbers(body, uint64(f.liveUntil))
		}
		items = append(items, appendEventItem(nil, itemSelection, f.first, body))
	}
	for f := range s.fenced.all() {
		items = append(items, appendEventItem(nil, itemFencedOwner, uint64(f.until), pairOf(f.owner, f.prefix)))
	}
	return items
}

// savedEvents are the events that a View has yet to write, by feed.
type savedEvents struct {
	feeds []list[[]byte]
	next  int
}

func (sv *selective) save() (saved savedEvents) {
	for _, f := range sv.feeds {
		saved.feeds = append(saved.feeds, f.events.clone())
	}
	return saved
}

func (se *savedEvents) appendNext(buf []byte) (_ []byte, ok bool) {
	for ; se.next < len(se.feeds); se.next++ {
		if events := &se.feeds[se.next]; events.len > 0 {
			buf = appendEventItem(buf, itemSelectedEvent, uint64(se.next), *events.at(0))
			events.dropFirst()
			return buf, true
		}
	}
	return buf, false
}

var errMalformedEvents = errors.New("a selection, an event or a fenced owner is malformed")

func (l *Loader) eventItem(kind, number uint64, bytes []byte) error {
	sv, d := &l.store.selective, newDecoder(bytes)
	switch kind {
	case itemSerial:
		sv.serial = number
	case itemSelection:
		name, sel := d.Bytes(), parseSelection(d.Bytes())
		c := consumer{name: string(name), cursor: d.Number(), subscription: d.Number()}
		d.Require(sel != nil && c.cursor <= number)
		sv.feeds = append(sv.feeds, &feed{selection: sel, first: number, consumers: []consumer{c}, subscriptions: c.subscription, swept: d.Number()})
		if d.More() {
			sv.feeds[len(sv.feeds)-1].liveUntil = time.Duration(d.Number())
		}
	case itemSelectedEvent:
		if number >= uint64(len(sv.feeds)) || len(bytes) > 0 && !isEvent(bytes) {
			return errMalformedEvents
		}
		sv.feeds[number].push(slices.Clone(bytes))
	case itemFencedOwner:
		l.store.fenced.add(ownerFence{d.Bytes(), d.Bytes(), time.Duration(number)})
	}
	return need(!d.Failed() && number>>63 == 0 && sv.serial != 0, errMalformedEvents)
}

// shipEvents adds to the front of a parcel all the source's selections and fenced owners.
func (s *Store) shipEvents(front *parcel) {
	if s.selective.serial == 0 {
		return
	}
	front.add(appendEventItem(nil, itemSerial, s.selective.serial, nil))
	for _, f := range s.selective.feeds {
		front.add(appendEventItem(nil, itemSelection, 0, pairOf(f.name(), f.selection.encode())))
	}
	for f := range s.fenced.all() {
		if f.holds(s.now) {
			front.add(appendEventItem(nil, itemFencedOwner, uint64(f.left(s.now)), pairOf(f.owner, f.prefix)))
		}
	}
}

// packEvents moves some of the events of a parcel's hash slots into it, once they can have no more.
// A group that is left with no hash slot cannot be read, so it passes on its news of missed events too.
func (s *Store) packEvents(p *parcel) (work int, done bool) {
	if len(s.selective.feeds) == 0 {
		return 0, true
	}
	emptied := len(s.moves.ownership.Map.RangesOf(p.move.Source)) == 0
	for _, f := range s.selective.feeds {
		pack := func(event []byte) {
			p.add(appendEventItem(nil, itemSelectedEvent, 0, pairOf(f.name(), event)))
			work += s.recordWeight() + len(event)
		}
		if c := &f.consumers[0]; emptied && c.cursor < f.first {
			pack(gapOf(f.first - c.cursor))
			c.cursor = f.first
		}
		for f.swept = max(f.swept, f.first); f.swept < f.end() && work < pieceBytes; f.swept++ {
			encoded := f.event(f.swept)
			event, record := CutEvent(encoded)
			work += lookWeight
			if event.Kind == gap && event.Count > 0 && emptied || event.Kind != gap && p.move.Has(keyspace.HashSlot(keyOf(record))) {
				pack(encoded)
				f.bytes -= int64(len(encoded))
				f.events.set(int(f.swept-f.first), nil)
			}
		}
		f.skipMoved()
		if f.swept < f.end() {
			return work, false
		}
	}
	return work, true
}

// isSoundEventItem verifies an item of a parcel.
func (it *parcelItem) isSoundEventItem() bool {
	d := newDecoder(it.bytes)
	name, rest := d.Bytes(), d.Bytes()
	switch named := d.Complete() && len(name) <= MaxKey; it.kind {
	case itemSelection:
		return named && parseSelection(rest) != nil
	case itemSelectedEvent:
		return named && isEvent(rest)
	case itemFencedOwner:
		return named
	}
	return true
}

func (s *Store) unpackEventItem(it *parcelItem) {
	d := newDecoder(it.bytes)
	switch name, rest := d.Bytes(), d.Bytes(); it.kind {
	case itemSerial:
		s.selective.serial = max(s.selective.serial, it.number)
	case itemSelection:
		s.adoptSelection(name, parseSelection(rest))
	case itemSelectedEvent:
		if f := s.selective.find(name); f != nil {
			f.push(slices.Clone(rest))
			s.selective.enforceBudget(s.eventBuffer())
		}
	case itemFencedOwner:
		s.addFence(name, rest, time.Duration(it.number))
	}
}

// isLeaving reports whether a key is in a parcel that is being packed. Its earlier events may be there already, so the rest must not be read here.
func (ms *moves) isLeaving(key []byte) bool {
	return slices.ContainsFunc(ms.outgoing, func(p *parcel) bool { return p.packing() && p.move.Has(keyspace.HashSlot(key)) })
}

// inTransit reports whether a session must neither expire nor fire a timer yet. In a target, its earlier events are further on in the parcel.
func (s *Store) inTransit(at row) bool {
	return s.awaitsPacking(at) || len(s.selective.feeds) > 0 && slices.ContainsFunc(s.moves.incoming, func(p *parcel) bool {
		return p.phase == unpacking && p.move.Has(s.sessions.hashSlot(at))
	})
}

// groupItems returns what a backup holds of the consumers and the fenced owners.
func (s *Store) groupItems() (items []Item) {
	for _, c := range s.feed.consumers {
		items = append(items, Item{Kind: ConsumerItem, Key: []byte(c.name)})
	}
	for _, f := range s.selective.feeds {
		items = append(items, Item{Kind: SelectionItem, Key: f.name(), Value: f.selection.encode()})
	}
	for f := range s.fenced.all() {
		if f.holds(s.now) {
			items = append(items, Item{Kind: FencedOwnerItem, Key: f.owner, Value: f.prefix, TTL: f.left(s.now)})
		}
	}
	return items
}

// loadSelection subscribes a consumer in a restore, which has lost its unread events.
func (s *Store) loadSelection(it *Item) {
	if f := s.adoptSelection(it.Key, parseSelection(it.Value)); f.events.len == 0 { // as it is below LossesLevel
		f.pushGap(it.Key, s.now)
	}
}

// levelOfItems returns the level needed to hold what a Load brings.
func (op *Op) levelOfItems() (level int) {
	_ = ReadItems(op.Value, func(it *Item) error { // the Load will fail too
		if it.Kind == SelectionItem || it.Kind == FencedOwnerItem || it.Labels.hasTimers() {
			level = max(level, EventsLevel)
		}
		if it.Type == Pool {
			level = max(level, PoolsLevel)
		}
		level = max(level, it.Labels.level())
		return nil
	})
	return level
}
