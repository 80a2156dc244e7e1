package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func selectFor(s *Store, name, prefix string, kinds EventKinds) {
	do(s, Op{Kind: Subscribe, Flags: Selective | Versioned | WithValue, Fence: AnyAnchor, Key: []byte(name), Value: []byte(prefix), Delta: int64(kinds)})
}

type heard struct {
	Event
	key     string
	version uint64
}

// readEvents reads and acknowledges a page.
func readEvents(s *Store, name string, limit int) (events []heard, missed int64) {
	page := do(s, Op{Kind: Expired, Flags: Selective, Fence: AnyAnchor, Key: []byte(name), Limit: limit})
	for i, session := range page.Page {
		event, _ := CutEvent(page.Elements[i])
		events = append(events, heard{event, string(session.Key), session.Version})
	}
	do(s, Op{Kind: Acknowledge, Flags: Selective, Fence: AnyAnchor, Key: []byte(name), Cursor: page.Cursor})
	return events, page.N
}

func drainEvents(s *Store, name string) (all []heard, missed int64) {
	for {
		if cursor, end, _ := s.Unacknowledged([]byte(name), Selective); cursor == end {
			return all, missed
		}
		events, n := readEvents(s, name, MaxPage)
		all, missed = append(all, events...), missed+n
	}
}

func expectEvents(t *testing.T, s *Store, want string) {
	t.Helper()
	events, missed := drainEvents(s, "c")
	var got []string
	if missed > 0 {
		got = append(got, fmt.Sprint("missed ", missed))
	}
	for _, e := range events {
		got = append(got, map[EventKinds]string{
			Created: "created", Updated: "updated", HandedOver: "from " + string(e.Name), Deleted: "deleted", TimedOut: "expired",
			Fired: fmt.Sprintf("%s*%d", e.Name, e.Count),
		}[e.Kind])
	}
	if strings.Join(got, ", ") != want {
		t.Errorf("[events] got %q, want %q", got, want)
	}
}

func withTimer(ls Labels, name string, sc Schedule) Labels { return ls.Append(sc.Label([]byte(name))) }

func TestAnAbsoluteTimerGoesOnlyByLoggedDates(t *testing.T) {
	s := New()
	selectFor(s, "c", "", Fired|TimedOut)
	do(s, Op{Kind: Subscribe, Key: []byte("c")})
	timers := withTimer(nil, "tick", Schedule{Absolute: true, Due: time.Hour, Every: time.Minute})
	timers = withTimer(timers, "end", Schedule{Absolute: true, Due: 2 * time.Hour, Expires: true})
	do(s, Op{Kind: Create, Key: key(0), Labels: timers})
	s.Advance(9 * time.Hour)
	do(s, *DateOp(time.Hour - 1))
	expectEvents(t, s, "")
	do(s, *DateOp(time.Hour))
	do(s, *DateOp(time.Hour))
	expectEvents(t, s, "tick*1")
	s = reload(t, s)
	if next, _ := s.NextDate(); next != time.Hour+time.Minute {
		t.Errorf("the next date is %v", next)
	}
	do(s, *DateOp(5 * time.Hour))
	expectEvents(t, s, "tick*60, expired")
	if _, any := s.NextDate(); any || s.Len() != 0 || s.feed.events.len != 1 {
		t.Errorf("it leaves %d sessions, and %d expiries", s.Len(), s.feed.events.len)
	}
}

