package loop

import (
	"slices"
	"sync"
)

// A connection's output is usually one buffer. But growing a buffer of many
// megabytes copies it into fresh pages, which has held up the loop for over 100 ms.
// So a handler that may have that much to say calls Reserve, and its output
// becomes a queue of chunks that are never moved, and are used again once sent.

// chunkSize holds two of the largest values that the store has.
const chunkSize = 2<<20 + 64<<10

var idleChunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// Reserve ensures that appending n bytes to Output will copy little. It may start
// a new buffer, after which earlier output can no longer be changed.
func (c *Conn) Reserve(n int) {
	if used := len(c.out.data); used+n <= max(cap(c.out.data), chunkSize/2) {
		return
	}
	c.markDirty()
	c.earlier, c.earlierBytes = append(c.earlier, c.out), c.earlierBytes+c.out.len()
	if n <= chunkSize {
		c.out = buffer{data: idleChunks.Get().(*[chunkSize]byte)[:0]}
	} else {
		c.out = buffer{data: make([]byte, 0, n)}
	}
}

// nextOutput returns the oldest output that has yet to be taken.
func (c *Conn) nextOutput() []byte {
	for len(c.earlier) > 0 && c.earlier[0].len() == 0 {
		if data := c.earlier[0].data; cap(data) == chunkSize {
			idleChunks.Put((*[chunkSize]byte)(data[:chunkSize]))
		}
		c.earlier = slices.Delete(c.earlier, 0, 1)
	}
	if len(c.earlier) > 0 {
		return c.earlier[0].bytes()
	}
	return c.out.bytes()
}

// takeOutput removes the first n bytes of what nextOutput returned.
func (c *Conn) takeOutput(n int) {
	if len(c.earlier) == 0 {
		c.out.take(n)
		return
	}
	c.earlier[0].head += n
	c.earlierBytes -= n
}
