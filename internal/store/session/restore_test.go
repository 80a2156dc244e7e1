package session

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

const (
	restoreID = "the restore"
	floor     = 1 << 50
)

func exported(s *Store) (pieces [][]byte) {
	e := s.Export()
	defer e.Close()
	for piece := e.Next(nil); len(piece) > 0; piece = e.Next(nil) {
		pieces = append(pieces, piece)
	}
	return pieces
}

func expectStatus(t *testing.T, s *Store, op *Op, want Status) Result {
	t.Helper()
	res := do(s, *op)
	if res.Status != want {
		t.Fatalf("[status] an op of kind %d on %q has status %d, not %d", op.Kind, op.Key, res.Status, want)
	}
	return res
}

// restored returns what a store becomes when the pieces are restored over it.
func restored(t *testing.T, s *Store, pieces ...[]byte) *Store {
	t.Helper()
	s = s.Emptied(restoreID)
	last := expectStatus(t, s, LoadOp(restoreID, floor, nil), OK)
	for _, piece := range pieces {
		last = expectStatus(t, s, LoadOp(restoreID, floor, piece), OK)
	}
	s = reload(t, s)
	expectStatus(t, s, OpenOp(restoreID, int(last.N), int(last.Cursor)), OK)
	return reload(t, s)
}

func TestARestoreKeepsWhatASessionHoldsAndRenumbersIt(t *testing.T) {
	s := New()
	s.Advance(time.Hour)
	labels := Labels{}.Append(Label{Kind: Tag, Name: []byte("upf"), Value: []byte("7")})
	old := expectStatus(t, s, &Op{Kind: Create, Key: key(1), Owner: []byte("smf"), Value: []byte("v"), Labels: labels, TTL: time.Minute, ID: []byte("a")}, OK)
	s.Advance(time.Hour + time.Second)
	s = restored(t, s, exported(s)...)

	got := expectStatus(t, s, &Op{Kind: Get, Key: key(1), Owner: []byte("smf"), Labels: labels}, OK)
	if string(got.Value) != "v" || got.TTL != 59*time.Second || got.Version <= floor || got.Fence <= floor {
		t.Fatalf("it is restored as %+v", got.Session)
	}
	expectStatus(t, s, &Op{Kind: Update, Key: key(1), Fence: old.Fence}, Fenced)
	expectStatus(t, s, &Op{Kind: Update, Key: key(1), Fence: got.Fence, IfVersion: old.Version}, Conflict)
	// This export has no replies, and the store keeps none of its own.
	expectStatus(t, s, &Op{Kind: Create, Key: key(1), Owner: []byte("smf"), Value: []byte("v"), Labels: labels, TTL: time.Minute, ID: []byte("a")}, Exists)
}

func TestASessionWithNoTimeLeftIsNotRestoredForEver(t *testing.T) {
	s := New()
	for i := range 2 * expiriesPerAdvance {
		create(s, i, 1, time.Second)
	}
	s.Advance(time.Second) // which leaves half of them overdue in the table
	if s = restored(t, s, exported(s)...); s.Len() != 0 {
		t.Fatalf("%d expired sessions are back", s.Len())
	}
}

func TestAnExportIsOfOneInstant(t *testing.T) {
	s := New()
	for i := range 1000 {
		create(s, i, 1000, 0)
	}
	before, e := exported(s), s.Export()
	defer e.Close()
	for i, want := range before {
		for n := range 1000 {
			remove(s, key(n))
			set(s, key(n), 900+i)
		}
		if !bytes.Equal(e.Next(nil), want) {
			t.Fatalf("piece %d has changed", i)
		}
	}
}

func TestARestoreRevokesEveryTokenFromBefore(t *testing.T) {
	s, alias := New(), []byte("ip:10.45.0.7")
	pieces := exported(s)
	withAlias := func(token uint64) Labels {
		return Labels{}.Append(Label{Kind: Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: token})
	}
	late := expectStatus(t, s, &Op{Kind: Reserve, Key: alias, Value: key(1)}, OK).Version // after the backup
	s = restored(t, s, pieces...)

	fresh := expectStatus(t, s, &Op{Kind: Reserve, Key: alias, Value: key(2)}, OK).Version
	expectStatus(t, s, &Op{Kind: Create, Key: key(2), Owner: []byte("smf"), Labels: withAlias(fresh)}, OK)
	expectStatus(t, s, &Op{Kind: Create, Key: key(1), Owner: []byte("smf"), Labels: withAlias(late)}, Revoked)
}

