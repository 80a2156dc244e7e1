package session

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

// do runs one op. The result is good until the store is next used.
func do(s *Store, op Op) (result Result) {
	var b Batch
	b.Add(&op)
	s.Run(&b, func(res *Result) { result = *res })
	return result
}

func key(i int) []byte { return fmt.Appendf(nil, "imsi-%015d", i) }

func create(s *Store, i, size int, ttl time.Duration) Result {
	return do(s, Op{Kind: Create, Key: key(i), Owner: []byte("smf-1"), Value: make([]byte, size), TTL: ttl})
}

func TestBacklogOfExpiriesIsInvisible(t *testing.T) {
	const n = 3 * expiriesPerAdvance
	s := New()
	do(s, Op{Kind: Subscribe, Key: []byte("billing")})
	for i := range n {
		create(s, i, 1, time.Second)
	}
	s.Advance(time.Second)

	if at, ok := s.NextExpiry(); !ok || at > s.Now() {
		t.Errorf("NextExpiry is %v, %v: the leader would not come back for the rest", at, ok)
	}
	before := snapshot(s)
	if do(s, Op{Kind: Get, Key: key(n - 1)}).Status != NotFound || do(s, Op{Kind: Count}).N != 0 || len(do(s, Op{Kind: Scan, Limit: 9}).Page) != 0 {
		t.Error("a read saw a session past its deadline")
	}
	if !slices.Equal(before, snapshot(s)) {
		t.Error("a read changed the store")
	}
	if status := create(s, n-1, 1, 0).Status; status != OK {
		t.Errorf("creating over an expired session: status %d", status)
	}
	s.Advance(time.Second)
	s.Advance(time.Second)
	if s.feed.events.len != n || s.Len() != 1 {
		t.Errorf("%d events and %d sessions, want %d and 1", s.feed.events.len, s.Len(), n)
	}
}

func TestScanSurvivesChurnAndFailover(t *testing.T) {
	const n = 3000
	s := New()
	for i := range n {
		create(s, i, 1, 0)
	}
	seen := map[string]int{}
	for cursor, round := uint64(0), 1; ; round++ {
		res := do(s, Op{Kind: Scan, Cursor: cursor, Limit: 100})
		for _, found := range res.Page {
			seen[string(found.Key)]++
		}
		if cursor = res.Cursor; cursor == 0 {
			break
		}
		for i := round * 2; i < n; i += 80 { // only even keys come and go
			do(s, Op{Kind: Delete, Key: key(i), Fence: uint64(i + 1)})
			create(s, i+n*round, 1, 0)
		}
		s = reload(t, s)
	}
	for i := 1; i < n; i += 2 {
		if seen[string(key(i))] != 1 {
			t.Fatalf("%s was listed %d times", key(i), seen[string(key(i))])
		}
	}
}

func TestScanStopsEarlyWhenNothingMatches(t *testing.T) {
	s := New()
	for i := range 2 * MaxPage {
		create(s, i, 1, 0)
	}
	if res := do(s, Op{Kind: Scan, Owner: []byte("nobody"), Limit: 10}); res.Cursor != MaxPage || len(res.Page) != 0 {
		t.Errorf("cursor %d with %d sessions, want %d with none", res.Cursor, len(res.Page), MaxPage)
	}
}

func TestRepliesShareBucketsAndWrapAround(t *testing.T) {
	defer func(usual func(xxh3.Uint128) uint64) { replyHash = usual }(replyHash)
	replyHash = func(id xxh3.Uint128) uint64 { return -id.Lo << 32 }
	rs := replies{replyQueue: replyQueue{first: math.MaxUint32 - 300}}
	id := func(i int) xxh3.Uint128 { return xxh3.Uint128{Hi: uint64(i), Lo: uint64(i % 3)} }
	const n = 1000
	for i := range n {
		rs.add(reply{id: id(i), version: uint64(i), until: uint32(i + 1)})
	}
	for _, gone := range []int{0, 1, 299, 302, n - 1, n} {
		now := time.Duration(gone) * time.Second
		rs.forget(now, n)
		for i := range n {
			if r := rs.find(id(i), now); (r != nil) != (i >= gone) || r != nil && r.version != uint64(i) {
				t.Fatalf("with %d forgotten, reply %d is %+v", gone, i, r)
			}
		}
	}
	if slots := allSlots(&rs); len(slots) != 0 || len(rs.chunks) > 1 {
		t.Errorf("%d slots and %d chunks are left", len(slots), len(rs.chunks))
	}
}

func allSlots(rs *replies) (all []slot) {
	for _, s := range rs.shards {
		all = append(all, s.slots...)
	}
	return all
}

func TestTheIndexFollowsTheRepliesAsTheyComeAndGo(t *testing.T) {
	var rs replies
	id := func(number uint64) xxh3.Uint128 { return xxh3.Hash128Seed(nil, number) }
	for second, rate := range []int{10, 50_000, 50_000, 50_000, 50_000, 50_000, 3000, 3000, 3000, 1} {
		now := time.Duration(second) * time.Second
		for range rate {
			rs.forget(now, 2)
			rs.add(reply{id: id(rs.end()), version: rs.end(), until: uint32(second + 2)})
		}
		rs.forget(now, rs.len)
		for number := range rs.end() {
			if r := rs.find(id(number), now); (r != nil) != (number >= rs.first) || r != nil && r.version != number {
				t.Fatalf("at %v, reply %d is %+v", now, number, r)
			}
		}
		if slots := len(allSlots(&rs)); slots > 8*rs.len+leastSlots*min(rs.len, len(rs.shards)) {
			t.Fatalf("at %v, %d replies have %d slots", now, rs.len, slots)
		}
	}
}

