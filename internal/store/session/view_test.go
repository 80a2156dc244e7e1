package session

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/zeebo/xxh3"
)

func chunks(v *View) (all [][]byte) {
	defer v.Close()
	for chunk := v.Next(nil); chunk != nil; chunk = v.Next(nil) {
		all = append(all, chunk)
	}
	return all
}

func drain(v *View) []byte { return slices.Concat(chunks(v)...) }

func snapshot(s *Store) []byte { return drain(s.View()) }

func load(chunks ...[]byte) (*Store, error) {
	l := NewLoader()
	for _, chunk := range chunks {
		if err := l.Add(chunk); err != nil {
			return nil, err
		}
	}
	return l.Done()
}

func reload(t interface{ Fatal(...any) }, s *Store) *Store {
	loaded, err := load(chunks(s.View())...)
	if err != nil {
		t.Fatal(err)
	}
	return loaded
}

// everything returns a store with items of every type.
func everything(sessions, size int) *Store {
	s := New()
	do(s, Op{Kind: Subscribe, Key: []byte("billing")})
	do(s, Op{Kind: Reserve, Key: []byte("ip:10.0.0.1"), Value: key(1)})
	do(s, Op{Kind: Revoke, Key: key(1), Labels: Labels{}.Append(Label{Kind: Alias, Name: []byte("teid:1"), Slot: 5, Token: 9})})
	do(s, Op{Kind: Delete, Key: key(0), ID: []byte("id")})
	for i := range sessions {
		create(s, i, size, time.Duration(i)*time.Second)
	}
	s.Advance(time.Second)
	return s
}

// churn rewrites, resizes, deletes and creates sessions.
func churn(s *Store, rng *rand.Rand, keys, ops int) {
	for range ops {
		k := key(rng.IntN(keys))
		op := Op{Kind: Create, Key: k, Owner: []byte("smf-2"), Value: slices.Repeat([]byte{byte(rng.Int())}, 1<<rng.IntN(12)), ID: key(rng.Int())}
		if found := do(s, Op{Kind: Get, Key: k}); found.Status == OK {
			op.Kind, op.Fence = []Kind{Update, Update, Touch, Delete}[rng.IntN(4)], found.Fence
		}
		do(s, op)
		s.Advance(s.Now() + 100*time.Millisecond)
	}
}

func TestViewsAreReadWhileTheStoreChanges(t *testing.T) {
	const keys = 2000
	s, rng := everything(keys, 500), rand.New(rand.NewPCG(1, 1))
	var readers sync.WaitGroup
	for i := range 20 {
		want, view := snapshot(s), s.View()
		churn(s, rng, keys, 100)
		readers.Go(func() {
			if !slices.Equal(drain(view), want) {
				t.Errorf("view %d changed", i)
			}
		})
		churn(s, rng, keys, 400)
	}
	readers.Wait()
}

func TestLoadedStoreKeepsInStep(t *testing.T) {
	const keys = 2000
	original := everything(keys, 500)
	churn(original, rand.New(rand.NewPCG(1, 1)), keys, 5000)
	loaded := reload(t, original)
	for _, s := range []*Store{original, loaded} {
		churn(s, rand.New(rand.NewPCG(2, 2)), keys, 5000)
	}
	if !slices.Equal(snapshot(original), snapshot(loaded)) {
		t.Error("the stores differ after the same writes")
	}
}

func TestLoaderRefusesAPartOfASnapshot(t *testing.T) {
	all := chunks(everything(1000, 1000).View())
	if len(all) < 3 {
		t.Fatalf("only %d chunks", len(all))
	}
	for i := range all {
		if _, err := load(slices.Delete(slices.Clone(all), i, i+1)...); err == nil {
			t.Errorf("loaded without chunk %d", i)
		}
		if _, err := load(slices.Insert(slices.Clone(all), i, all[i])...); err == nil {
			t.Errorf("loaded with chunk %d twice", i)
		}
	}
}

func TestClosedViewDoesNotPassForComplete(t *testing.T) {
	view := everything(3, 3).View()
	view.Close()
	defer func() {
		if recover() == nil {
			t.Error("Next returned")
		}
	}()
	view.Next(nil)
}

