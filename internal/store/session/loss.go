package session

import (
	"time"
)

// A restore, and a recovery that may lose writes, can take events from a consumer, and its subscription too.
// One rule covers both kinds of feed: every consumer that the store still has gets a gap, and so does each
// that a backup brings, and each that it gains later and may have had before (lostconsumers.go).
//
// A group that gives up its last hash slots does not wait for its gaps to be acknowledged. They leave in the parcel.

// LossesLevel is the feature level of that rule. From it a recovery gets a number as a restore does (see cursor.go), and selections are joined.
const LossesLevel = 6

// ReportLostEvents is part of a founding that may have lost writes.
func (s *Store) ReportLostEvents() {
	for _, f := range s.selective.feeds {
		f.pushGap(f.name(), s.now)
	}
	if s.level < LossesLevel || s.RestoreNumber() == 0 {
		return
	}
	for _, c := range s.feed.consumers {
		s.feed.pushGap([]byte(c.name), s.now)
	}
}

// welcome follows the arrival of a consumer that a feed did not have.
func (s *Store) welcome(f *feed, consumer []byte) {
	if s.level < LossesLevel {
		return
	}
	s.lostConsumers.arrivals++
	if s.lostConsumers.take(f.markOf(consumer)) || s.restoration.Closed {
		f.pushGap(consumer, s.now)
	}
}

// pushGap tells one consumer that it has missed an event. In the feed of expiries,
// which is shared, a gap is a record with the consumer's name as its key, and no version.
func (f *feed) pushGap(consumer []byte, now time.Duration) {
	if f.selection != nil {
		f.push(gapOf(1))
	} else {
		f.push(appendRecord(nil, &record{key: consumer, deadline: now}))
	}
}

func (r *record) isGap() bool { return r.version == 0 }

// hasExpiries reports whether the feed of expiries holds anything but gaps.
func (f *feed) hasExpiries() bool {
	var r record
	for _, encoded := range f.events.all() {
		if !r.parse(encoded) || !r.isGap() {
			return true
		}
	}
	return false
}

// untold returns the consumer of each gap in the feed of expiries that has yet to be acknowledged.
func (f *feed) untold() (names []string) {
	var r record
	for n, encoded := range f.events.all() {
		if !r.parse(encoded) || !r.isGap() {
			continue
		}
		if i := f.find(r.key); i >= 0 && f.consumers[i].cursor <= f.first+uint64(n) {
			names = append(names, f.consumers[i].name)
		}
	}
	return names
}