func TestAClientCannotChooseItsRepliesBucket(t *testing.T) {
	var rs replies
	const n = 1000
	for i := range n {
		rs.add(reply{id: xxh3.Uint128{Hi: xxh3.HashSeed(nil, uint64(i)), Lo: 7}})
	}
	hashes := map[uint32]bool{}
	for _, sl := range allSlots(&rs) {
		hashes[sl.hash] = true
	}
	if len(hashes) < n/2 {
		t.Errorf("%d replies whose ids end alike have %d hashes", n, len(hashes))
	}
}

func TestACostlyFilterEndsAPageEarly(t *testing.T) {
	s, long := New(), strings.Repeat("a", MaxKey-4)
	var tags Labels
	for i := range MaxLabels {
		tags = tags.Append(Label{Kind: Tag, Name: fmt.Append(nil, long, i)})
	}
	for i := range 10 {
		do(s, Op{Kind: Create, Key: fmt.Append(nil, long, i), Owner: []byte("smf"), Labels: tags})
	}
	for name, op := range map[string]Op{
		"pattern": {Kind: Scan, Limit: MaxPage, Flags: WithValue, Value: []byte("*" + long[:126] + "b")},
		"tags":    {Kind: Scan, Limit: MaxPage, Labels: tags},
	} {
		if res := do(s, op); res.Cursor != 1 {
			t.Errorf("%s: the cursor is %d, want the page to end after one session", name, res.Cursor)
		}
	}
}

func TestFeedTellsALaggingConsumerWhatItMissed(t *testing.T) {
	const n = MaxFeedBytes/MaxValue + 10
	s, name := New(), []byte("billing")
	do(s, Op{Kind: Subscribe, Key: name})
	for i := range n {
		create(s, i, MaxValue, time.Second)
		s.Advance(s.Now() + time.Second)
	}
	if s.Bytes() > MaxFeedBytes {
		t.Errorf("%d bytes are retained", s.Bytes())
	}
	s = reload(t, s)
	for next := 0; next < n; {
		res := do(s, Op{Kind: Expired, Key: name, Limit: 5})
		if (res.N > 0) != (next == 0) {
			t.Fatalf("at event %d, %d were missed", next, res.N)
		}
		next += int(res.N)
		for _, event := range res.Page {
			if !slices.Equal(event.Key, key(next)) || len(event.Value) != MaxValue {
				t.Fatalf("event %d is %s with %d bytes", next, event.Key, len(event.Value))
			}
			next++
		}
		do(s, Op{Kind: Acknowledge, Key: name, Cursor: res.Cursor})
	}
	if s.Bytes() != 0 {
		t.Errorf("%d bytes are retained after the last acknowledgement", s.Bytes())
	}
}

func TestSteadyWorkAllocatesNothing(t *testing.T) {
	s := New()
	fence := create(s, 0, 1024, time.Hour).Fence
	s.View().Close()
	var b Batch
	update := Op{Kind: Update, Key: key(0), Fence: fence, Value: make([]byte, 1024), TTL: time.Hour, ID: []byte{0, 0}}
	get := Op{Kind: Get, Key: key(0)}
	// Remembered replies take a chunk for each 256, which rounds down to none.
	allocs := testing.AllocsPerRun(1000, func() {
		if update.ID[0]++; update.ID[0] == 0 {
			update.ID[1]++
		}
		b.Reset()
		b.Add(&update)
		b.Add(&get)
		s.Advance(s.Now() + time.Millisecond)
		s.Run(&b, func(*Result) {})
	})
	if allocs != 0 {
		t.Errorf("%v allocations for an update and a read", allocs)
	}
}

func TestGlob(t *testing.T) {
	for _, c := range []struct {
		pattern, key string
		want         bool
	}{
		{"*", "", true}, {"*", "a/b", true}, {"", "a", false}, {"a*c", "abcbc", true}, {"a*c", "abcb", false},
		{"*a*b*", "xxaxxbxx", true}, {"h?llo", "hello", true}, {"h?llo", "hllo", false},
		{"[a-c]", "b", true}, {"[^a-c]", "b", false}, {"[ab-]", "-", false}, {"[ab-]", "^", true}, {"**", "", false}, {`[\]]`, "]", true},
		{`a\*`, "a*", true}, {`a\*`, "ab", false}, {"[a", "a", true}, {`\`, `\`, true},
		{"*a*a*a*a*a*a*a*a*a*a*a*a*a*a*a*b", "aaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaaa", false},
	} {
		if got := Glob([]byte(c.pattern), []byte(c.key)); got != c.want {
			t.Errorf("glob(%q, %q) = %v", c.pattern, c.key, got)
		}
	}
}

func TestASecondsRepliesAreNotDroppedAtOnce(t *testing.T) {
	s := New()
	for i := range 100 {
		do(s, Op{Kind: Delete, Key: key(0), Fence: 1, ID: key(i)})
	}
	if s.Advance(ReplyWindow + time.Second); s.replies.len != 100 {
		t.Fatalf("%d replies are left for the writes to drop", s.replies.len)
	}
	if s.Advance(s.Now() + forgetGrace); s.replies.len != 0 {
		t.Fatalf("an idle store keeps %d forgotten replies", s.replies.len)
	}
}

func TestExpiriesKeepUpWithAnyRateOfWrites(t *testing.T) {
	const perEntry = 4 * expiriesPerAdvance
	s := New()
	s.RaiseLevel(writesExpireLevel)
	for i := range 5 * perEntry {
		if i%perEntry == 0 {
			s.Advance(s.Now() + time.Second)
		}
		create(s, i, 1, time.Second)
	}
	if held := s.sessions.len(); held != perEntry {
		t.Errorf("it holds %d sessions, of which %d are alive", held, s.Len())
	}
}
