package session

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Loader rebuilds a store from the chunks of a View. It checks the structure
// of what it is given, and leaves finding flipped bits to its caller's checksums.
type Loader struct {
	store *Store
	items uint64
	last  uint64 // the type of the last item
	err   error

	subscribed int       // how many consumers have been given their subscriptions
	parcels    []*parcel // in the order of the item that lists them

	follower recordFollower
}

// NewLoader returns a loader that awaits the first chunk.
func NewLoader() *Loader {
	return NewOverlappingLoader(func(task func()) func() { task(); return func() {} })
}

// NewOverlappingLoader returns a loader that gives part of its work to start, which may run it beside the caller's.
// The store comes out the same.
func NewOverlappingLoader(start func(task func()) (wait func())) *Loader {
	s := New()
	s.sessions.tags.building = true
	return &Loader{store: s, follower: recordFollower{start: start}}
}

// Add takes the next chunk, and does not keep it. An error is final.
func (l *Loader) Add(chunk []byte) error {
	items, free, err := ExpandChunk(chunk)
	defer free()
	l.err = cmp.Or(l.err, err)
	for d := newDecoder(items); d.More() && l.err == nil; {
		err := l.item(&d)
		if d.Failed() {
			err = errors.New("it is cut short")
		}
		if err != nil {
			l.err = fmt.Errorf("item %d of the snapshot: %w", l.items, err)
		}
	}
	return l.err
}

// Done returns the store, if the snapshot was whole.
func (l *Loader) Done() (*Store, error) {
	switch {
	case l.err != nil:
		return nil, l.err
	case l.last != itemEnd:
		return nil, fmt.Errorf("the snapshot stops after %d items, before its end", l.items)
	}
	return l.store, nil
}

func (l *Loader) item(d *decoder) error {
	s, item := l.store, d.Number()
	switch {
	case (item == itemReplySegment || item == itemPackedReplySegment) && l.items == 0:
		return l.replySegment(d, item == itemPackedReplySegment)
	case item == itemReplyRange && l.items == 0:
		return l.replyRange(d.Number(), d.Number())
	case item == itemSubscriptions && l.items > 0 && l.last <= itemConsumer:
		l.last = itemEvent
		l.items++
		l.store.feed.subscriptions = d.Number()
		return l.subscriptions(d)
	case item == itemMoreSubscriptions && l.subscribed > 0 && l.subscribed < len(s.feed.consumers):
		l.items++
		return l.subscriptions(d)
	case item == itemAbsences && l.items > 0 && l.last <= itemEvent && s.absences.added == 0:
		l.last = itemEvent
		l.items++
		return l.absences(d)
	case item == itemMoves && l.items > 0 && l.last <= itemEvent && s.moves.ownership == nil:
		l.last = itemEvent
		l.items++
		return l.moves(d.Bytes())
	case item == itemTenure && l.last == itemEvent:
		l.items++
		return l.tenure(d.tenureRun())
	case item == itemPiece && l.last == itemEvent:
		l.items++
		return l.piece(d.Number(), d.Bytes())
	case item == itemRestoration && l.items > 0 && l.last <= itemEvent && s.restoration.ID == "":
		l.last, s.restoration = itemEvent, d.restoration()
		l.items++
		return nil
	case item == itemRecovery && l.items > 0 && l.last <= itemEvent:
		l.last = itemEvent
		l.items++
		s.recoveries.history.put(d.recovery())
		return nil
	case item == itemClosing && l.items > 0 && l.last <= itemEvent:
		l.last = itemEvent
		l.items++
		s.recoveries.setClosing(d.recovery())
		return nil
	case item == itemRepairedEra && l.items > 0 && l.last <= itemEvent:
		l.last = itemEvent
		l.items++
		s.recoveries.repairedEra = d.Number()
		return nil
	case item == itemRecords && l.items > 0 && l.last <= itemEvent:
		l.last = itemEvent
		l.items++
		return l.recordItem(d.Bytes())
	case item == itemRestoreNumber && l.items > 0 && l.last <= itemEvent && s.level >= numberedRestoresLevel:
		l.last, s.restoreNumber = itemEvent, d.Number()
		l.items++
		return nil
	case item == itemLostConsumers && l.items > 0 && l.last <= itemEvent && s.level >= LossesLevel:
		l.last, s.lostConsumers = itemEvent, parseLostConsumers(d.Number(), d.Bytes())
		l.items++
		return nil
	case item == itemRevocations && l.items > 0 && l.last <= itemEvent && s.level >= SparedTokensLevel && s.revocations.isEmpty():
		l.last = itemEvent
		l.items++
		s.revocations.load(d)
		return nil
	case item == itemHorizon && l.items > 0 && l.last <= itemEvent && !s.horizon.kept:
		l.last = itemEvent
		l.items++
		return l.horizon(d)
	case item == itemHeldBirths && l.last == itemEvent && s.level >= HeldBirthsLevel && len(s.held.births) == 0:
		l.items++
		l.heldBirths(d)
		return nil
	case item == itemHeldReply && l.last == itemEvent && len(s.held.births) > 0:
		l.items++
		return s.held.replies.load(d.reply())
	case item == itemOwedDate && l.items > 0 && l.last <= itemEvent && s.level >= DatedTTLsLevel:
		l.last, s.timers.owedUpTo = itemEvent, time.Duration(min(d.Number(), uint64(MaxDate)))
		l.items++
		return nil
	case isEventItem(item) && l.items > 0 && l.last <= itemEvent:
		l.last = itemEvent
		l.items++
		return l.eventItem(item, d.Number(), d.Bytes())
	case item < l.last || l.last == itemEnd || (item == itemHeader) != (l.items == 0):
		return fmt.Errorf("type %d cannot follow type %d", item, l.last)
	}
	l.last = item
	l.items++
	switch item {
	case itemHeader:
		return l.header(d)
	case itemRevoked:
		s.setRevoked(uint16(d.Number()), d.Number())
	case itemConsumer:
		s.feed.consumers = append(s.feed.consumers, consumer{cursor: d.Number(), name: string(d.Bytes())})
	case itemEvent:
		return l.event(d.Bytes())
	case itemSession:
		return l.record(&s.sessions, d.Number(), d.Bytes())
	case itemReservation:
		return l.record(&s.reservations, d.Number(), d.Bytes())
	case itemReply:
		return s.replies.load(d.reply())
	case itemEnd:
		return l.end(d.Number())
	default:
		return fmt.Errorf("type %d is unknown", item)
	}
	return nil
}

