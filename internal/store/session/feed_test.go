package session

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
)

// massExpiry returns a store in which half as much again as MaxFeedBytes has just expired,
// while the named consumers were active.
func massExpiry(consumers ...string) (s *Store, events int) {
	s, events = New(), MaxFeedBytes/MaxValue*3/2
	for _, name := range consumers {
		do(s, Op{Kind: Subscribe, Key: []byte(name)})
		consume(s, name)
	}
	for i := range events {
		create(s, i, MaxValue, time.Second)
	}
	s.Advance(time.Second)
	return s, events
}

// consume reads and acknowledges one page.
func consume(s *Store, name string) (got, missed int) {
	res := do(s, Op{Kind: Expired, Key: []byte(name), Limit: MaxPage})
	got, missed = len(res.Page), int(res.N)
	do(s, Op{Kind: Acknowledge, Key: []byte(name), Cursor: res.Cursor, TTL: time.Minute})
	return got, missed
}

func TestAnActiveConsumerMissesNothingInAMassExpiry(t *testing.T) {
	s, events := massExpiry("active", "stopped")
	for i := range events {
		if s.Advance(s.Now() + 5*time.Second); i == 20 {
			s = reload(t, s)
		}
		if got, missed := consume(s, "active"); got != 1 || missed != 0 {
			t.Fatalf("at event %d it got %d and missed %d", i, got, missed)
		}
	}
	if _, missed := consume(s, "stopped"); missed == 0 || s.feed.bytes > MaxFeedBytes {
		t.Errorf("a consumer that had stopped missed %d events, and %d bytes are kept for it", missed, s.feed.bytes)
	}
}

func TestAConsumerThatIsAlwaysTooSlowCannotFillTheStore(t *testing.T) {
	s, _ := massExpiry("slow")
	for end := s.Now() + MaxEventAge; s.Now() < end; s.Advance(s.Now() + 50*time.Second) {
		consume(s, "slow")
	}
	if s.feed.bytes > MaxFeedBytes {
		t.Errorf("%d bytes are still kept", s.feed.bytes)
	}
}

func TestALateUnsubscribeCannotUndoALaterSubscribe(t *testing.T) {
	name := []byte("billing")
	for _, firstFlags := range []Flags{0, Versioned} { // early versions logged none
		for _, firstCopyArrives := range []bool{false, true} {
			s := New()
			do(s, Op{Kind: Subscribe, Key: name, Flags: firstFlags})
			late := Op{Kind: Unsubscribe, Key: name, IfVersion: do(s, Op{Kind: Subscription, Key: name}).Version}
			if firstCopyArrives && do(s, late).N != 1 {
				t.Fatal("the consumer was not removed")
			}
			s = reload(t, s)
			do(s, Op{Kind: Subscribe, Key: name, Flags: Versioned})
			s = reload(t, s)
			if do(s, late).Status != Conflict || do(s, Op{Kind: Expired, Key: name}).Status != OK {
				t.Errorf("with first flags of %v and the first copy applied (%v), the consumer is gone", firstFlags, firstCopyArrives)
			}
		}
	}
}

func TestOpenBugDroppingAConsumerFreesAllItsEventsInOneTurn(t *testing.T) {
	const events = 50_000
	s, name := New(), []byte("stopped")
	do(s, Op{Kind: Subscribe, Key: name})
	for i := range events {
		create(s, i, 1, time.Second)
	}
	for s.feed.end() < events {
		s.Advance(s.Now() + time.Second)
	}
	before := s.feed.first
	do(s, Op{Kind: Unsubscribe, Key: name})
	freed := s.feed.first - before
	openbug.Shows(t, freed == events, "one op frees %d events", freed)
}