// Whatever loads must also be usable, and survive another round.
func TestChunksInBatchesEndWithNilOnlyIfTheyAreComplete(t *testing.T) {
	s := everything(200, 100)
	for _, closes := range []bool{false, true} {
		v := s.View()
		first := v.NextChunks(1<<10, 2<<10)
		if closes {
			v.Close()
		}
		all := slices.Concat(first, v.NextChunks(1<<10, 1<<30))
		_, err := load(all...)
		if ended := all[len(all)-1] == nil; len(first) != 2 || ended == closes || ended != (err == nil) {
			t.Errorf("closed: %v. There are %d chunks and then %d more, which load with the error %v", closes, len(first), len(all)-len(first), err)
		}
	}
}

func FuzzLoader(f *testing.F) {
	f.Add(snapshot(New()))
	f.Add(snapshot(everything(5, 3)))
	f.Fuzz(func(t *testing.T, data []byte) {
		s, err := load(data)
		if err != nil {
			return
		}
		if again := reload(t, s); !slices.Equal(snapshot(s), snapshot(again)) {
			t.Fatal("the store changed on its way through a snapshot")
		}
		do(s, Op{Kind: Scan, Limit: MaxPage})
		do(s, Op{Kind: Expired, Key: []byte("billing"), Limit: MaxPage})
		churn(s, rand.New(rand.NewPCG(1, 1)), 5, 20)
	})
}

// The reply segments of the first view that had each are kept, as storage would.
func TestReplySegmentsOfEarlierViewsCompleteALaterOne(t *testing.T) {
	for _, size := range []uint64{1, 100, replyChunk, 700} {
		s, rng, kept := New(), rand.New(rand.NewPCG(size, 1)), map[uint64][][]byte{}
		for range 30 {
			churn(s, rng, 50, rng.IntN(400)) // in all, five times as long as a reply is remembered
			view := s.View()
			first, replySegments := view.SplitReplies(size)
			var all [][]byte
			for i, next := range replySegments {
				number := first + uint64(i)
				if kept[number] == nil {
					kept[number] = [][]byte{next(nil)}
				}
				all = append(all, kept[number]...)
			}
			all = append(all, chunks(view)...)
			if loaded, err := load(all...); err != nil || !slices.Equal(snapshot(loaded), snapshot(s)) {
				t.Fatalf("with reply segments of %d, the store changed on its way through a snapshot (%v)", size, err)
			}
			if len(replySegments) > 0 {
				if _, err := load(slices.Delete(all, 0, 1)...); err == nil {
					t.Fatalf("loaded without the first reply segment of %d", size)
				}
			}
		}
	}
}

// Reply segments of the size that voters use have many chunks, and need not begin where a block of replies does.
func TestALargeReplySegmentComesInChunks(t *testing.T) {
	const size = 3*chunkBytes/replyBytes + 1
	s := New()
	s.replies.first = 1000
	for n := range uint64(2*size + 500) {
		s.replies.add(reply{id: xxh3.Hash128Seed(nil, n), version: n, until: 1})
	}
	view := s.View()
	_, replySegments := view.SplitReplies(size)
	var all [][]byte
	for _, next := range replySegments {
		for chunk := next(nil); chunk != nil; chunk = next(nil) {
			all = append(all, chunk)
		}
	}
	if len(replySegments) != 2 || len(all) < 6 {
		t.Fatalf("%d reply segments have %d chunks", len(replySegments), len(all))
	}
	all = append(all, chunks(view)...)
	loaded, err := load(all...)
	if err != nil || !slices.Equal(snapshot(loaded), snapshot(s)) {
		t.Fatalf("the store changed on its way through a snapshot (%v)", err)
	}
	for n := range uint64(s.replies.len) {
		if r := loaded.replies.find(xxh3.Hash128Seed(nil, n), 0); r == nil || r.version != n {
			t.Fatalf("reply %d is found as %+v", n, r)
		}
		loaded.replies.forget(time.Second, 1)
	}
	if slots := allSlots(&loaded.replies); len(slots) != 0 {
		t.Errorf("%d slots outlive the replies", len(slots))
	}
	for i := range all {
		if _, err := load(slices.Delete(slices.Clone(all), i, i+1)...); err == nil {
			t.Errorf("loaded without chunk %d", i)
		}
	}
}
