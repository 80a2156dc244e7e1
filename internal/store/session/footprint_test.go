package session

import (
	"testing"
	"time"
)

func TestAFootprintCoversEveryReadThatCouldShowAnEntry(t *testing.T) {
	batchOf := func(op Op) *Batch {
		b := &Batch{}
		b.Add(&op)
		return b
	}
	a, b, c := []byte("a"), []byte("b"), []byte("c")
	for name, entry := range map[string]struct {
		logTime time.Duration
		write   *Op
		touches string
	}{
		"only log time":    {},
		"an expiry":        {logTime: time.Minute, touches: "c"},
		"one key":          {write: &Op{Kind: Set, Key: a}, touches: "a"},
		"several keys":     {write: &Op{Kind: Remove, Keys: [][]byte{a, b}}, touches: "ab"},
		"keys, not values": {write: &Op{Kind: SetMany, Keys: [][]byte{a, c, b, c}}, touches: "ab"},
		"a step of a move": {write: &Op{Kind: Freeze}, touches: "abc"},
	} {
		s, writes := New(), []byte(nil)
		s.Apply(batchOf(Op{Kind: Set, Key: c, TTL: time.Second}).Writes())
		if entry.write != nil {
			writes = batchOf(*entry.write).Writes()
		}
		f, touches := Footprint{}.With(s.FootprintOf(entry.logTime, writes)), ""
		for _, key := range [][]byte{a, b, c} {
			if f.ShowsIn(batchOf(Op{Kind: Get, Key: key})) {
				touches += string(key)
			}
		}
		if scan := f.ShowsIn(batchOf(Op{Kind: Scan})); touches != entry.touches || scan != (touches != "") {
			t.Errorf("%s: it shows in reads of %q, want %q; in a scan: %v", name, touches, entry.touches, scan)
		}
	}
}

func TestAFootprintCoversALookUpThatMayFindAnHeir(t *testing.T) {
	var write, plain, byAlias Batch
	write.Add(&Op{Kind: Delete, Key: []byte("{a}heir")})
	plain.Add(&Op{Kind: Get, Key: []byte("a")})
	byAlias.Add(&Op{Kind: Get, Key: []byte("a"), Labels: Labels(nil).Append(Label{Kind: Alias, Name: []byte("ip")})})
	if f := New().FootprintOf(0, write.Writes()); f.ShowsIn(&plain) || !f.ShowsIn(&byAlias) {
		t.Errorf("it shows in a plain read: %v; in one by alias: %v", f.ShowsIn(&plain), f.ShowsIn(&byAlias))
	}
}
