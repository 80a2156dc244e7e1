package client

import (
	"bytes"
	"sync"

	"github.com/zeebo/xxh3"
)

// guesses remembers which keys aliases have lately led to, or a leader has said that they will. Each alias has one place,
// and displaces whatever is there. A guess is always checked, so a place has only part of its alias's hash.
// Nothing that is remembered has a pointer, since the collector would otherwise spend most of its time here.
type guesses [64]guessShard

const (
	placesInShard = 1 << 10
	// The keys of a shard follow each other in a ring of so many bytes.
	keyBytesInShard = 1 << 15
)

type guessShard struct {
	mu      sync.Mutex
	places  *[placesInShard]guess
	keys    []byte
	written uint32 // bytes, to the ring and its skipped ends
	// waiting are the look-ups that want a guess. One displaces another of the same alias.
	waiting map[uint64]*aliasRead
}

type guess struct {
	hash, start uint32 // start is a reading of written
	length      uint16
}

func (g *guesses) shardOf(hash uint64) *guessShard { return &g[hash%uint64(len(g))] }

func (s *guessShard) place(hash uint64) *guess { return &s.places[hash>>8%placesInShard] }

func (g *guesses) remember(alias, key string) {
	hash := xxh3.HashString(alias)
	s := g.shardOf(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	keep(s, hash, key)
}

func keep[K string | []byte](s *guessShard, hash uint64, key K) {
	if len(key) > keyBytesInShard {
		return
	}
	if s.places == nil {
		s.places = new([placesInShard]guess)
	}
	at := int(s.written % keyBytesInShard)
	if at+len(key) > keyBytesInShard {
		s.written, at = s.written+uint32(keyBytesInShard-at), 0
	}
	s.keys = append(s.keys, make([]byte, max(at+len(key)-len(s.keys), 0))...)
	copy(s.keys[at:], key)
	*s.place(hash) = guess{uint32(hash >> 32), s.written, uint16(len(key))}
	s.written += uint32(len(key))
}

// await returns a guess for a look-up, or else has it try one that may come before stopAwaiting.
func (g *guesses) await(l *aliasRead) (key string, known bool) {
	hash := xxh3.HashString(l.alias)
	s := g.shardOf(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.places != nil {
		if p := s.place(hash); p.hash == uint32(hash>>32) && p.length > 0 && s.written-p.start <= keyBytesInShard {
			return string(s.keys[p.start%keyBytesInShard:][:p.length]), true
		}
	}
	if s.waiting == nil {
		s.waiting = map[uint64]*aliasRead{}
	}
	s.waiting[hash] = l
	return "", false
}

func (g *guesses) stopAwaiting(l *aliasRead) {
	hash := xxh3.HashString(l.alias)
	s := g.shardOf(hash)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waiting[hash] == l {
		delete(s.waiting, hash)
	}
}

// guessPrefix begins a leader's guess at its answer to an ALIAS.GET. It comes between two replies, and is none itself.
var guessPrefix = []byte("*3\r\n+GUESS\r\n")

// take reports whether what has arrived is such a guess. If so it remembers it, and has it tried.
func (g *guesses) take(arrived []byte, t *turn) bool {
	rest, isGuess := bytes.CutPrefix(arrived, guessPrefix)
	if !isGuess {
		return false
	}
	var err error
	f := fields{rest, &err}
	hash, key := xxh3.Hash(f.bytes()), f.bytes()
	if err != nil {
		return true
	}
	s := g.shardOf(hash)
	s.mu.Lock()
	keep(s, hash, key)
	l := s.waiting[hash]
	s.mu.Unlock()
	switch {
	case l == nil:
	case l.client.options.Hook != nil:
		go l.try(string(key), nil)
	default:
		l.try(string(key), t)
	}
	return true
}
