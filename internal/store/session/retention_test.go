package session

import (
	"bytes"
	"fmt"
	"runtime"
	"slices"
	"testing"
)

func heapInUse() int64 {
	runtime.GC()
	runtime.GC()
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// An entry that has been applied must not stay in memory. Each of these is a DEL with one key fewer than the last.
func TestAppliedEntriesAreNotKeptAlive(t *testing.T) {
	s, key := New(), bytes.Repeat([]byte("k"), MaxKey)
	before := heapInUse()
	for keys := 1023; keys > 823; keys-- {
		var b Batch
		b.Add(&Op{Kind: Remove, Keys: slices.Repeat([][]byte{key}, keys)})
		s.Apply(bytes.Clone(b.Writes()))
	}
	if kept := (heapInUse() - before) >> 20; kept > 32 {
		t.Errorf("a store of %d bytes keeps %d MiB of old entries alive", s.Memory(), kept)
	}
	runtime.KeepAlive(s)
}

// A session that has been listed and then deleted must not stay in memory. The store never holds more than one large value.
func TestListedSessionsAreNotKeptAlive(t *testing.T) {
	s, large := New(), []byte("large")
	run := func(op Op) {
		var b Batch
		b.Add(&op)
		s.Run(&b, func(*Result) {})
	}
	small := func(i int) []byte { return fmt.Append(nil, i) }
	for i := range 1000 {
		run(Op{Kind: Set, Key: small(i)})
	}
	before := heapInUse()
	for i := 999; i >= 800; i-- {
		run(Op{Kind: Set, Key: large, Value: make([]byte, MaxValue)})
		run(Op{Kind: Scan, Limit: MaxPage})
		run(Op{Kind: Remove, Keys: [][]byte{large, small(i)}})
	}
	if kept := (heapInUse() - before) >> 20; kept > 32 {
		t.Errorf("a store of %d KiB keeps %d MiB of deleted values alive", s.Memory()>>10, kept)
	}
	runtime.KeepAlive(s)
}
