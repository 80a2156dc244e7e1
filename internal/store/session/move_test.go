package session

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// lowerHalf moves the lower half of the hash slots from the only group to a new one.
func lowerHalf() *keyspace.Move {
	return &keyspace.Move{FirstGroups: 1, Target: 1, HashSlots: []keyspace.Range{{Last: keyspace.HashSlots/2 - 1, Group: 1, Epoch: 1}}}
}

// deliver finishes a frozen move. It calls between after each entry, with the store that applied it.
func deliver(t testing.TB, m *keyspace.Move, source, target **Store, between func(**Store)) {
	for (*source).Shipment(m, nil) == nil {
		(*source).Advance((*source).Now() + time.Millisecond)
		between(source)
	}
	pieces, name := (*source).Shipment(m, nil).Pieces()
	for i, piece := range pieces {
		if err := CheckPiece(m, piece); err != nil {
			t.Fatal(err)
		}
		do(*target, *StageOp(m, name, i, len(pieces), pieces[i:i+1]))
		between(target)
	}
	for do(*target, *MoveOp(Arrival, m)).Stage != keyspace.Installed {
		(*target).Advance((*target).Now() + time.Millisecond)
		between(target)
	}
	do(*source, *MoveOp(Drop, m))
}

func TestALargeMoveTakesManyEntriesAndAnyOfThemMayBeASnapshot(t *testing.T) {
	const sessions = 12_000
	m := lowerHalf()
	run := func(between func(**Store)) (source, target *Store) {
		source, target = New(), New()
		for i := range sessions {
			do(source, Op{Kind: Create, Key: key(i), Owner: []byte("smf"), Value: make([]byte, 1000), TTL: time.Hour, ID: key(i)})
			do(source, Op{Kind: Reserve, Key: key(-i), Value: key(i)})
		}
		do(source, *MoveOp(Freeze, m))
		if source.Shipment(m, nil) != nil {
			t.Fatal("one entry packed it all")
		}
		deliver(t, m, &source, &target, between)
		return source, target
	}
	source, target := run(func(**Store) {})
	reloadedSource, reloadedTarget := run(func(s **Store) { *s = reload(t, *s) })
	if !bytes.Equal(snapshot(source), snapshot(reloadedSource)) || !bytes.Equal(snapshot(target), snapshot(reloadedTarget)) {
		t.Error("stores that were loaded from snapshots have ended in another state")
	}
	if source.Len()+target.Len() != sessions || source.Reservations()+target.Reservations() != sessions {
		t.Errorf("the groups have %d and %d sessions", source.Len(), target.Len())
	}
	for i := range sessions {
		owner, other := source, target
		if m.Has(keyspace.HashSlot(key(i))) {
			owner, other = target, source
		}
		if got := do(owner, Op{Kind: Get, Key: key(i)}); got.Version != uint64(2*i+1) || do(other, Op{Kind: Get, Key: key(i)}).Status != NotServed {
			t.Fatalf("session %d has version %d, or both groups answer for it", i, got.Version)
		}
	}
}

func TestAParcelCountsAsMemoryUntilItIsDropped(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	do(source, Op{Kind: Set, Key: []byte("b"), Value: make([]byte, MaxValue)})
	do(source, *MoveOp(Freeze, m))
	if source.Len() != 0 || source.Memory() < MaxValue {
		t.Errorf("a frozen source has %d sessions in %d bytes", source.Len(), source.Memory())
	}
	if deliver(t, m, &source, &target, func(**Store) {}); source.Memory() != 0 || target.Memory() < MaxValue {
		t.Errorf("afterwards the groups need %d and %d bytes", source.Memory(), target.Memory())
	}
}

// Both need more sessions than one entry can expire or pack.
func TestAnOverdueSessionExpiresInTheSourceAndAFrozenOneDoesNot(t *testing.T) {
	const overdue, frozen = 3 * expiriesPerAdvance, 10_000
	source, target, m := New(), New(), lowerHalf()
	do(source, Op{Kind: Subscribe, Key: []byte("charging")})
	for i := range overdue + frozen {
		ttl := time.Second
		if i >= overdue {
			ttl++
		}
		do(source, Op{Kind: Set, Key: fmt.Appendf(nil, "{b}%d", i), Value: make([]byte, 1000), TTL: ttl})
	}
	source.Advance(time.Second)
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	if arrived := target.sessions.len() + target.feed.events.len; source.feed.events.len != overdue || arrived != frozen {
		t.Errorf("[expiry] %d sessions expired in the source, and %d arrived", source.feed.events.len, arrived)
	}
}

