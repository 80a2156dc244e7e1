package session

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A liar makes ops that no front end would. It draws on few keys and numbers, so that they meet.
type liar struct {
	*rand.Rand
	store *Store
}

func oneOf[T any](l *liar, choices ...T) T { return choices[l.IntN(len(choices))] }

func (l *liar) word() []byte {
	return []byte(oneOf(l, "", "1", "a", "b", "{a}1", "{a}2", "{a}3"))
}

func (l *liar) number() uint64 {
	return oneOf(l, 0, 0, 0, 1, 1, 2, 3, 1e9, uint64(MaxTTL), 1<<62, math.MaxInt64, 1<<63, math.MaxUint64, l.Uint64N(20))
}

// spoil now and then changes a few bytes.
func (l *liar) spoil(b []byte, often int) []byte {
	for b = slices.Clone(b); len(b) > 0 && l.IntN(often) == 0; often = 3 {
		switch at := l.IntN(len(b)); l.IntN(5) {
		case 0:
			b = slices.Delete(b, at, at+1)
		case 1:
			b[at] = oneOf(l, b[at]+1, b[at]-1)
		default:
			b[at] = oneOf(l, 0, 1, 2, 4, '0', '9', '-', 0x7f, 0xff, byte(l.Int()))
		}
	}
	return b
}

func (l *liar) ranges(group int) []keyspace.Range {
	first := oneOf(l, 0, 0, 0, 8192, 8192, 15495, -1)
	return []keyspace.Range{{First: first, Last: oneOf(l, 8191, 16383, 16383, 16383, 16384), Group: group, Epoch: l.Uint32N(4)}}
}

func (l *liar) move() *keyspace.Move {
	if transits := l.store.Transits(); len(transits) > 0 && l.IntN(2) == 0 {
		return oneOf(l, transits...).Move
	}
	m := &keyspace.Move{FirstGroups: l.IntN(3), Source: l.IntN(2), Target: oneOf(l, 0, 0, 1, 1, 9000)}
	m.HashSlots, m.Deed = l.ranges(m.Target), oneOf(l, nil, &keyspace.Deed{HashSlots: l.ranges(m.Target)})
	return m
}

func (l *liar) labels() (ls Labels) {
	for range oneOf(l, 0, 0, 1, 1, 2, 3) {
		kind := oneOf(l, Tag, Alias, Alias, Alias, Untag, Unalias, inheritedAlias, inheritedAlias, 9)
		ls = ls.Append(Label{Kind: kind, Name: l.word(), Value: oneOf(l, nil, nil, nil, l.word()), Token: oneOf(l, l.number(), 1<<40)})
	}
	return l.spoil(ls, 20)
}

func (l *liar) piece() (piece []byte) {
	for range l.IntN(4) {
		r := record{key: l.word(), owner: l.word(), labels: l.labels(), value: l.word(), fence: l.Uint64N(3), deadline: time.Duration(l.number())}
		piece = append(piece, oneOf(l,
			binfmt.AppendBytes([]byte{itemSession}, appendRecord(nil, &r)),
			binfmt.AppendBytes([]byte{itemReservation}, appendRecord(nil, &r)),
			binfmt.AppendBytes(binfmt.AppendNumbers(nil, itemConsumer, l.number()), l.word()),
			binfmt.AppendNumbers(nil, itemHeader, l.number()),
			binfmt.AppendNumbers(nil, itemTenure, 8192, 16383, l.number(), 0),
			appendReply([]byte{itemReply}, &reply{version: l.number(), hashSlotPlusOne: uint16(l.number())}),
		)...)
	}
	return l.spoil(piece, 10)
}

func (l *liar) op(kind Kind) *Op {
	op := &Op{
		Kind: kind, Flags: oneOf(l, 0, Flags(l.Uint32())), Key: l.word(), Owner: oneOf(l, nil, l.word()), Labels: l.labels(),
		Fence: l.number(), TTL: time.Duration(l.number()), Delta: int64(l.number()), Cursor: l.number(), Limit: int(l.number()),
	}
	if l.IntN(8) == 0 {
		op.ID, op.IfVersion = l.word(), l.number()
	}
	if e := lookUp(&l.store.sessions, op.Key); e.found && l.IntN(8) > 0 {
		op.Fence = e.fence
	}
	for range l.IntN(4) {
		op.Keys, op.Value = append(op.Keys, l.word()), AppendElements(op.Value, l.word())
	}
	switch kind {
	case Edit:
		op.Fence = l.Uint64N(uint64(ListLength) + 2)
	case Atomic:
		op.Keys, op.Value = nil, nil
		for range l.IntN(4) {
			op.AddPart(l.op(oneOf(l, Create, Create, Update, Update, Update, Handover, Touch, Delete, Delete, Set)))
		}
	case Freeze, Drop:
		op = MoveOp(kind, l.move())
	case Stage:
		op = StageOp(l.move(), l.word(), l.IntN(2), l.IntN(3), [][]byte{l.piece()})
	case Align:
		told := ledger{Finished: keyspace.Even(1 + l.IntN(2)), Kept: oneOf(l, nil, l.ranges(0))}
		if moved := l.ranges(l.IntN(2)); keyspace.CheckRanges(moved) == nil {
			told.Finished = told.Finished.With(moved...)
		}
		op = alignOp(l.IntN(3)-1, l.store.moves.digest, oneOf(l, &told, &told, &ledger{}))
	}
	op.Value = l.spoil(op.Value, 10)
	return op
}