func TestASessionIsGoneFromItsDateThoughItsTimerHasYetToFire(t *testing.T) {
	const sessions = 20000 // more than two dates fire
	s, last := newestStore(), key(sessions-1)
	s.Advance(time.Second)
	selectFor(s, "c", string(last), Fired|TimedOut)
	for i := range sessions {
		do(s, Op{Kind: Set, Key: key(i), TTL: time.Hour, Cursor: uint64(time.Hour) + uint64(i)})
	}
	do(s, Op{Kind: Patch, Key: last, Labels: withTimer(nil, "warning", Schedule{Absolute: true, Due: time.Hour + sessions/2})})
	do(s, Op{Kind: Set, Key: []byte("later"), TTL: time.Hour, Cursor: uint64(3 * time.Hour)})
	do(s, *DateOp(2 * time.Hour))
	s = reload(t, s)
	do(s, *DateOp(time.Minute)) // the clocks have been set back
	if s.sessions.len() < sessions/2 {
		t.Fatalf("only %d are left", s.sessions.len())
	}
	expectStatus(t, s, &Op{Kind: Get, Key: last}, NotFound)
	expectStatus(t, s, &Op{Kind: Get, Key: []byte("later")}, OK)
	if keys, _, _ := findAll(s, Op{Kind: Scan, Limit: MaxPage}); len(keys) != 1 {
		t.Errorf("a scan finds %d keys", len(keys))
	}
	expectStatus(t, s, &Op{Kind: Set, Key: last, Flags: IfAbsent}, OK)
	expectEvents(t, s, "warning*1, expired")

	for next, _ := s.NextDate(); next <= time.Minute; next, _ = s.NextDate() {
		do(s, *DateOp(time.Minute))
	}
	do(s, Op{Kind: Set, Key: key(0), TTL: time.Hour, Cursor: uint64(time.Hour)})
	if s.Len() != 3 || do(s, Op{Kind: Get, Key: key(0)}).Status != OK {
		t.Errorf("%d sessions are left, or the old date still ends new ones", s.Len())
	}
}

func TestAWriteThatExpiresASessionFiresItsOverdueTimersFirst(t *testing.T) {
	const sessions = 5000 // more than one entry fires
	s := New()
	selectFor(s, "c", string(key(sessions-1)), AllEvents)
	for i := range sessions {
		timers := withTimer(withTimer(nil, "in time", Schedule{Due: time.Second}), "late", Schedule{Due: time.Second + 1})
		do(s, Op{Kind: Create, Key: key(i), TTL: time.Second, Labels: timers})
	}
	s.Advance(time.Minute)
	expectEvents(t, s, "created")
	create(s, sessions-1, 0, 0)
	expectEvents(t, s, "in time*1, expired, created")
}

func TestAStoppedConsumerCostsOnlyItself(t *testing.T) {
	const writes, size = 1000, 100 << 10
	s := New()
	selectFor(s, "live", "", AllEvents)
	selectFor(s, "stopped", "", AllEvents)
	selectFor(s, "quiet", "rare", AllEvents)
	do(s, Op{Kind: Set, Key: []byte("rare")})
	drainEvents(s, "live")
	for range writes {
		do(s, Op{Kind: Set, Key: key(0), Value: make([]byte, size)})
		if events, missed := drainEvents(s, "live"); len(events) != 1 || missed != 0 || s.selective.bytes() > DefaultEventBufferMiB<<20 || s.Memory() > 2*size {
			t.Fatalf("the live consumer got %d events and missed %d, with %d bytes kept", len(events), missed, s.selective.bytes())
		}
	}
	// The news of the loss outlasts the group.
	m, target := lowerHalf(), New()
	m.HashSlots[0].Last = keyspace.HashSlots - 1
	do(s, *MoveOp(Freeze, m))
	deliver(t, m, &s, &target, func(**Store) {})
	for range writes {
		do(target, Op{Kind: Set, Key: key(0), Value: make([]byte, size)})
	}
	if events, missed := drainEvents(target, "stopped"); missed == 0 || len(events)+int(missed) != 1+2*writes {
		t.Errorf("[events] the stopped consumer got %d events and missed %d", len(events), missed)
	}
	if events, missed := drainEvents(target, "quiet"); missed != 0 || len(events) != 1 || len(s.selective.feeds) != 0 {
		t.Errorf("the quiet consumer got %d events and missed %d", len(events), missed)
	}
}