// storePastADate has so many sessions whose date has passed, most with timers that have yet to fire, and one that lives.
func storePastADate(t *testing.T, ended int) *Store {
	source := newestStore()
	source.Advance(time.Second)
	do(source, Op{Kind: Subscribe, Key: []byte("charging")})
	for i := range ended {
		do(source, Op{Kind: Set, Key: fmt.Appendf(nil, "{b}ended%d", i), TTL: time.Hour, Cursor: uint64(time.Hour)})
	}
	do(source, Op{Kind: Set, Key: []byte("{b}later"), TTL: time.Hour, Cursor: uint64(3 * time.Hour)})
	do(source, Op{Kind: Patch, Key: []byte("{b}later"), Labels: withTimer(nil, "warning", Schedule{Absolute: true, Due: 2 * time.Hour})})
	do(source, *DateOp(2 * time.Hour))
	if source.sessions.len() < ended/2 {
		t.Fatalf("only %d are left", source.sessions.len())
	}
	return source
}

func TestASessionPastItsDateIsNotCopiedOrMoved(t *testing.T) {
	const ended = 20000 // more than one date fires
	source, target, m := storePastADate(t, ended), newestStore(), lowerHalf()
	export := source.Export()
	if piece := string(export.Next(nil)); export.Sessions != 1 || strings.Contains(piece, "ended") || !strings.Contains(piece, "later") {
		t.Errorf("an export counts %d sessions, and begins with %d bytes", export.Sessions, len(piece))
	}
	export.Close()
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	if expired := source.feed.events.len + target.feed.events.len; expired != ended || target.sessions.len() != 1 {
		t.Errorf("%d sessions expired, and %d arrived", expired, target.sessions.len())
	}
}

func TestAReplyFromAnEarlierBuildGoesInEveryParcel(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	write := Op{Kind: Create, Key: []byte("b"), Owner: []byte("smf"), ID: []byte("1")}
	first := do(source, write)
	source.replies.at(0).hashSlotPlusOne = 0
	source = reload(t, source)
	if !source.RepliesLackHashSlots() {
		t.Error("a move is not told to wait")
	}
	do(source, Op{Kind: Create, Key: []byte("a"), Owner: []byte("smf"), ID: []byte("stays behind")})
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	if again := do(target, write); again.Status != OK || again.Version != first.Version || target.replies.len != 1 {
		t.Errorf("the write got status %d and version %d, among %d replies", again.Status, again.Version, target.replies.len)
	}
}

func TestMovingBackAndForthDoesNotMultiplyReplies(t *testing.T) {
	source, target, owners := New(), New(), keyspace.Even(1)
	do(source, Op{Kind: Create, Key: []byte("b"), Owner: []byte("smf"), ID: []byte("1")})
	for range 6 {
		m, _ := keyspace.NewMove("", owners, 1-owners.Owner(0), lowerHalf().HashSlots...)
		do(source, *MoveOp(Freeze, &m))
		deliver(t, &m, &source, &target, func(**Store) {})
		source, target, owners = target, source, owners.With(m.HashSlots...)
	}
	if source.replies.len != 1 || target.replies.len != 1 {
		t.Errorf("the groups remember %d and %d replies", source.replies.len, target.replies.len)
	}
}

func TestAnOrderFromAStaleFolderChangesNothing(t *testing.T) {
	source, m := New(), lowerHalf()
	do(source, Op{Kind: Set, Key: []byte("b")})
	do(source, *MoveOp(Freeze, m))
	before := snapshot(source)
	for name, r := range map[string]keyspace.Range{
		"more than the frozen move": {Last: keyspace.HashSlots - 1, Group: 1, Epoch: 1},
		"to another target":         {Last: 9, Group: 2, Epoch: 1},
		"an epoch too far":          {First: keyspace.HashSlots - 1, Last: keyspace.HashSlots - 1, Group: 1, Epoch: 2},
	} {
		other := &keyspace.Move{FirstGroups: 1, Target: r.Group, HashSlots: []keyspace.Range{r}}
		if stage := do(source, *MoveOp(Freeze, other)).Stage; stage != keyspace.Conflicting || !bytes.Equal(before, snapshot(source)) {
			t.Errorf("%s: the source says %q", name, stage)
		}
	}
}

func TestAnEmptiedGroupForgetsItsConsumers(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	m.HashSlots[0].Last = keyspace.HashSlots - 1
	do(source, Op{Kind: Subscribe, Key: []byte("charging")})
	do(source, *MoveOp(Freeze, m))
	if deliver(t, m, &source, &target, func(**Store) {}); len(source.feed.consumers) != 0 || len(target.feed.consumers) != 1 {
		t.Errorf("the groups have the consumers %v and %v", source.feed.consumers, target.feed.consumers)
	}
}