// write offers the store one entry, as a follower would.
func (l *liar) write(kinds []Kind) {
	entry := AppendTerms(AppendLevel(nil, l.IntN(NewestLevel+2)), Terms{time.Duration(l.number()), int(l.number())})
	entry = l.spoil(appendOp(entry, l.op(oneOf(l, kinds...))), 20)
	if CheckEntry(entry) != nil {
		return
	}
	level, entry := CutLevel(entry)
	terms, entry := CutTerms(entry)
	l.store.RaiseLevel(level)
	l.store.SetTerms(terms)
	if l.IntN(2000) == 0 {
		l.store.Advance(time.Duration(l.number()))
	}
	l.store.Advance(l.store.Now() + oneOf(l, 0, 1, time.Second))
	l.store.Apply(entry)
}

// use does what an honest voter may do with the store.
func (l *liar) use() {
	s := l.store
	for _, kind := range []Kind{Get, Count, Scan, Resolve, ScanReservations, Expired, Subscription} {
		for _, written := range do(s, Op{Kind: kind, Key: l.word(), Fence: AnyAnchor, Limit: MaxPage, Labels: l.labels()}).Page {
			_ = written.Type.String()
		}
	}
	for verb := GetFields; verb <= ListLength; verb++ {
		do(s, Op{Kind: Inspect, Key: l.word(), Fence: uint64(verb), Value: AppendElements(nil, l.word()), Cursor: l.number()})
	}
	for _, t := range s.Transits() {
		if shipment := s.Shipment(t.Move, nil); shipment != nil {
			shipment.Pieces()
		}
	}
	if o := s.Ownership(); o != nil {
		o.Claims()
	}
	s.Holding(0)
	s.NextExpiry()
	export := s.Export()
	export.Next(nil)
	export.Close()
}

// Whatever passes CheckEntry or the loader can be applied, read and copied, without a panic.
func FuzzALyingLeadersEntriesAndSnapshots(f *testing.F) {
	for seed := range uint64(24) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		l := &liar{rand.New(rand.NewPCG(seed, 1)), New()}
		var all []Kind
		for kind := range RevokeMany + 2 {
			all = append(all, kind)
		}
		kinds := oneOf(l, all, all, []Kind{Create, Update, Atomic, Atomic, Atomic}, []Kind{Edit, Edit, Edit, Set, Expire},
			[]Kind{Create, Atomic, Atomic, Subscribe, Freeze, Stage, Stage, Stage, Drop, Align})
		for range 15 {
			for range 40 {
				l.write(kinds)
			}
			l.use()
			whole := snapshot(l.store)
			for range 5 {
				if loaded, err := load(l.spoil(whole, 1)); err == nil {
					l.store = loaded
					l.use()
				}
			}
		}
	})
}

func TestTheLargestHonestWritesPassTheCheck(t *testing.T) {
	long, huge := bytes.Repeat([]byte{'k'}, MaxKey), make([]byte, MaxValue)
	update := Op{Kind: Update, Key: long, Owner: long, Value: huge, TTL: MaxTTL}
	for range 2 * MaxLabels {
		update.Labels = update.Labels.Append(Label{Name: long, Value: long})
	}
	atomic := Op{Kind: Atomic, Key: long}
	atomic.AddPart(&update)
	var b Batch
	for _, op := range []*Op{
		&update, &atomic, {Kind: SetMany, Keys: [][]byte{long, huge, nil, nil}}, {Kind: Expire, TTL: Forever},
		{Kind: Edit, Key: long, Fence: uint64(SetFields), Value: AppendElements(nil, long, huge, nil, nil)},
		{Kind: Edit, Fence: uint64(Insert), Delta: 1, Value: AppendElements(nil, huge, nil)},
		{Kind: Edit, Fence: uint64(Trim), Delta: math.MinInt64},
		StageOp(lowerHalf(), nil, 0, 2, [][]byte{{}}),
	} {
		b.Add(op)
	}
	if err := CheckEntry(append(AppendTerms(AppendLevel(nil, NewestLevel), Terms{IDWindow: time.Hour}), b.Writes()...)); err != nil {
		t.Fatal(err)
	}
}

// Packing it would expire whatever session had the same row, or panic if none had.
func TestAReservationThatExpiresIsRefused(t *testing.T) {
	r, s := record{key: []byte("b"), deadline: 1}, New()
	if CheckPiece(lowerHalf(), binfmt.AppendBytes([]byte{itemReservation}, appendRecord(nil, &r))) == nil {
		t.Error("it passes in a parcel")
	}
	s.reservations.insert(0, appendRecord(nil, &r))
	if _, err := load(snapshot(s)); err == nil {
		t.Error("it passes in a snapshot")
	}
}

func TestAGuardSkipsNoWriteOfALaterEntry(t *testing.T) {
	s, guard := New(), Op{Kind: Guard, Limit: 1000}
	guard.AddWatched(key(0), 0)
	s.Apply(appendOp(nil, &guard))
	if status := create(s, 1, 1, 0).Status; status != OK {
		t.Fatalf("the status is %d", status)
	}
}

func TestNoLogTimeMakesASnapshotUnreadable(t *testing.T) {
	s := New()
	s.Advance(math.MaxInt64)
	create(s, 1, 1, MaxTTL)
	reload(t, s)
}

func BenchmarkCheckEntry(b *testing.B) {
	var batch Batch
	for i := range 100 {
		batch.Add(&Op{Kind: Update, Key: key(i), Fence: 1 << 50, Value: make([]byte, 1024), TTL: time.Hour, ID: key(i)})
	}
	for b.Loop() {
		if err := CheckEntry(batch.Writes()); err != nil {
			b.Fatal(err)
		}
	}
}
