package witness

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
)

var (
	own, other    = ID{1}, ID{2}
	pair          = List{{0, own}, {1, other}}
	first, second = Founding{10, [8]byte{1}}, Founding{20, [8]byte{2}}
)

// A bench is a table with one record, which the era first has just created.
type bench struct {
	*Table
	t *testing.T
}

func newBench(t *testing.T) bench {
	b := bench{NewTable(1000), t}
	b.expect(OK, b.creation(own))
	return b
}

func (b bench) creation(id ID) Request {
	return Request{Op: Create, ID: id, Ticket: b.Apply(&Request{Op: Read}).Ticket, Base: Position{first, 10, 1}, List: pair}
}

func (b bench) record() *Record { return &b.Apply(&Request{Op: Read}).Records[0] }

// expect applies a request as a witness would get it. It also checks that only OK changes anything, that
// OnlyReads is right, and that a table which has been through a snapshot does the same.
func (b bench) expect(want Status, q Request) Reply {
	b.t.Helper()
	require.NoError(b.t, q.Decode(q.Append(nil)))
	before, onlyReads, loaded := b.Items(), b.OnlyReads(&q), &Table{LongTails: b.LongTails}
	for _, item := range before {
		require.NoError(b.t, loaded.Load(item))
	}
	reply := b.Apply(&q)
	switch unchanged := reflect.DeepEqual(before, b.Items()); {
	case reply.Status != want:
		b.t.Fatalf("[record] %v ended in %v, and should have ended in %v: %+v", q.Op, reply.Status, want, q)
	case want != OK && !unchanged:
		b.t.Fatalf("[record] %v was refused, and changed the table", q.Op)
	case q.Op == Note && onlyReads != (want == OK && unchanged):
		b.t.Fatalf("[record] OnlyReads said %v of %+v", onlyReads, q)
	case !reflect.DeepEqual(loaded.Apply(&q), reply) || !reflect.DeepEqual(loaded.Items(), b.Items()):
		b.t.Fatalf("[record] %v did something else after a snapshot", q.Op)
	}
	return reply
}

func entry(term, index uint64) []byte { return fmt.Append(nil, term, "/", index) }

// note has a base, and the entries after one index up to another.
func note(era Founding, term, base, after, end uint64) Request {
	q := Request{Op: Note, ID: own, Base: Position{era, term, base}, After: after, List: pair}
	for index := after + 1; index <= end; index++ {
		q.Entries = append(q.Entries, entry(term, index))
	}
	return q
}

func (b bench) take(owner, from Founding) Request {
	return Request{Op: Take, ID: own, Version: b.record().Version, Owner: owner, From: from}
}

// Notes arrive in any order. A plain model says which are accepted, and what the record then holds.
func TestARecordHoldsAllThatItHasGivenReceiptsFor(t *testing.T) {
	for seed := range uint64(200) {
		b, random := newBench(t), rand.New(rand.NewPCG(seed, 0))
		term, base, end, counter := uint64(10), uint64(1), uint64(1), uint64(0)
		for step := range uint64(60) {
			from := 2 + step/3 + random.Uint64N(6)
			after := from + random.Uint64N(2)*random.Uint64N(5)
			q := note(first, 11+step/20+random.Uint64N(2), from, after, after+random.Uint64N(5))
			q.Ceilings.Counter, q.List = random.Uint64N(100), List{{int(from), own}}
			switch {
			case q.Base.Term < term:
				b.expect(Outranked, q)
				continue
			case after > from && (q.Base.Term > term || after > end):
				b.expect(Gap, q)
				continue
			case q.Base.Term > term:
				term, base, end = q.Base.Term, 0, 0
			}
			base, end, counter = max(base, from), max(end, q.End()), max(counter, q.Ceilings.Counter)
			receipt, r := b.expect(OK, q), b.record()
			if r.Base != (Position{first, term, base}) || receipt.End != end || r.Ceilings.Counter != counter || r.List[0].Witness != int(base) ||
				!slices.EqualFunc(r.Tail, note(first, term, base, base, end).Entries, slices.Equal) {
				t.Fatalf("[record] seed %d: the record should run from %d to %d in term %d, and is %+v", seed, base, end, term, r)
			}
		}
	}
}

func TestATakeFencesTheOwnerAndKeepsTheLog(t *testing.T) {
	b := newBench(t)
	b.expect(OK, note(first, 11, 5, 5, 7))
	b.expect(NotOwner, note(second, 21, 9, 9, 9))
	take := b.take(second, first)
	b.expect(OK, take)
	b.expect(OK, take) // its reply was lost
	if refusal := b.expect(NotOwner, note(first, 11, 5, 5, 5)); refusal.Owner != second || refusal.End != 7 {
		t.Fatalf("[record] the refusal is %+v", refusal)
	}
	b.expect(NotOwner, note(Founding{20, [8]byte{3}}, 21, 9, 9, 9))
	b.expect(OK, note(second, 21, 9, 9, 9))
	if r := b.record(); len(r.Granted)+len(r.Tail) > 0 {
		t.Fatalf("[record] the new era's note has left %+v", r)
	}
}

