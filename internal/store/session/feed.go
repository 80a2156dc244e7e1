package session

import (
	"bytes"
	"slices"
	"time"
)

// Bounds on the feed of expired sessions.
const (
	MaxConsumers = 64
	// MaxFeedBytes is how much is kept for consumers that are not active. It holds
	// all of a group's usual 22,500 sessions twice over.
	MaxFeedBytes = 64 << 20
	// MaxEventAge is how long after its expiry an event may be kept beyond MaxFeedBytes.
	// It stops a consumer that is always too slow from filling the store.
	MaxEventAge = 10 * time.Minute
	// eventOverhead is what an event costs beyond its record.
	eventOverhead = 32
)

// A feed keeps events until each of its consumers has acknowledged them. With no consumer it keeps nothing.
// A consumer with a selection has a feed of its own: see selective.go. The others share one, which has every expiry.
//
// In that one, beyond MaxFeedBytes the oldest events are dropped, unless an active consumer still
// needs them. Keeping those is safe even in a mass expiry, because an event takes no more
// memory than its session did. Events are numbered without gaps, so a consumer learns
// exactly how many it missed.
type feed struct {
	// events never change. Each is an encoded record, which follows an Event if the feed has a selection.
	// One that has left in a parcel is empty.
	events    list[[]byte]
	first     uint64 // the number of the first
	bytes     int64
	consumers []consumer
	// subscriptions is the number of the last Subscribe op that was Versioned.
	subscriptions uint64

	selection *selection
	// swept is the number of the first event that the parcel being packed has not looked at.
	swept uint64
	// liveUntil is when its consumer counts as stopped, unless it acknowledges again. See pacing.go.
	liveUntil time.Duration
	// dropped is for [Store.TakeDropped].
	dropped uint64
}

type consumer struct {
	name   string
	cursor uint64 // the first event that it has not acknowledged; at most end()
	// subscription is the number of this consumer's last subscription.
	subscription uint64
	// activeUntil is the log time until which it counts as active. An Acknowledge
	// with a TTL extends it. Early versions logged no TTL, so their logs replay as before.
	activeUntil time.Duration
}

// version identifies the consumer's latest subscription, and is never zero.
func (c *consumer) version() uint64 { return c.subscription + 1 }

func (f *feed) end() uint64 { return f.first + uint64(f.events.len) }

func (f *feed) event(number uint64) []byte { return *f.events.at(int(number - f.first)) }

func (f *feed) find(name []byte) int {
	return slices.IndexFunc(f.consumers, func(c consumer) bool { return c.name == string(name) })
}

// add takes the record of a session that has expired, just before the table removes it.
func (f *feed) add(encoded []byte, now time.Duration) {
	if len(f.consumers) == 0 {
		return
	}
	if len(encoded) <= maxShared {
		encoded = slices.Clone(encoded) // its block will be reused, which a large record's never is
	}
	f.push(encoded)
	f.enforceLimit(now)
}

func (f *feed) push(encoded []byte) {
	f.events.push(encoded)
	f.bytes += int64(len(encoded) + eventOverhead)
}

// enforceLimit drops the oldest events while the feed is over MaxFeedBytes. It stops
// at one that an active consumer needs, unless that is older than MaxEventAge.
func (f *feed) enforceLimit(now time.Duration) {
	if f.bytes <= MaxFeedBytes {
		return
	}
	needed := f.end()
	for _, c := range f.consumers {
		if now < c.activeUntil {
			needed = min(needed, c.cursor)
		}
	}
	var r record
	for ; f.bytes > MaxFeedBytes; f.dropFirst() {
		if f.first >= needed && r.parse(f.event(f.first)) && now-r.deadline < MaxEventAge {
			return
		}
		f.dropped++
	}
}

func (f *feed) dropFirst() {
	f.bytes -= int64(len(f.event(f.first)) + eventOverhead)
	f.events.dropFirst()
	f.first++
}

// trim drops the events that every consumer has acknowledged.
func (f *feed) trim() {
	needed := f.end()
	for _, c := range f.consumers {
		needed = min(needed, c.cursor)
	}
	for f.first < needed {
		f.dropFirst()
	}
}

// subscribe starts a new consumer at the end of the feed. An existing one keeps its
// cursor. Either way the consumer gets a new version, so that an Unsubscribe which names
// an earlier one fails however late it arrives.
func (f *feed) subscribe(op *Op) Status {
	i := f.find(op.Key)
	if i < 0 {
		if len(f.consumers) >= MaxConsumers {
			return TooMany
		}
		i, f.consumers = len(f.consumers), append(f.consumers, consumer{name: string(op.Key), cursor: f.end()})
	}
	if op.Flags&Versioned != 0 {
		f.consumers[i].subscription = f.nextSubscription()
	}
	return OK
}

// nextSubscription never returns less than first, so RenumberEvents voids old versions as well as old
// cursors. It cannot raise the count itself, since the first release reads no snapshot that has one.
func (f *feed) nextSubscription() uint64 {
	f.subscriptions = max(f.subscriptions, f.first) + 1
	return f.subscriptions
}

// RenumberEvents raises the numbers of all events, and all cursors with them, to at least the counter.
// A founding that may have lost writes must call it after RaiseCounter. Otherwise new events would take
// the numbers of lost ones, and a consumer's late acknowledgement of those would discard them unread.
// Such an acknowledgement now does nothing, so its consumer may get that page again.
func (s *Store) RenumberEvents() {
	s.feed.renumber(s.counter)
	for _, f := range s.selective.feeds {
		f.renumber(s.counter)
	}
}