func TestAFullTargetStillInstalls(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	for i := range MaxConsumers {
		do(source, Op{Kind: Subscribe, Key: key(i)})
		do(target, Op{Kind: Subscribe, Key: key(-1 - i)})
	}
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(**Store) {})
	if n := len(reload(t, target).feed.consumers); n != 2*MaxConsumers || do(target, Op{Kind: Subscribe, Key: []byte("x"), Fence: AnyAnchor}).Status != TooMany {
		t.Errorf("it has %d consumers, or takes more", n)
	}
}

// Whatever passes CheckPiece enters the target's log, and so must apply and reload.
func FuzzPiece(f *testing.F) {
	source, m := everything(20, 10), lowerHalf()
	do(source, *MoveOp(Freeze, m))
	pieces, _ := source.Shipment(m, nil).Pieces()
	for _, piece := range append(pieces, slices.Concat(pieces...)) {
		f.Add(piece)
	}
	f.Fuzz(func(t *testing.T, piece []byte) {
		if target := New(); CheckPiece(m, piece) == nil {
			do(target, *StageOp(m, nil, 0, 1, [][]byte{piece}))
			reload(t, target)
		}
	})
}

// It reports the slowest entry of a move of about 1 MiB, and how many entries pack it.
func BenchmarkMove(b *testing.B) {
	for _, sessions := range []int{22_500, 1_000_000} {
		b.Run(fmt.Sprint(sessions), func(b *testing.B) {
			source, target := New(), New()
			for i := range sessions {
				do(source, Op{Kind: Create, Key: key(i), Owner: []byte("smf"), Value: make([]byte, 1000), TTL: time.Hour, ID: key(i)})
			}
			owners, moved := keyspace.Even(1), keyspace.Range{Last: 900*keyspace.HashSlots/sessions - 1}
			var slowest time.Duration
			packing := 0
			for b.Loop() {
				m, _ := keyspace.NewMove("", owners, 1-owners.Owner(0), moved)
				began, from := time.Now(), source
				lap := func(s **Store) {
					if *s == from {
						packing++
					}
					slowest, began = max(slowest, time.Since(began)), time.Now()
				}
				do(source, *MoveOp(Freeze, &m))
				lap(&source)
				deliver(b, &m, &source, &target, lap)
				source, target, owners = target, source, owners.With(m.HashSlots...)
			}
			b.ReportMetric(float64(slowest.Microseconds()), "µs/slowest-step")
			b.ReportMetric(float64(packing)/float64(b.N), "entries-packing/op")
		})
	}
}

func TestAForgedRevocationDoesNotHoldUpAMove(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	do(source, Op{Kind: Set, Key: []byte("b")})
	do(source, Op{Kind: Revoke, Key: []byte("b"), Labels: Labels(nil).Append(Label{Kind: Alias, Name: []byte("a"), Token: math.MaxUint64})})
	do(source, *MoveOp(Freeze, m))
	if deliver(t, m, &source, &target, func(**Store) {}); target.Len() != 1 {
		t.Errorf("the target has %d sessions", target.Len())
	}
}

// A writer can give a source new consumers before each move, and the target adopts them all.
func TestAdoptedConsumersMakeNoPieceTooLong(t *testing.T) {
	source, target, m := New(), New(), lowerHalf()
	const consumers = 80 * MaxConsumers
	for i := range consumers {
		source.feed.adopt(fmt.Appendf(nil, "%0*d", MaxKey, i), 0)
	}
	pieces := exported(source)
	if restored(t, New(), pieces...); len(slices.Concat(pieces...)) < consumers*MaxKey {
		t.Error("the export lacks consumers")
	}
	do(source, *MoveOp(Freeze, m))
	shipped, _ := source.Shipment(m, nil).Pieces()
	for _, piece := range slices.Concat(pieces, shipped) {
		if len(piece) > MaxPiece {
			t.Errorf("a piece has %d bytes", len(piece))
		}
	}
	if deliver(t, m, &source, &target, func(**Store) {}); len(target.feed.consumers) != consumers {
		t.Errorf("the target has %d consumers", len(target.feed.consumers))
	}
}

