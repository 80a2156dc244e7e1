package session

import (
	"fmt"
	"slices"
	"sync"

	"example.com/muster/internal/store/compress"
	"example.com/muster/internal/store/growth"
)

// A chunk of a snapshot may be compressedMark, which is no type of item, and then the chunk as package compress has it.

// A chunkCompressor compresses the chunks of one View.
type chunkCompressor struct {
	audience Audience
	encoder  compress.Encoder
	effort   effort
	chunk    []byte
	spans    []compress.Span
}

// Compress makes Next compress its chunks, if the store's level allows that. Thorough takes longer, and saves more.
func (v *View) Compress(audience Audience, thorough bool) {
	if v.level < CompressionLevel {
		return
	}
	v.compressor = &chunkCompressor{audience: audience}
	if thorough {
		v.compressor.encoder.Effort = compress.Thorough
	}
}

// Shrinkage returns the length of the chunks so far, as a share of what it would be without compression.
func (v *View) Shrinkage() float64 {
	v.mu.Lock()
	defer v.mu.Unlock()
	return float64(v.given+1) / float64(v.encoded+1)
}

// nextCompressed is Next for a view that has a compressor.
func (v *View) nextCompressed(buf []byte) []byte {
	c := v.compressor
	c.spans = c.spans[:0]
	if c.effort.rests() {
		return v.fill(buf)
	}
	c.chunk = v.fill(c.chunk[:0])
	if c.audience == nil {
		c.spans = append(c.spans, compress.Span{To: len(c.chunk)})
	}
	if len(c.chunk) <= compress.MaxText {
		buf = c.encoder.Append(append(buf, compressedMark), c.chunk, c.spans)
		c.encoder.PacksDigits = v.level >= PackedDigitsLevel // but not in the first chunk, from which an older build learns that it is too old
		if c.effort.paid(len(c.chunk), len(buf)) {
			return buf
		}
	}
	return append(buf[:0], c.chunk...)
}

// sawSession is told of each session's record, once that is at the end of a chunk.
func (c *chunkCompressor) sawSession(chunk, encoded []byte) {
	if c == nil || c.audience == nil {
		return
	}
	var r record
	r.parse(encoded)
	end := len(chunk)
	if r.typ != String {
		end--
	}
	c.spans = append(c.spans, compress.Span{From: end - len(r.value), To: end, Window: c.audience(r.key)})
}

var (
	chunkDecoders  = sync.Pool{New: func() any { return new(compress.Decoder) }}
	expandedChunks = sync.Pool{New: func() any { return new([]byte) }}
)

// ExpandChunk returns a chunk's items, which are valid until free is called, and for as long as the chunk is.
// Any goroutine may call it. A Loader takes chunks in either form.
func ExpandChunk(chunk []byte) (items []byte, free func(), _ error) {
	growth.Note(len(chunk))
	if !isCompressed(chunk) {
		return slices.Clip(chunk), func() {}, nil
	}
	decoder := chunkDecoders.Get().(*compress.Decoder)
	defer chunkDecoders.Put(decoder)
	items, err := decoder.Decode(chunk[1:], compress.MaxText)
	if err != nil {
		return nil, func() {}, fmt.Errorf("a chunk of the snapshot: %w", err)
	}
	growth.Note(len(items))
	kept := expandedChunks.Get().(*[]byte)
	*kept = append((*kept)[:0], items...)
	return *kept, func() { expandedChunks.Put(kept) }, nil
}
