package session

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

func TestSizeClasses(t *testing.T) {
	lastClass, lastSize := 0, uint32(0)
	for n := uint32(1); n <= 2*MaxValue; n++ {
		class, size := sizeClass(n)
		if size < n || size-n > max(15, n/32) || class < lastClass || (class == lastClass) != (size == lastSize) {
			t.Fatalf("%d bytes get class %d of %d bytes, after class %d of %d", n, class, size, lastClass, lastSize)
		}
		lastClass, lastSize = class, size
	}
}

// Records of all sizes come and go under keys that collide, while snapshots open,
// are read and close in any order. In the end every block must be back.
func TestTableAgreesWithMap(t *testing.T) {
	defer func(real func([]byte) uint64) { keyHash = real }(keyHash)
	keyHash = func(key []byte) uint64 { return uint64(key[len(key)-1]-'0'+6) << 28 } // the last of these wrap around their shard

	type contents = map[row][]byte
	var tb table
	want, rng := contents{}, rand.New(rand.NewPCG(1, 1))
	var snapshots []*tableSnapshot
	var snapshotWants []contents // what each has yet to give
	read := func(i int) (more bool) {
		p, encoded := snapshots[i].next()
		if !bytes.Equal(encoded, snapshotWants[i][p]) || encoded == nil && len(snapshotWants[i]) > 0 {
			t.Fatal("a snapshot changed while it was open")
		}
		delete(snapshotWants[i], p)
		return encoded != nil
	}
	closeSnapshot := func(i int) {
		for read(i) {
		}
		snapshots[i].release()
		snapshots, snapshotWants = slices.Delete(snapshots, i, i+1), slices.Delete(snapshotWants, i, i+1)
	}

	for step := range 40_000 {
		k := key(rng.IntN(600))
		size := []int{0, 1000, 1000, 1000, 1010, 9000, maxShared}[rng.IntN(7)]
		encoded := appendRecord(nil, &record{key: k, value: bytes.Repeat([]byte{byte(step)}, size)})
		switch p, found := tb.find(k); {
		case !found:
			p = tb.used.lowestFree()
			tb.insert(p, encoded)
			want[p] = encoded
		case !bytes.Equal(tb.at(p), want[p]):
			t.Fatalf("step %d: %s has changed", step, k)
		case rng.IntN(3) == 0:
			tb.remove(p)
			delete(want, p)
		default:
			tb.replace(p, encoded)
			want[p] = encoded
		}
		if len(snapshots) > 0 {
			read(rng.IntN(len(snapshots)))
			read(len(snapshots) - 1) // which may so overtake an older one
		}
		if tb.reclaim(rng.IntN(3)); rng.IntN(200) == 0 {
			if i := rng.IntN(5); i < len(snapshots) {
				closeSnapshot(i)
			} else {
				snapshots, snapshotWants = append(snapshots, tb.snapshot()), append(snapshotWants, maps.Clone(want))
			}
		}
	}

	for len(snapshots) > 0 {
		closeSnapshot(0)
	}
	for p := range want {
		tb.remove(p)
	}
	tb.reclaim(1 << 30)
	buckets := 0
	for _, shard := range tb.index.shards {
		buckets += int(shard.used)
	}
	if len(tb.arena.unused) != len(tb.arena.slabs) || len(tb.snapshots)+buckets+tb.len() != 0 || tb.bytes != 0 {
		t.Errorf("an empty table has %d slabs, %d snapshots, %d buckets, and %d records of %d bytes",
			len(tb.arena.slabs)-len(tb.arena.unused), len(tb.snapshots), buckets, tb.len(), tb.bytes)
	}
}

func TestASnapshotKeepsNoCopyOfWhatItHasRead(t *testing.T) {
	var tb table
	const rows = 4 * pageSize
	for p := range row(rows) {
		tb.insert(p, appendRecord(nil, &record{key: key(int(p)), value: []byte("old")}))
	}
	snap := tb.snapshot()
	for range rows - 1 {
		snap.next()
	}
	for p := range row(rows) {
		tb.replace(p, appendRecord(nil, &record{key: key(int(p)), value: []byte("new")}))
	}
	if _, last := snap.next(); snap.retired.len != pageSize || !bytes.Contains(last, []byte("old")) {
		t.Errorf("it keeps %d old records, and its last is %q", snap.retired.len, last)
	}
}

func TestViewOutlivesItsStore(t *testing.T) {
	s := everything(4*heapSlabs*slabBytes/1000, 1000)
	want, view := snapshot(s), s.View()
	for range 3 {
		runtime.GC()
	}
	if !bytes.Equal(drain(view), want) {
		t.Error("the view changed")
	}
}

// A learner's snapshot may stall while checkpoints come and go.
func TestStalledViewHoldsOneCopyAtMost(t *testing.T) {
	const sessions = 1000
	s := everything(sessions, 1000)
	slabs := len(s.sessions.arena.slabs)
	defer s.View().Close()
	for range 10 {
		checkpoint := s.View()
		for i := 2; i < sessions; i++ {
			do(s, Op{Kind: Touch, Key: key(i), Fence: do(s, Op{Kind: Get, Key: key(i)}).Fence})
		}
		checkpoint.Close()
		s.Advance(s.Now())
	}
	if now := len(s.sessions.arena.slabs); now > 3*slabs {
		t.Errorf("%d slabs have become %d", slabs, now)
	}
}
