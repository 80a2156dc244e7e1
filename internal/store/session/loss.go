package session

import "time"

// A restore, and a recovery that may lose writes, can take events from a consumer, and its subscription too.
// One rule covers both kinds of feed: every consumer that the store still has gets a gap, and so does each
// that it gains later, by a subscription, a parcel or a backup. Nothing says which of those are really new.

// LossesLevel is the feature level of that rule. From it a recovery gets a number as a restore does (see cursor.go), and selections are joined.
const LossesLevel = 6

// ReportLostEvents is part of a founding that may have lost writes.
func (s *Store) ReportLostEvents() {
	for _, f := range s.selective.feeds {
		f.pushGap(f.name(), s.now)
	}
	for _, c := range s.feed.consumers {
		s.reportAnyLoss(&s.feed, []byte(c.name))
	}
}

// reportAnyLoss gives a consumer a gap, if the store has ever lost anything.
func (s *Store) reportAnyLoss(f *feed, consumer []byte) {
	if s.level >= LossesLevel && s.RestoreNumber() != 0 {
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
