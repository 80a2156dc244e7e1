package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"sync"
	"testing"
)

// starters run a task at each end of the time that is allowed for it, and beside the caller.
var starters = map[string]func(func()) func(){
	"at once":      func(task func()) func() { task(); return func() {} },
	"when awaited": sync.OnceFunc,
	"beside": func(task func()) func() {
		var running sync.WaitGroup
		running.Go(task)
		return running.Wait
	},
}

func loadWith(start func(func()) func(), chunks [][]byte) (*Store, error) {
	l := NewOverlappingLoader(start)
	for _, chunk := range chunks {
		_ = l.Add(chunk) // Done reports it
	}
	return l.Done()
}

// makeKeysCollide leaves the index a few thousand hashes.
func makeKeysCollide(t *testing.T) {
	real := keyHash
	t.Cleanup(func() { keyHash = real })
	keyHash = func(key []byte) uint64 { return real(key) & 0xfff0_0000 }
}

func TestALoadGivesTheTablesThatTheWritesMade(t *testing.T) {
	makeKeysCollide(t)
	const keys = 3*recordsPerRun + 7
	s := everything(keys, 20)
	for i := range keys {
		alias := fmt.Append(nil, "teid:", i)
		token := do(s, Op{Kind: Reserve, Key: alias, Value: key(keys + i)}).Version
		labels := Labels{}.Append(Label{Kind: Tag, Name: []byte("cell"), Value: key(i % 7)}).Append(Label{Kind: Alias, Name: alias, Token: token})
		if res := do(s, Op{Kind: Create, Key: key(keys + i), Owner: []byte("smf-1"), Labels: labels}); res.Status != OK {
			t.Fatal(res.Status)
		}
	}
	churn(s, rand.New(rand.NewPCG(1, 1)), 2*keys, keys)

	summaries := func(t *table) (all []any) {
		for p, more := t.used.next(0); more; p, more = t.used.next(p + 1) {
			found, ok := t.find(keyOf(t.at(p)))
			all = append(all, found, ok, t.hashSlot(p), t.shares.of(t.hashSlot(p)))
		}
		return append(all, t.tally.counts, t.tags.postings)
	}
	for name, start := range starters {
		loaded, err := loadWith(start, chunks(s.View()))
		if err != nil || !bytes.Equal(snapshot(loaded), snapshot(s)) || loaded.Memory() != s.Memory() {
			t.Fatalf("with tasks run %s, the store differs: %v", name, err)
		}
		if !reflect.DeepEqual(summaries(&loaded.sessions), summaries(&s.sessions)) ||
			!reflect.DeepEqual(summaries(&loaded.reservations), summaries(&s.reservations)) {
			t.Errorf("with tasks run %s, an index or a summary differs", name)
		}
	}
}

func TestAKeyThatComesTwiceIsRefusedWhateverItCollidesWith(t *testing.T) {
	makeKeysCollide(t)
	const keys = 2 * recordsPerRun
	for repeated := 2; repeated < keys; repeated += 300 {
		s := everything(keys, 20)
		p, _ := s.sessions.find(key(repeated))
		s.sessions.place(keys, bytes.Clone(s.sessions.at(p)))
		for name, start := range starters {
			if _, err := loadWith(start, chunks(s.View())); err == nil || !strings.Contains(err.Error(), "comes twice") {
				t.Fatalf("key %d, with tasks run %s: %v", repeated, name, err)
			}
		}
	}
}