func (l *Loader) header(d *decoder) error {
	format := d.Number()
	if format < FirstLevel || format > NewestLevel {
		return fmt.Errorf("its format is %d and this version reads up to %d: upgrade this voter", format, NewestLevel)
	}
	l.store.level = int(format)
	now, counter, firstEvent := d.Number(), d.Number(), d.Number()
	if now > endOfTime || (counter|firstEvent)>>63 != 0 {
		return errors.New("a number in the header is out of range")
	}
	l.store.now, l.store.counter, l.store.feed.first = time.Duration(now), counter, firstEvent
	return nil
}

func (l *Loader) subscriptions(d *decoder) error {
	f := &l.store.feed
	end := min(l.subscribed+subscriptionsPerItem, len(f.consumers))
	for ; l.subscribed < end; l.subscribed++ {
		c := &f.consumers[l.subscribed]
		c.subscription, c.activeUntil = d.Number(), time.Duration(d.Number())
		if c.subscription > f.subscriptions || c.activeUntil < 0 {
			return fmt.Errorf("the subscription of consumer %q is out of range", c.name)
		}
	}
	return nil
}

func (l *Loader) event(encoded []byte) error {
	if !new(record).parseForeign(encoded) {
		return errors.New("the expired session is malformed")
	}
	l.store.feed.push(slices.Clone(encoded))
	return nil
}

func (rs *replies) load(r reply) error {
	if r.status() >= endOfStatuses {
		return fmt.Errorf("status %d is unknown", r.status())
	}
	rs.push(r) // the index is made at the end
	return nil
}

func (l *Loader) end(items uint64) error {
	if items != l.items-1 { // l.items includes this item
		return fmt.Errorf("it should be item %d: a chunk is missing or repeated", items)
	}
	for _, c := range l.store.feed.consumers {
		if c.cursor > l.store.feed.end() {
			return fmt.Errorf("consumer %q is ahead of the feed", c.name)
		}
	}
	l.store.replies.index()
	l.store.held.replies.index()
	return l.follower.finish()
}
