package frontend

import (
	"bytes"
	"hash/maphash"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// recordBytes returns how large a key's record may be once the voter has applied
// all that it has been given. That is when the command being read will run.
func (s *Service) recordBytes(key []byte) int {
	return min(s.cfg.Backend.Sessions().RecordBytes(key)+s.growth.of(key), session.MaxRecord)
}

// weigh returns a call's weight. A read by alias may find an heir, whose key the call does not name.
func (s *Service) weigh(call *resp.Call, recordBytes func(key []byte) int) int {
	weight := call.Weight(recordBytes)
	if op := &call.Op; op.Kind == session.Get && len(op.Labels) > 0 {
		if found := s.cfg.Backend.Sessions().Peek(op); found.Status == session.OK && !bytes.Equal(found.Key, op.Key) {
			weight += recordBytes(found.Key)
		}
	}
	return weight
}

// weighAlone is weigh for a call that is in no transaction. It may hold a search to a small page.
func (s *Service) weighAlone(call *resp.Call) int {
	if weight := s.cfg.Backend.Sessions().Lighten(&call.Op); weight > 0 {
		return weight + min(s.growth.total, session.MaxRecord)
	}
	return s.weigh(call, s.recordBytes)
}

// growth has how much the writes in flight may add to each record, by the hash of its key, and to all together.
type growth struct {
	byKey map[uint64]int
	total int
	// overdraft is the sum of their [session.Op.OverdraftBytes].
	overdraft int
}

type keyGrowth struct {
	hash  uint64
	bytes int
}

var growthSeed = maphash.MakeSeed()

func (g *growth) of(key []byte) int {
	if g.total == 0 {
		return 0
	}
	return g.byKey[maphash.Bytes(growthSeed, key)]
}

// add appends to undo what remove will need.
func (g *growth) add(undo []keyGrowth, key []byte, bytes int) []keyGrowth {
	hash := maphash.Bytes(growthSeed, key)
	g.byKey[hash] += bytes
	g.total += bytes
	return append(undo, keyGrowth{hash, bytes})
}

func (g *growth) remove(undo []keyGrowth) {
	for _, k := range undo {
		g.byKey[k.hash] -= k.bytes
		g.total -= k.bytes
		if g.byKey[k.hash] == 0 {
			delete(g.byKey, k.hash)
		}
	}
}
