package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
)

func set(s *Store, k []byte, size int) {
	do(s, Op{Kind: Set, Key: k, Value: bytes.Repeat(k[len(k)-1:], size)})
}

func remove(s *Store, k []byte) { do(s, Op{Kind: Remove, Keys: [][]byte{k}}) }

// realMemory returns Go's live heap, and the slabs that s holds outside it.
func realMemory(s *Store) int64 {
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	slabs := 0
	for _, a := range []*arena{&s.sessions.arena, &s.reservations.arena} {
		slabs += a.inUse + len(a.pool.resident) - a.pool.fromHeap
	}
	return int64(stats.HeapAlloc) + int64(max(slabs, 0))*slabBytes
}

// Each phase fills the store with one size of record, and then deletes all but one
// in each slab. So no slab ever becomes empty by itself, and the indexes of the
// phases with small records are left nearly empty too.
func TestRealMemoryFollowsTheAccountThroughFragmentation(t *testing.T) {
	const limit = 32 << 20
	s := New()
	before := realMemory(s)
	for phase, size := range []int{0, 1000, 1100, 40, 1200, 9000, 1300, maxShared, 1400, 1500, 300 << 10, 1600} {
		name := func(i int) []byte { return fmt.Appendf(nil, "%d:%d", phase, i) }
		n := 0
		for ; s.Memory() < limit; n++ {
			set(s, name(n), size)
		}
		if held := realMemory(s) - before; held > limit*5/4 {
			t.Fatalf("filled with values of %d bytes, a store of %d MiB holds %d MiB", size, limit>>20, held>>20)
		}
		for i := range n {
			if i%max(slabBytes/(size+48), 100) != 0 {
				remove(s, name(i))
			}
		}
	}
	if loaded := reload(t, s); loaded.Memory() != s.Memory() {
		t.Errorf("the store counts %d bytes, and its snapshot %d", s.Memory(), loaded.Memory())
	}
}

// One store has views open, which keep it from moving the records that they see.
// The other compacts freely. Neither the views nor the contents may show any of it.
func TestCompactionIsInvisible(t *testing.T) {
	viewed, other := New(), New()
	rng := rand.New(rand.NewPCG(1, 1))
	var view *View
	var want []byte
	for phase := range 12 {
		for i := range 4000 {
			k, size, keep := key(4000*phase+i), 900+100*phase+rng.IntN(100), rng.IntN(8) == 0
			for _, s := range []*Store{viewed, other} {
				set(s, k, size)
				if phase > 0 && !keep {
					remove(s, key(4000*(phase-1)+i))
				}
				s.Advance(0)
			}
		}
		if phase%4 == 0 {
			view, want = viewed.View(), snapshot(other)
		} else if phase%4 == 2 && !bytes.Equal(drain(view), want) {
			t.Fatalf("phase %d: a view changed while it was open", phase)
		}
		if !bytes.Equal(snapshot(viewed), snapshot(other)) {
			t.Fatalf("phase %d: the stores differ", phase)
		}
	}
	for _, s := range []*Store{viewed, other} {
		if held := int64(s.sessions.arena.inUse) * slabBytes; held > s.Memory()*3/2 {
			t.Errorf("%d bytes of slabs hold %d bytes", held, s.Memory())
		}
	}
}

// A view keeps the slabs that it sees, but must not stop the compaction of later ones.
func TestAnOpenViewDoesNotStopCompaction(t *testing.T) {
	const perPhase = 4000
	s := everything(perPhase, 1000)
	defer s.View().Close()
	for phase := 1; phase <= 20; phase++ {
		for i := range perPhase {
			set(s, key(phase*perPhase+i), 1024+32*phase)
		}
		for i := range perPhase {
			if i%60 != 0 {
				remove(s, key(phase*perPhase+i))
			}
		}
	}
	if held := s.sessions.arena.inUse * slabBytes; held > 20<<20 {
		t.Errorf("%d MiB of slabs hold %d MiB", held>>20, s.Memory()>>20)
	}
}

func TestAMassExpiryNeedsNoMoreMemory(t *testing.T) {
	const n = 30_000
	s, rng := New(), rand.New(rand.NewPCG(1, 1))
	before := realMemory(s)
	do(s, Op{Kind: Subscribe, Key: []byte("billing")})
	for i := range n {
		create(s, i, 1000, time.Second+time.Duration(rng.IntN(1000))) // so that every slab empties late
	}
	full := s.Memory()
	for s.sessions.len() > 0 {
		s.Advance(2 * time.Second)
		if held := realMemory(s) - before; s.Memory() > full || held > full*5/4 {
			t.Fatalf("%d MiB of sessions have become %d MiB, and hold %d MiB", full>>20, s.Memory()>>20, held>>20)
		}
	}
}

// A store that is full of replies refuses writes, so nothing else would make the leader call Advance.
func TestAnIdleStoreAsksToForgetItsReplies(t *testing.T) {
	s := New()
	for i := range 10 * forgetsPerAdvance {
		do(s, Op{Kind: Delete, Key: key(0), Fence: 1, ID: key(i)})
	}
	s.Advance(2 * ReplyWindow)
	for at, ok := s.NextExpiry(); ok && at <= s.Now(); at, ok = s.NextExpiry() {
		s.Advance(s.Now())
	}
	if s.replies.len > forgetsPerAdvance {
		t.Errorf("%d replies are left", s.replies.len)
	}
}
