package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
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

// Whatever an entry does, each read that its footprint lets through has the answer that it had before.
func TestNoReadOutsideAFootprintChangesItsAnswer(t *testing.T) {
	keys := []string{"a", "b", "{a}1", "{a}2", "{a}3"}
	rapid.Check(t, func(t *rapid.T) {
		m, s := &model{sessions: map[string]modelSession{}, replies: map[[2]string]modelReply{}}, New()
		reads := []Op{{Kind: Count}, {Kind: Scan, Limit: MaxPage}, {Kind: ScanReservations, Limit: MaxPage}, {Kind: Resolve, Key: address}}
		for _, key := range keys {
			reads = append(reads, Op{Kind: Get, Key: []byte(key)}, Op{Kind: Get, Key: []byte(key), Labels: withToken(0)})
		}
		answer := func(op Op) string {
			res := do(s, op)
			res.TTL = min(res.TTL, 0) // what is left of it follows log time
			for i := range res.Page {
				res.Page[i].TTL = min(res.Page[i].TTL, 0)
			}
			return fmt.Sprint(res)
		}
		for range 30 {
			held := do(s, Op{Kind: Resolve, Key: address})
			one, other, token := rapid.SampledFrom(keys[2:]).Draw(t, "one"), rapid.SampledFrom(keys[2:]).Draw(t, "other"), held.Version
			drawn := m.draw(t)
			write := rapid.SampledFrom([]*Op{
				&drawn, &drawn, &drawn, {Kind: Count}, {Kind: Reserve, Key: address, Value: []byte(one)}, {Kind: Release, Key: address, IfVersion: token},
				edited(s, one, withToken(token)), together(edited(s, one, removing), edited(s, other, inheriting)),
				{Kind: Remove, Keys: [][]byte{[]byte(one)}},
			}).Draw(t, "write")
			m.advance(rapid.SampledFrom([]time.Duration{0, 0, 0, time.Second, 20 * time.Second}).Draw(t, "by"))
			if write == &drawn {
				m.do(drawn)
			}
			var entry Batch
			entry.Add(write)
			f, before := s.FootprintOf(m.now, entry.Writes()), map[int]string{}
			asked := append(slices.Clip(reads), m.drawOf(t, Inspect))
			for i := range asked {
				var b Batch
				if b.Add(&asked[i]); !f.ShowsIn(&b) {
					before[i] = answer(asked[i])
				}
			}
			s.Advance(m.now)
			s.Apply(entry.Writes())
			for i, want := range before {
				if got := answer(asked[i]); got != want {
					t.Fatalf("after %+v, %+v answers\n%s, and before it\n%s", write, asked[i], got, want)
				}
			}
		}
	})
}
