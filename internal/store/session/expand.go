package session

import (
	"encoding/binary"
	"slices"
	"sync"

	"example.com/muster/internal/store/compress"
	"example.com/muster/internal/store/growth"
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

// An expander is memory for expanding an entry.
type expander struct{ writes []byte }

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
		writes, isVoid = s.expand(x, o)
		s.hashedIDs = o.ids
	}
	growth.Note(len(writes) + postingsPerAdvance*postingBytes)
	enter()
	s.Apply(writes)
	s.hashedIDs = nil
	o.Free()
	return isVoid
}

// expand returns the outline with a value in place of each diff.
func (s *Store) expand(x *expander, o *Outlined) (_ []byte, isVoid bool) {
	writes, copied := x.writes[:0], int32(0)
	for diffs := range slices.Chunk(o.diffs, lookahead) {
		var room [lookahead]chain
		chains := room[:len(diffs)]
		for i := range diffs {
			chains[i] = s.sessions.chainOf(diffs[i].key)
		}
		followToRecords(chains)
		for i := range diffs {
			prefetchAhead(chains, i)
			d := &diffs[i]
			e := lookUp(&s.sessions, d.key)
			if !e.found || e.version != d.version {
				return nil, true
			}
			writes = append(append(writes, o.outline[copied:d.mark]...), o.outline[d.mark+1:d.value]...)
			patched, ok := compress.AppendPatched(binary.AppendUvarint(writes, uint64(d.size)), e.value, o.outline[d.steps:d.end])
			if !ok {
				return nil, true
			}
			writes, copied = patched, d.end
		}
	}
	x.writes = append(writes, o.outline[copied:]...)
	return x.writes, false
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