func TestUnreadEventsGoWithTheirHashSlots(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	selectFor(source, "c", "", AllEvents)
	var want [2][]string
	for i := range 20 {
		do(source, Op{Kind: Create, Key: key(i)})
		moves := bit(m.Has(keyspace.HashSlot(key(i))))
		want[moves] = append(want[moves], string(key(i)))
	}
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	for i, s := range []*Store{source, target} {
		events, missed := drainEvents(s, "c")
		if missed > 0 || len(events) == 0 || !slices.EqualFunc(events, want[i], func(e heard, key string) bool { return e.key == key }) {
			t.Errorf("[events] store %d has %+v, with %d missed, and not those of %v", i, events, missed, want[i])
		}
	}
}

// Packing and unpacking take many entries, between which timers are due and the consumer reads in both groups.
func TestEventsKeepTheirOrderThroughALargeMoveAndItsSnapshots(t *testing.T) {
	const sessions, rounds = 1500, 6
	run := func(snapshots bool) (source, target *Store) {
		source, target = New(), New()
		random, m, got := rand.New(rand.NewPCG(1, 2)), lowerHalf(), map[string][]heard{}
		hear := func(events []heard, missed int64) {
			for _, e := range events {
				if earlier := got[e.key]; missed > 0 || len(earlier) > 0 && earlier[len(earlier)-1].Serial >= e.Serial {
					t.Fatalf("[events] %+v comes after %+v, with %d missed", e, earlier, missed)
				}
				got[e.key] = append(got[e.key], e)
			}
		}
		selectFor(source, "c", "", AllEvents)
		for i := range sessions * rounds {
			op := Op{Kind: Set, Key: key(i % sessions), Value: make([]byte, 2000)}
			if i < sessions {
				op.Kind, op.Labels = Create, withTimer(nil, "t", Schedule{Due: time.Duration(1+random.IntN(3)) * time.Millisecond})
				op.TTL = 3 * time.Millisecond
			}
			do(source, op)
		}
		do(source, *MoveOp(Freeze, m))
		deliver(t, m, &source, &target, func(s **Store) {
			pages := 3
			if len((*s).moves.outgoing) > 0 && (*s).selective.feeds[0].swept > 0 {
				pages = 50 // enough to overtake the packing of the events
			}
			for range pages {
				hear(readEvents(*s, "c", MaxPage))
			}
			if snapshots && (*s).moves.working() {
				*s = reload(t, *s)
			}
		})
		for _, s := range []*Store{source, target} {
			for s.sessions.len() > 0 {
				s.Advance(s.Now() + time.Second)
			}
			hear(drainEvents(s, "c"))
		}
		want := slices.Concat([]EventKinds{Created}, slices.Repeat([]EventKinds{Updated}, rounds-1), []EventKinds{Fired, TimedOut})
		for i := range sessions {
			if events := got[string(key(i))]; !slices.EqualFunc(events, want, func(e heard, kind EventKinds) bool { return e.Kind == kind }) {
				t.Fatalf("[events] session %d has %+v", i, events)
			}
		}
		return source, target
	}
	source, target := run(false)
	reloadedSource, reloadedTarget := run(true)
	if !bytes.Equal(snapshot(source), snapshot(reloadedSource)) || !bytes.Equal(snapshot(target), snapshot(reloadedTarget)) {
		t.Error("stores that were loaded from snapshots have ended in another state")
	}
}

func TestSerialsRiseAcrossAMoveThoughTimersTakeNoVersions(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	selectFor(source, "c", "", AllEvents)
	do(source, Op{Kind: Create, Key: []byte("b"), Labels: withTimer(nil, "t", Schedule{Due: 1, Every: time.Second})})
	for range 10 {
		source.Advance(source.Now() + time.Second)
	}
	before, _ := drainEvents(source, "c")
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	target.Advance(target.Now() + time.Second)
	if after, _ := drainEvents(target, "c"); after[0].Serial <= before[len(before)-1].Serial {
		t.Errorf("[events] %+v follows %+v", after, before)
	}
}

