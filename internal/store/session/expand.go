package session

import (
	"sync"

	"example.com/muster/internal/store/compress"
)

// An entry's writes may be compressed. Expanding them gives back the very same bytes, so no other rule of the store changes.
//
//	writes   | compressedMark | the outline, as package compress has it, after its length | padding |
//	outline  the ops, some of which follow a diffMark
//
// The Value of a marked op is a version, XOR its Fence, and then a diff from the value that its session has just before
// the entry. If any such session is absent then, or has another version, the entry is void: none of its writes is performed.
// Every replica finds the same, since it has applied the same entries. So it does no harm if a leader foresees that state wrongly.
//
// Padding keeps the writes within maxExpansion times the entry's length. So the bounds on the
// bytes of messages and logs also bound the time that it takes to apply them.
const (
	// These are no kinds of op.
	compressedMark, diffMark = 127, 126
	maxExpansion             = 16
)

// CompressionLevel is the feature level from which entries and snapshots may be compressed.
const CompressionLevel = SeventhLevel

// PackedDigitsLevel is that from which their digits may be packed.
const PackedDigitsLevel = EighthLevel

func (d *decoder) cutDiffMark() bool {
	if d.Rest()[0] != diffMark {
		return false
	}
	d.Byte()
	return true
}

// An expander is memory for expanding an entry.
type expander struct{ writes, value []byte }

var expanders = sync.Pool{New: func() any { return new(expander) }}

// ApplyEntry calls enter, and then performs an entry's writes, unless it is void. They must have passed [CheckEntry].
func (s *Store) ApplyEntry(writes []byte, enter func()) (isVoid bool) {
	return s.ApplyDecoded(writes, nil, enter)
}

// ApplyDecoded is ApplyEntry for a caller that may have kept what [DecodeEntry] returned for this entry. It frees that.
func (s *Store) ApplyDecoded(writes []byte, o *Outlined, enter func()) (isVoid bool) {
	if isCompressed(writes) {
		if o == nil {
			o = mustOutline(writes)
		}
		x := expanders.Get().(*expander)
		defer expanders.Put(x)
		writes, isVoid = s.expand(x, o.outline)
		o.Free()
	}
	enter()
	s.Apply(writes)
	return isVoid
}

func (s *Store) expand(x *expander, outline []byte) (_ []byte, isVoid bool) {
	x.writes = x.writes[:0]
	for d := newDecoder(outline); d.More() && !isVoid; {
		var isDiffed [lookahead]bool
		ops := s.decoded[:0]
		for len(ops) < lookahead && d.More() {
			isDiffed[len(ops)] = d.cutDiffMark()
			ops = d.appendDecoded(ops)
		}
		chains := s.prefetchSessions(ops)
		for i := range ops {
			prefetchAhead(chains, i)
			if !isDiffed[i] {
				x.writes = append(x.writes, ops[i].encoded...)
			} else if !s.undiff(x, &ops[i].op) {
				isVoid = true
			}
			ops[i].reset()
		}
		clear(chains)
	}
	if isVoid {
		return nil, true
	}
	return x.writes, false
}

// prefetchSessions is the part of prefetch that diffs need.
func (s *Store) prefetchSessions(ops []decodedOp) []chain {
	chains := s.chains[:len(ops)]
	for i := range ops {
		chains[i] = s.sessions.chainOf(ops[i].op.Key)
	}
	follow(chains)
	for i := range chains[:min(recordsAhead, len(ops))] {
		chains[i].prefetchRecord()
	}
	return chains
}

func prefetchAhead(chains []chain, i int) {
	if i+recordsAhead < len(chains) {
		chains[i+recordsAhead].prefetchRecord()
	}
}

func (s *Store) undiff(x *expander, op *Op) (ok bool) {
	d, e := newDecoder(op.Value), lookUp(&s.sessions, op.Key)
	if !e.found || e.version != d.Number()^op.Fence {
		return false
	}
	x.value, ok = compress.AppendPatched(x.value[:0], e.value, d.Rest())
	op.Value = x.value
	x.writes = appendOp(x.writes, op)
	return ok
}

// HasBases reports whether the entry that is to be applied next, and for which Compress returned these, is not void.
// No value but a pool's, which is never a base, changes without its version. So its leader can then perform the writes that it has, and expand nothing.
func (s *Store) HasBases(bases Bases) bool {
	for d := newDecoder(bases); d.More(); {
		var chains [lookahead]chain
		n, ahead := 0, d
		for ; n < lookahead && ahead.More(); n++ {
			chains[n] = s.sessions.chainOf(ahead.Bytes())
			ahead.Number()
		}
		follow(chains[:n])
		for range n {
			if !s.hasVersion(d.Bytes(), d.Number()) {
				return false
			}
		}
	}
	return true
}

// hasVersion reads only the start of the session's record.
func (s *Store) hasVersion(key []byte, version uint64) bool {
	p, found := s.sessions.find(key)
	if !found {
		return false
	}
	d := newDecoder(s.sessions.at(p))
	d.Bytes() // the key
	return d.Uint64() == version
}