func TestATakeNeedsTheRecordAsItWasReadAndAHigherEra(t *testing.T) {
	b := newBench(t)
	stale := b.take(second, first)
	b.expect(OK, note(first, 15, 5, 5, 6))
	b.expect(Changed, stale)
	b.expect(Outranked, b.take(Founding{Era: 15}, first))
	fresh := b.take(second, first)
	b.expect(OK, note(first, 15, 5, 6, 6)) // it changes nothing, so an era that only reads cannot hold a founder off
	b.expect(OK, fresh)
	b.expect(Outranked, b.take(Founding{20, [8]byte{3}}, first))
}

func TestALogFitsByItsEndOrByAGrant(t *testing.T) {
	b := newBench(t)
	b.expect(OK, note(first, 12, 5, 5, 9))
	b.expect(OK, b.take(second, first))
	for last, fits := range map[Position]bool{
		{first, 12, 5}: true, {first, 13, 6}: true, {second, 20, 6}: true,
		{first, 12, 4}: false, {first, 11, 9}: false, {Founding{Era: 10}, 12, 9}: false, {Founding{Era: 30}, 31, 99}: false,
	} {
		if b.record().Fits(last) != fits {
			t.Errorf("[record] whether %v fits should be %v", last, fits)
		}
	}
}

func TestManyTakesKeepTheFoundingThatTheyGoOnFrom(t *testing.T) {
	b := newBench(t)
	b.expect(OK, b.take(second, first))
	for era := range uint64(3 * MaxGranted) {
		b.expect(OK, b.take(Founding{Era: 30 + era}, second))
	}
	if r := b.record(); len(r.Granted) != MaxGranted || !r.Fits(Position{second, 20, 2}) || !r.Fits(Position{Founding: r.Owner}) {
		t.Fatalf("[record] it has granted %v", r.Granted)
	}
}

func TestHoldingsAreAsOfTheBase(t *testing.T) {
	b := newBench(t)
	frozen := &Holdings{Runs: []Run{{0, 9, 1, Frozen, 3}, {10, 99, 0, Owned, 0}}, Bar: keyspace.Bar{Serial: 1, From: 4}}
	q := note(first, 11, 5, 5, 5)
	q.Digest = frozen.Digest()
	b.expect(Gap, q)
	q.Holdings = frozen
	if b.expect(OK, q).Digest != frozen.Digest() {
		t.Fatal("[record] the receipt does not acknowledge the holdings")
	}
	late := note(first, 11, 4, 4, 6)
	late.Holdings = &Holdings{}
	b.expect(OK, late)
	q.Base.Index, q.Holdings = 8, nil
	b.expect(OK, q)
	if got := b.record().Holdings; !reflect.DeepEqual(&got, frozen) {
		t.Fatalf("[record] it holds %+v", got)
	}
}

func TestALateCreateBringsNoRecordBack(t *testing.T) {
	b := newBench(t)
	create := b.creation(other)
	b.expect(OK, create)
	b.expect(OK, create)
	b.expect(OK, Request{Op: Delete, ID: other, Base: create.Base})
	b.expect(Changed, create)
	b.expect(Missing, Request{Op: Take, ID: other, Owner: second})
	b.Table = NewTable(2000) // as after a lossy recover
	b.expect(Changed, create)
}

func TestACreateOverwritesNothing(t *testing.T) {
	b := newBench(t)
	b.expect(OK, b.take(second, first))
	if b.expect(OK, b.creation(own)).Owner != second {
		t.Fatal("[record] the record has gone back to its first owner")
	}
}

func TestADeposedLeaderDeletesNothing(t *testing.T) {
	b := newBench(t)
	b.expect(OK, note(first, 12, 5, 5, 5))
	b.expect(Outranked, Request{Op: Delete, ID: own, Base: Position{first, 11, 9}})
}

func TestARequestSeesOnlyItsOwnGroup(t *testing.T) {
	b, q := newBench(t), note(first, 11, 5, 5, 5)
	q.Group = 1
	b.expect(Missing, q)
	if records := b.expect(OK, Request{Op: Read, Group: 1}).Records; len(records) > 0 {
		t.Fatalf("[record] group 1 has %v", records)
	}
}

func TestAClosedRecordCanOnlyBeRead(t *testing.T) {
	b := newBench(t)
	closing := Request{Op: Close, ID: own, Version: b.record().Version}
	b.expect(OK, note(first, 11, 5, 5, 6))
	b.expect(Changed, closing)
	closing.Version++
	b.expect(OK, closing)
	b.expect(OK, closing)
	b.expect(Closed, note(first, 11, 5, 5, 6))
	b.expect(Closed, b.take(second, first))
	if r := b.record(); !r.Closed() || r.End().Index != 6 {
		t.Fatalf("[record] it is %+v", r)
	}
}

func TestTailsAndRecordsAreBounded(t *testing.T) {
	var b bench
	for _, longest := range []int{ShortTail, MaxTail} {
		b = newBench(t)
		b.LongTails = longest == MaxTail
		q := note(first, 11, 5, 5, 5)
		q.Entries = [][]byte{make([]byte, longest/2)}
		b.expect(OK, q)
		q.After = 6
		b.expect(Full, q)
		q.Base.Index = 6
		b.expect(OK, q)
	}
	for n := range byte(MaxRecords - 1) {
		b.expect(OK, b.creation(ID{9, n}))
	}
	b.expect(Full, b.creation(other))
}
