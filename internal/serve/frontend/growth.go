package frontend

import (
	"bytes"
	"hash/maphash"
	"sync/atomic"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A porter weighs every record as the store's largest, while that is at most modestRecord. But a weight of
// over roughWeight may come to decide whether a command is run at all, so that is worked out by the store.
const modestRecord, roughWeight = 6 << 10, 256 << 10

// roughBytes returns the size to assume of any record, unless the store must be asked.
func (s *Service) roughBytes() (bytes int, ok bool) {
	if v := s.glance(); v != nil && v.recordBound <= modestRecord {
		return v.recordBound, true
	}
	return 0, s.cfg.Backend.Sessions().RecordBound() == 0
}

// recordBytes returns how large a key's record may be once the voter has applied
// all that it has been given. That is when the command being read will run.
func (s *Service) recordBytes(key []byte) int {
	growth := s.growth.of(key)
	bytes, ok := s.roughBytes()
	if !ok {
		bytes = s.cfg.Backend.Sessions().RecordBytes(key)
	}
	return min(bytes+growth, session.MaxRecord)
}

// weigh returns a call's weight. A read by alias may find an heir, whose key the call does not name.
func (s *Service) weigh(call *resp.Call, recordBytes func(key []byte) int) int {
	weight := call.Weight(recordBytes)
	if op := &call.Op; op.Kind == session.Get && len(op.Labels) > 0 {
		if heir, ok := s.roughBytes(); ok {
			return weight + heir
		}
		if found := s.cfg.Backend.Sessions().Peek(op); found.Status == session.OK && !bytes.Equal(found.Key, op.Key) {
			weight += recordBytes(found.Key)
		}
	}
	return weight
}

// isTooRough reports whether a weight must be worked out again during a visit.
func (s *Service) isTooRough(weight int) bool {
	v := s.glance()
	return weight > roughWeight && v != nil && v.recordBound > 0
}

// weighAlone is weigh for a call that is in no transaction. It may hold a search to a small page.
func (s *Service) weighAlone(call *resp.Call) int {
	if kind := call.Op.Kind; kind == session.Find || kind == session.FindInHashSlot {
		if weight := s.cfg.Backend.Sessions().Lighten(&call.Op); weight > 0 {
			return weight + min(int(s.growth.total.Load()), session.MaxRecord)
		}
	}
	weight := s.weigh(call, s.recordBytes)
	if s.isTooRough(weight) {
		s.visit()
		return s.weigh(call, s.recordBytes)
	}
	return weight
}

// growth has how much the writes in flight may add to each record, and to all together. Every thread uses it.
type growth struct {
	// byKey is a count-min sketch: a key's growth is added to one counter of each row, so the lesser is never too low.
	byKey [2][growthCounters]atomic.Int64
	total atomic.Int64
	// overdraft is the sum of their [session.Op.OverdraftBytes].
	overdraft atomic.Int64
}

const growthCounters = 1 << 10

type keyGrowth struct {
	hash  uint64
	bytes int
}

var growthSeed = maphash.MakeSeed()

func (g *growth) counters(hash uint64) (a, b *atomic.Int64) {
	return &g.byKey[0][hash%growthCounters], &g.byKey[1][hash>>32%growthCounters]
}

func (g *growth) of(key []byte) int {
	if g.total.Load() == 0 {
		return 0
	}
	a, b := g.counters(maphash.Bytes(growthSeed, key))
	return int(min(a.Load(), b.Load()))
}

// add appends to undo what remove will need.
func (g *growth) add(undo []keyGrowth, key []byte, bytes int) []keyGrowth {
	hash := maphash.Bytes(growthSeed, key)
	g.change(hash, bytes)
	return append(undo, keyGrowth{hash, bytes})
}

func (g *growth) remove(undo []keyGrowth) {
	for _, k := range undo {
		g.change(k.hash, -k.bytes)
	}
}

func (g *growth) change(hash uint64, bytes int) {
	a, b := g.counters(hash)
	a.Add(int64(bytes))
	b.Add(int64(bytes))
	g.total.Add(int64(bytes))
}

func (g *growth) addOverdraft(bytes int) {
	if bytes != 0 {
		g.overdraft.Add(int64(bytes))
	}
}
