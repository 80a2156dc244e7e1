package session

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

func verbOp(verb Verb, key string, args ...string) Op {
	op := Op{Kind: verb.Kind(), Fence: uint64(verb), Key: []byte(key)}
	for _, arg := range args {
		op.Value = AppendElements(op.Value, []byte(arg))
	}
	return op
}

// withCollections returns a store with a hash that expires and a list, both in the lower half of the hash slots.
func withCollections() *Store {
	s := New()
	do(s, verbOp(SetFields, "{b}hash", "field", "value", "", ""))
	do(s, Op{Kind: Expire, Key: []byte("{b}hash"), TTL: time.Hour})
	do(s, verbOp(PushRight, "{b}list", "1", "", "3"))
	return s
}

func expectCollections(t *testing.T, s *Store) {
	t.Helper()
	hash := do(s, Op{Kind: Get, Key: []byte("{b}hash")})
	if got := showValue(hash.Type, hash.Value); got != `map["":"" "field":"value"]` || hash.TTL <= 0 {
		t.Errorf("the hash is %s, with a TTL of %v", got, hash.TTL)
	}
	if list := do(s, Op{Kind: Get, Key: []byte("{b}list")}); showValue(list.Type, list.Value) != `["1" "" "3"]` {
		t.Errorf("the list is %+v", list.Session)
	}
}

func levelOfShipment(s *Store) (level int) {
	m := lowerHalf()
	do(s, *MoveOp(Freeze, m))
	pieces, name := s.Shipment(m, nil).Pieces()
	return StageOp(m, name, 0, len(pieces), pieces).Level()
}

func TestHashesAndListsSurviveASnapshotAMoveAndARestore(t *testing.T) {
	expectCollections(t, reload(t, withCollections()))
	expectCollections(t, restored(t, New(), exported(withCollections())...))

	source, target, m := withCollections(), New(), lowerHalf()
	increment := verbOp(IncrementField, "{b}counts", "calls")
	increment.Delta, increment.ID = 5, []byte("id")
	do(source, increment)
	do(source, *MoveOp(Freeze, m))
	deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
	expectCollections(t, target)
	if again := do(target, increment); !again.Repeated || again.N != 5 {
		t.Errorf("after the move, a repeated increment gets %+v", again)
	}
}

func TestAMalformedHashOrListIsRefusedAtTheDoor(t *testing.T) {
	x := []byte("x")
	for _, r := range []record{
		{typ: List},
		{typ: List, value: []byte{1, 0, 0}},
		{typ: List, value: []byte{255, 255, 255, 255, 0}},
		{typ: Hash, value: AppendElements(nil, x)},
		{typ: Hash, value: AppendElements(nil, make([]byte, MaxKey+1), x)},
		{typ: List + 1, value: AppendElements(nil, x, x)},
	} {
		item := (&Item{Kind: SessionItem, Type: r.typ, Value: r.value}).Append(nil)
		if ReadItems(item, func(*Item) error { return nil }) == nil || new(record).parseForeign(appendRecord(nil, &r)) {
			t.Errorf("%.20x was taken for a value of type %d", r.value, r.typ)
		}
	}
}

func TestAWriteThatWouldPassTheLimitChangesNothing(t *testing.T) {
	s := New()
	do(s, verbOp(PushLeft, "k", string(make([]byte, MaxValue-2*lengthBytes))))
	before := snapshot(s)
	if res := do(s, verbOp(PushLeft, "k", "", "")); res.Status != TooBig || !bytes.Equal(before, snapshot(s)) {
		t.Errorf("a push of too much has status %d", res.Status)
	}
	if res := do(s, verbOp(PushLeft, "k", "")); res.N != 2 {
		t.Errorf("a push up to the limit has status %d", res.Status)
	}
	work := s.HiddenWork()
	if do(s, verbOp(RemoveElements, "k", "missing")); s.HiddenWork() < work+MaxValue {
		t.Error("a search that changed nothing is not counted as work, though a restart would repeat it")
	}
}

func TestAScanOfAHashMissesNoFieldThatStays(t *testing.T) {
	s, random, unseen := New(), rand.New(rand.NewPCG(1, 1)), map[string]bool{}
	for i := range 500 {
		unseen[fmt.Sprint("stays", i)] = true
		do(s, verbOp(SetFields, "k", fmt.Sprint("stays", i), "", fmt.Sprint("churns", i), ""))
	}
	scan := verbOp(ScanFields, "k", "s*")
	for scan.Limit = 7; ; {
		page := do(s, scan)
		for pair := range slices.Chunk(page.Elements, 2) {
			delete(unseen, string(pair[0]))
		}
		if scan.Cursor = page.Cursor; scan.Cursor == 0 {
			break
		}
		do(s, verbOp(DeleteFields, "k", fmt.Sprint("churns", random.IntN(500)), fmt.Sprint("churns", random.IntN(500))))
		do(s, verbOp(SetFields, "k", fmt.Sprint("churns", random.IntN(500)), ""))
	}
	if len(unseen) > 0 {
		t.Errorf("%d fields were missed", len(unseen))
	}
}

// BenchmarkCollections times ops on hashes and lists, up to those with the most
// elements that fit. An op's weight should be more than its time in nanoseconds.
func BenchmarkCollections(b *testing.B) {
	shapes := []struct{ bytes, element int }{{600, 26}, {smallRecord - 64, 1}, {MaxValue, 100}, {MaxValue, 0}}
	for _, shape := range shapes {
		s := New()
		var list, hash []byte
		for i := 0; len(list) < shape.bytes-256; i++ {
			list = AppendElements(list, make([]byte, shape.element))
		}
		for i := 0; len(hash) < shape.bytes-256; i++ {
			hash = AppendElements(hash, []byte{byte(i), byte(i >> 8), byte(i >> 16)}, make([]byte, shape.element))
		}
		do(s, Op{Kind: Edit, Fence: uint64(PushLeft), Key: []byte("list"), Value: list})
		do(s, Op{Kind: Edit, Fence: uint64(SetFields), Key: []byte("hash"), Value: hash})
		var fields []string
		for i := range 16 {
			fields = append(fields, fmt.Sprint(i), "")
		}
		trim := verbOp(Trim, "list")
		trim.Cursor = math.MaxInt64
		for name, op := range map[string]Op{
			"LTRIM": trim, "LLEN": verbOp(ListLength, "list"), "HSET": verbOp(SetFields, "hash", fields...),
		} {
			b.Run(fmt.Sprintf("bytes=%d/element=%d/%s", shape.bytes, shape.element, name), func(b *testing.B) {
				var batch Batch
				batch.Add(&op)
				for b.Loop() {
					s.Run(&batch, func(*Result) {})
				}
				b.ReportMetric(float64(op.Weight(s.RecordBytes)), "weight")
			})
		}
	}
}