func TestAConsumersOldCursorAcknowledgesNothingAfterARestore(t *testing.T) {
	s, name := New(), []byte("charging")
	expectStatus(t, s, &Op{Kind: Subscribe, Key: name, Flags: Versioned}, OK)
	version := expectStatus(t, s, &Op{Kind: Subscription, Key: name}, OK).Version
	create(s, 1, 1, time.Second)
	pieces := exported(s)
	s.Advance(time.Second)
	cursor := expectStatus(t, s, &Op{Kind: Expired, Key: name}, OK).Cursor

	s = restored(t, s, pieces...)
	s.Advance(time.Second)
	expectStatus(t, s, &Op{Kind: Acknowledge, Key: name, Cursor: cursor}, OK)
	expectStatus(t, s, &Op{Kind: Unsubscribe, Key: name, IfVersion: version}, Conflict)
	if res := expectStatus(t, s, &Op{Kind: Expired, Key: name}, OK); len(res.Page) != 1 || res.N != 0 {
		t.Fatalf("the consumer gets %d events, and has missed %d", len(res.Page), res.N)
	}
}

func TestTheOpsOfARestoreAreHarmlessWhenRepeatedOrLate(t *testing.T) {
	source := New()
	create(source, 1, 1, 0)
	piece := exported(source)[0]
	expectStatus(t, source, LoadOp("", floor, piece), NotFound)

	s := source.Emptied(restoreID)
	expectStatus(t, s, OpenOp(restoreID, 0, 0), Conflict) // no floor yet
	expectStatus(t, s, LoadOp("another", floor, piece), NotFound)
	expectStatus(t, s, LoadOp(restoreID, floor, piece), OK)
	expectStatus(t, s, LoadOp(restoreID, floor, piece), OK)
	expectStatus(t, s, LoadOp(restoreID, floor+1, piece), Conflict)
	expectStatus(t, s, LoadOp(restoreID, floor, piece[:len(piece)-1]), Conflict)
	expectStatus(t, s, OpenOp(restoreID, 2, 0), Conflict)
	expectStatus(t, s, OpenOp(restoreID, 1, 0), OK)

	expectStatus(t, s, &Op{Kind: Delete, Key: key(1), Fence: do(s, Op{Kind: Get, Key: key(1)}).Fence}, OK)
	before := snapshot(s)
	expectStatus(t, s, LoadOp(restoreID, floor, piece), Exists)
	expectStatus(t, s, OpenOp(restoreID, 0, 0), Exists)
	if !bytes.Equal(snapshot(s), before) {
		t.Fatal("a late op has changed an open store")
	}
}

func TestAnItemsEstimateIsCloseToTheMemoryThatItTakes(t *testing.T) {
	for _, size := range []int{1, 1000, 100_000} {
		s, estimate := New(), int64(0)
		for i := range 2 * pageSize {
			create(s, i, size, time.Hour)
		}
		pieces := exported(s)
		_ = ReadItems(slices.Concat(pieces...), func(it *Item) error { estimate += it.Memory(); return nil })
		if real := restored(t, s, pieces...).Memory(); estimate < real || estimate > real+real/16 {
			t.Errorf("values of %d bytes take %d, and the estimate is %d", size, real, estimate)
		}
	}
}

func FuzzLoad(f *testing.F) {
	f.Add(exported(everything(3, 10))[0])
	f.Fuzz(func(t *testing.T, piece []byte) {
		s := New().Emptied(restoreID)
		do(s, *LoadOp(restoreID, floor, piece))
		reload(t, s)
	})
}

// The witnesses' records bound the counter too, but they may have been lost.
func TestAnEmptiedStoreKeepsItsCounter(t *testing.T) {
	s := new(Store)
	s.RaiseCounter(floor)
	if got := s.Emptied(restoreID).Counter(); got != floor {
		t.Errorf("[counter] it is %d, and was %d", got, uint64(floor))
	}
}