func (f *feed) renumber(from uint64) {
	least := f.first
	for _, c := range f.consumers {
		least = min(least, c.cursor)
	}
	shift := max(from, least) - least
	f.first += shift
	for i := range f.consumers {
		f.consumers[i].cursor += shift
	}
}

// adopt subscribes a consumer of the group that a parcel comes from, even beyond MaxConsumers.
func (f *feed) adopt(name []byte, activeUntil time.Duration) (isNew bool) {
	i := f.find(name)
	isNew = i < 0
	if isNew {
		i, f.consumers = len(f.consumers), append(f.consumers, consumer{name: string(name), cursor: f.end(), subscription: f.nextSubscription()})
	}
	f.consumers[i].activeUntil = max(f.consumers[i].activeUntil, activeUntil)
	return isNew
}

func (f *feed) unsubscribe(op *Op, res *Result) Status {
	i := f.find(op.Key)
	switch {
	case i < 0:
		return OK
	case op.IfVersion != 0 && op.IfVersion != f.consumers[i].version():
		return Conflict
	}
	f.consumers = slices.Delete(f.consumers, i, i+1)
	f.trim()
	res.N = 1
	return OK
}

// acknowledge only ever moves a consumer's cursor forward, so repeating it is harmless.
func (f *feed) acknowledge(op *Op, now time.Duration) Status {
	i := f.find(op.Key)
	switch {
	case i < 0:
		return NotFound
	case op.Cursor > f.end():
		return Conflict
	}
	c := &f.consumers[i]
	c.cursor = max(c.cursor, op.Cursor)
	if op.TTL > 0 {
		c.activeUntil = now + op.TTL
	}
	f.trim()
	return OK
}

// consumerVersion answers a Subscription read.
func (f *feed) consumerVersion(op *Op, now time.Duration, res *Result) Status {
	i := f.find(op.Key)
	if i < 0 {
		return NotFound
	}
	res.Key, res.Version, res.TTL = op.Key, f.consumers[i].version(), max(f.consumers[i].activeUntil-now, 0)
	return OK
}

// Unacknowledged returns the numbers of the first event that a consumer has not acknowledged, and of the next to come.
func (s *Store) Unacknowledged(consumer []byte, flags Flags) (cursor, end uint64, subscribed bool) {
	f := s.feedOf(&Op{Key: consumer, Flags: flags})
	i := f.find(consumer)
	if i < 0 {
		return 0, 0, false
	}
	return f.consumers[i].cursor, f.end(), true
}

// read returns the events after a consumer's cursor, and the cursor that
// acknowledges them. The cursor also passes over events that the op does not see,
// so a page may be empty and still need to be acknowledged.
func (f *feed) read(op *Op, now time.Duration, ms *moves, res *Result) Status {
	i := f.find(op.Key)
	if i < 0 {
		return NotFound
	}
	res.Cursor = max(f.consumers[i].cursor, f.first)
	res.N = int64(res.Cursor - f.consumers[i].cursor)
	res.Key, res.TTL = op.Key, max(f.consumers[i].activeUntil-now, 0)
	if f.selection != nil {
		now = eventTime
	}
	var r record
	limit := min(max(op.Limit, 1), MaxPage)
	end := min(f.end(), res.Cursor+MaxPage)
	for size := 0; res.Cursor < end && size <= maxPageBytes && len(res.Page) < limit; res.Cursor++ {
		encoded := f.event(res.Cursor)
		event, rest := Event{Kind: TimedOut}, encoded
		if f.selection != nil {
			event, rest = CutEvent(encoded)
		}
		r.parse(rest)
		switch {
		case event.Kind == gap:
			res.N += int64(event.Count)
		case f.selection == nil && r.isGap():
			res.N += int64(bit(bytes.Equal(r.key, op.Key)))
		case !op.sees(r.key):
		case f.selection != nil && ms.isLeaving(r.key):
			return OK
		default:
			res.Page, size = append(res.Page, r.session(now)), size+len(encoded)
			if f.selection != nil {
				res.Elements = append(res.Elements, encoded[:len(encoded)-len(rest)])
			}
		}
	}
	return OK
}

// These are the feed's ops, as kinds.go lists them.

func (s *Store) subscribe(op *Op, _ *Result) Status {
	if op.Flags&Selective != 0 {
		return s.selectEvents(op)
	}
	isNew := s.feed.find(op.Key) < 0
	status := s.feed.subscribe(op)
	if isNew && status == OK {
		s.welcome(&s.feed, op.Key)
	}
	return status
}

func (s *Store) acknowledge(op *Op, _ *Result) Status {
	f := s.feedOf(op)
	first := f.first
	status := f.acknowledge(op, s.now)
	if f.selection != nil && (f.first > first || s.level >= WaitingTakeOversLevel) {
		s.keepLive(f)
	}
	return status
}

func (s *Store) unsubscribe(op *Op, res *Result) Status {
	f := s.feedOf(op)
	defer s.selective.prune(f)
	return f.unsubscribe(op, res)
}

func (s *Store) readExpired(op *Op, res *Result) Status {
	return s.feedOf(op).read(op, s.now, &s.moves, res)
}

func (s *Store) subscription(op *Op, res *Result) Status {
	return s.feedOf(op).consumerVersion(op, s.now, res)
}

// Consumers returns the names of the consumers of expiries or, with Selective, of the others.
func (s *Store) Consumers(flags Flags) (names [][]byte) {
	for f, name := range s.allConsumers() {
		if (f.selection != nil) == (flags&Selective != 0) {
			names = append(names, name)
		}
	}
	return names
}
