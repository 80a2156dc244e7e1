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

// An outlook says which of the writes in flight a weight allows for.
type outlook bool

const (
	afterAll  outlook = true // and perhaps for others' too, since growth is only a sketch
	afterNone outlook = false
)

// recordBytes returns how large a key's record may be once the voter has applied
// all that it has been given. That is when the command being read will run.
func (s *Service) recordBytes(key []byte) int {
	growth := s.growth.of(key, false)
	return min(s.storedBytes(key)+growth, session.MaxRecord)
}

// storedBytes returns how large it may be now.
func (s *Service) storedBytes(key []byte) int {
	if bytes, ok := s.roughBytes(); ok {
		return bytes
	}
	return s.cfg.Backend.Sessions().RecordBytes(key)
}

// weigh returns a call's weight. A read by alias may find an heir, whose key the call does not name.
func (s *Service) weigh(call *resp.Call, recordBytes func(key []byte) int, o outlook) int {
	weight := call.Weight(recordBytes)
	if op := &call.Op; op.Kind == session.Get && len(op.Labels) > 0 {
		for alias := range op.Labels.All() {
			if o == afterAll {
				weight += min(s.growth.of(alias.Name, true), session.MaxRecord)
			}
		}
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
	weight := s.weigh(call, s.recordBytes, afterAll)
	if s.isTooRough(weight) {
		s.visit()
		return s.weigh(call, s.recordBytes, afterAll)
	}
	return weight
}

// awaitGrowth postpones a transaction that is too heavy only by the writes in flight, which may be to other keys.
// It is weighed again when any has been answered, so only what the store holds can have it refused.
func (c *Conn) awaitGrowth() outcome {
	c.wait.forGrowth = c.service.growth.total.Load()
	return postponed
}

func (c *Conn) awaitsGrowth() bool {
	return c.wait.forGrowth != 0 && c.wait.forGrowth == c.service.growth.total.Load()
}

// growth has how much the writes in flight may add to each record, and to all together. Every thread uses it.
type growth struct {
	// An alias that is being passed on counts as the largest record, so aliases are kept from the keys' counters.
	byKey, byAlias sketch
	total          atomic.Int64
	// overdraft is the sum of their [session.Op.OverdraftBytes].
	overdraft atomic.Int64
}

// A sketch is a count-min sketch: a name's growth is added to one counter of each row, so the lesser is never too low.
type sketch [2][growthCounters]atomic.Int64

const growthCounters = 1 << 10

type keyGrowth struct {
	hash    uint64
	bytes   int32
	isAlias bool
}

var growthSeed = maphash.MakeSeed()

func (g *growth) counters(hash uint64, isAlias bool) (a, b *atomic.Int64) {
	rows := &g.byKey
	if isAlias {
		rows = &g.byAlias
	}
	return &rows[0][hash%growthCounters], &rows[1][hash>>32%growthCounters]
}

func (g *growth) of(name []byte, isAlias bool) int {
	if g.total.Load() == 0 {
		return 0
	}
	a, b := g.counters(maphash.Bytes(growthSeed, name), isAlias)
	return int(min(a.Load(), b.Load()))
}

// add appends to undo what remove will need.
func (g *growth) add(undo []keyGrowth, name []byte, bytes int, isAlias bool) []keyGrowth {
	k := keyGrowth{maphash.Bytes(growthSeed, name), int32(bytes), isAlias}
	g.change(k, +1)
	return append(undo, k)
}

func (g *growth) remove(undo []keyGrowth) {
	for _, k := range undo {
		g.change(k, -1)
	}
}

func (g *growth) change(k keyGrowth, sign int64) {
	a, b := g.counters(k.hash, k.isAlias)
	a.Add(sign * int64(k.bytes))
	b.Add(sign * int64(k.bytes))
	g.total.Add(sign * int64(k.bytes))
}

func (g *growth) addOverdraft(bytes int) {
	if bytes != 0 {
		g.overdraft.Add(int64(bytes))
	}
}