// The first parcel is held while its hash slots come back and leave again.
func TestAnOrderIsRepeatedWhileAnEarlierParcelIsHeld(t *testing.T) {
	a, b := New(), New()
	out, back, again := lowerHalf(), lowerHalf(), lowerHalf()
	back.Source, back.Target, back.HashSlots[0].Group, back.HashSlots[0].Epoch = 1, 0, 0, 2
	again.HashSlots[0].Epoch = 3
	do(a, *MoveOp(Freeze, out))
	unheard := New()
	do(unheard, *MoveOp(Freeze, out))
	deliver(t, out, &unheard, &b, func(**Store) {})
	do(b, *MoveOp(Freeze, back))
	deliver(t, back, &b, &a, func(**Store) {})
	do(a, *MoveOp(Freeze, again))
	deliver(t, again, &a, &b, func(**Store) {})
	if stage := do(a, *MoveOp(Freeze, again)).Stage; stage != keyspace.Dropped {
		t.Errorf("the repeated order is %q", stage)
	}
}

func TestAnOrderWaitsForEveryParcelThatHasSomeOfItsHashSlots(t *testing.T) {
	between := func(first, last int) *keyspace.Move {
		m := lowerHalf()
		m.HashSlots[0].First, m.HashSlots[0].Last = first, last
		return m
	}
	source, target, delivered, frozen := New(), New(), between(0, 99), between(100, 999)
	expect := func(want keyspace.Stage, orders ...*keyspace.Move) {
		t.Helper()
		for _, m := range orders {
			stage, dropped := do(source, *MoveOp(Freeze, m)).Stage, source.Ownership().HasDropped(m)
			if stage != want || dropped != (want == keyspace.Dropped) {
				t.Errorf("the order for %v is %q, and should be %q; HasDropped says %v", m, stage, want, dropped)
			}
		}
	}
	expect(keyspace.Frozen, delivered)
	deliver(t, delivered, &source, &target, func(**Store) {})
	regrouped := []*keyspace.Move{between(0, 999), between(90, 109), between(200, 299)}
	expect(keyspace.Frozen, frozen)
	before := snapshot(source)
	expect(keyspace.Frozen, regrouped...)
	if !bytes.Equal(before, snapshot(source)) {
		t.Error("those orders have changed the source")
	}
	expect(keyspace.Dropped, between(0, 49))
	expect(keyspace.Conflicting, between(900, 1099))
	deliver(t, frozen, &source, &target, func(**Store) {})
	expect(keyspace.Dropped, regrouped...)
}

// Its founder keeps the old log only then. It went by the store's size, which unpacking a parcel can raise by more.
func TestAFoundingSaysThatItGivesUpSessionsThoughItsStoreGrows(t *testing.T) {
	s, m := New(), lowerHalf()
	for i := range 200 {
		do(s, Op{Kind: Set, Key: fmt.Appendf(nil, "{b}%d", i)})
	}
	do(s, Op{Kind: Set, Key: []byte("a")})
	do(s, *MoveOp(Freeze, m))
	s.FinishPacking()
	if s.Adopt(s.Ownership(), nil, nil) {
		t.Error("it gives up sessions to a record that it agrees with")
	}
	before := s.Memory()
	gaveUp := s.Adopt(&keyspace.Ownership{Map: keyspace.Even(1).With(keyspace.Range{First: keyspace.HashSlots / 2, Last: keyspace.HashSlots - 1, Epoch: 2})}, nil, nil)
	if s.Len() != 200 || s.Memory() < before || !gaveUp {
		t.Errorf("[lost-write] %d of 201 sessions take %d bytes, after %d. It says that it gave some up: %v", s.Len(), s.Memory(), before, gaveUp)
	}
}

func TestAMoveFromAnOldMapTakesNothingOutOfItsTargetsDeed(t *testing.T) {
	for level, want := range map[int]int{keptDeedsLevel - 1: 20, keptDeedsLevel: 10} {
		source, target := New(), New()
		target.RaiseLevel(level)
		for _, hashSlot := range []int{10, 20} {
			m, _ := keyspace.NewMove("", keyspace.Even(1), 1, keyspace.Range{First: hashSlot, Last: hashSlot})
			m.Deed = &keyspace.Deed{HashSlots: m.HashSlots}
			do(source, *MoveOp(Freeze, &m))
			deliver(t, &m, &source, &target, func(**Store) {})
		}
		if got := target.Ownership().Deed.HashSlots; got[0].First != want {
			t.Errorf("at level %d the deed has %v", level, got)
		}
	}
}

func TestAStoreThatHasNeverMovedAdoptsADeed(t *testing.T) {
	s, want := New(), *keyspace.FirstOwnership(2, 1)
	want.Deed = &keyspace.Deed{HashSlots: want.Claims()}
	s.Adopt(&want, nil, nil)
	if s.OwnershipIn(2, 1).Deed != want.Deed {
		t.Error("[deed] it has dropped the deed of its records")
	}
}