func TestALateAcknowledgementTakesNothingFromTheNextConsumerOfItsName(t *testing.T) {
	s := New()
	selectFor(s, "c", "", AllEvents)
	create(s, 0, 0, 0)
	_, old, _ := s.Unacknowledged([]byte("c"), Selective)
	do(s, Op{Kind: Unsubscribe, Flags: Selective, Key: []byte("c")})
	selectFor(s, "c", "", AllEvents)
	create(s, 1, 0, 0)
	do(s, Op{Kind: Acknowledge, Flags: Selective, Key: []byte("c"), Cursor: old})
	expectEvents(t, s, "created")
}

func TestTimersSelectionsAndFencesOutlastSnapshotsMovesAndRestores(t *testing.T) {
	needsLevel := func(t *testing.T, op *Op) {
		if op.Level() != EventsLevel {
			t.Errorf("[level] an op of kind %d needs level %d", op.Kind, op.Level())
		}
	}
	for name, carry := range map[string]func(*testing.T, *Store) *Store{
		"snapshot": func(t *testing.T, s *Store) *Store { return reload(t, s) },
		"move": func(t *testing.T, s *Store) *Store {
			m, target := lowerHalf(), New()
			target.Advance(7 * time.Hour)
			do(s, *MoveOp(Freeze, m))
			pieces, name := s.Shipment(m, nil).Pieces()
			needsLevel(t, StageOp(m, name, 0, len(pieces), pieces[:1]))
			deliver(t, m, &s, &target, func(**Store) {})
			return target
		},
		"restore": func(t *testing.T, s *Store) *Store {
			export, restored := s.Export(), s.Emptied("r")
			defer export.Close()
			load := LoadOp("r", 1000, export.Next(nil))
			needsLevel(t, load)
			do(restored, *load)
			do(restored, *load)
			do(restored, *OpenOp("r", 1, 0))
			expectEvents(t, restored, "missed 1")
			return restored
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := New()
			s.Advance(time.Hour)
			selectFor(s, "c", "{b}", Fired)
			set := Op{Kind: Create, Key: []byte("{b}1"), Labels: withTimer(nil, "t", Schedule{Due: time.Minute, Every: time.Second, Times: 3})}
			atomic := Op{Kind: Atomic}
			atomic.AddPart(&set)
			for _, op := range []Op{atomic, {Kind: Subscribe, Flags: Selective, Key: []byte("other")}, {Kind: FenceOwner, Key: []byte("dead"), TTL: 2 * time.Minute}} {
				needsLevel(t, &op)
				do(s, op)
			}
			s.Advance(s.Now() + 20*time.Second)
			s = carry(t, s)
			s.Advance(s.Now() + 40*time.Second - 1)
			expectEvents(t, s, "")
			if next, _ := s.NextExpiry(); next != s.Now()+1 {
				t.Errorf("the leader is to wake at %v", next)
			}
			s.Advance(s.Now() + 1)
			expectEvents(t, s, "t*1")
			for _, step := range []struct {
				wait time.Duration
				want Status
			}{{time.Minute - 1, Fenced}, {1, OK}} {
				s.Advance(s.Now() + step.wait)
				if got := do(s, Op{Kind: Create, Key: []byte("{b}2"), Owner: []byte("dead")}).Status; got != step.want {
					t.Errorf("[fenced-owner] a create gets status %d, and not %d", got, step.want)
				}
			}
			expectEvents(t, s, "t*2")
		})
	}
}

func takeOverOp(cursor uint64) Op {
	return Op{Kind: FenceOwner, Key: []byte("smf-1"), Cursor: cursor, Labels: Labels{}.Append(Label{Name: []byte("heir")})}
}

func TestATakeOverGoesInStepsAndBeginsAgainIfItsFenceWasLifted(t *testing.T) {
	const sessions = 5000
	s := New()
	for i := range sessions {
		create(s, i, 1000, 0)
	}
	first := do(s, takeOverOp(0))
	if first.N == 0 || first.N > sessions/3 {
		t.Fatalf("one step has handed over %d", first.N)
	}
	do(s, Op{Kind: UnfenceOwner, Key: []byte("smf-1")})
	do(s, Op{Kind: Handover, Key: key(0), Fence: do(s, Op{Kind: Get, Key: key(0)}).Fence, Owner: []byte("smf-1")})
	total := first.N
	for step := first; step.Version != 0; total += step.N {
		step = do(s, takeOverOp(step.Version))
	}
	if total != sessions+1 {
		t.Errorf("[fenced-owner] %d sessions were handed over", total)
	}
}

func BenchmarkTakeOverStep(b *testing.B) {
	s, names := New(), [][]byte{[]byte("smf-1"), []byte("smf-2")}
	for i := range 200_000 {
		create(s, i, 1024, 0)
	}
	var step Result
	var handed int64
	for b.Loop() {
		step = do(s, Op{Kind: FenceOwner, Key: names[0], Cursor: step.Version, Labels: Labels{}.Append(Label{Name: names[1]})})
		handed += step.N
		if step.Version == 0 {
			do(s, Op{Kind: UnfenceOwner, Key: names[0]})
			slices.Reverse(names)
		}
	}
	b.ReportMetric(float64(b.Elapsed())/float64(handed), "ns/session")
}

func BenchmarkWriteWithConsumers(b *testing.B) {
	for _, consumers := range []int{0, 1, 8} {
		b.Run(fmt.Sprint(consumers), func(b *testing.B) {
			s := New()
			for i := range consumers {
				selectFor(s, fmt.Sprint(i), "imsi", AllEvents)
			}
			var batch Batch
			batch.Add(&Op{Kind: Set, Key: key(0), Value: make([]byte, 1024)})
			b.ReportAllocs()
			for b.Loop() {
				s.Apply(batch.Writes())
			}
		})
	}
}

func TestAFenceThatHasRunOutIsNotCountedAsLifted(t *testing.T) {
	s := newestStore()
	do(s, Op{Kind: FenceOwner, Key: []byte("dead"), Value: []byte("a"), TTL: time.Second})
	do(s, Op{Kind: FenceOwner, Key: []byte("dead"), Value: []byte("b")})
	s.Advance(time.Minute)
	if lifted := do(s, Op{Kind: UnfenceOwner, Key: []byte("dead")}).N; lifted != 1 || s.Fences() != 0 {
		t.Errorf("%d were lifted, and %d are left", lifted, s.Fences())
	}
}

func TestATakeOverDoesNotOutrunAConsumerThatIsReading(t *testing.T) {
	const sessions = 50_000
	for _, reads := range []bool{true, false} {
		s, name := storeThatNotesLosses(), []byte("c")
		for i := range sessions {
			do(s, Op{Kind: Create, Key: key(i), Owner: []byte("smf-1"), Value: make([]byte, 1024)})
		}
		do(s, Op{Kind: Subscribe, Flags: Selective | WithValue, Key: name, Delta: int64(AllEvents)})
		steps, missed := 0, int64(0)
		for cursor := uint64(0); steps == 0 || cursor != 0; steps++ {
			cursor = do(s, Op{Kind: FenceOwner, Key: []byte("smf-1"), Cursor: cursor, Labels: Labels{}.Append(Label{Name: []byte("heir")})}).Version
			s.Advance(s.Now() + 20*time.Millisecond)
			if steps == 30 {
				s = reload(t, s)
			}
			if reads && steps%50 == 49 {
				page := do(s, Op{Kind: Expired, Flags: Selective, Key: name, Limit: 100})
				missed += page.N
				do(s, Op{Kind: Acknowledge, Flags: Selective, Key: name, Cursor: page.Cursor})
			}
		}
		missed += do(s, Op{Kind: Expired, Flags: Selective, Key: name}).N
		if reads && missed > 0 || !reads && steps > sessions/100 {
			t.Errorf("beside a consumer that reads (%t), it takes %d steps, and %d events are missed", reads, steps, missed)
		}
	}
}
