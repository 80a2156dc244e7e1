package loop

import (
	"slices"
	"sync"
)

// A connection's output is usually one buffer. But growing a buffer of many
// megabytes copies it into fresh pages, which has held up the loop for over 100 ms.
// So a handler that may have that much to say calls Reserve, and its output
// becomes a queue of chunks that are never moved, and are used again once sent.

// output is what has not yet been written, or under TLS, not yet encrypted.
type output struct {
	out buffer
	// earlier goes before out, and earlierBytes is its length.
	earlier      []buffer
	earlierBytes int
}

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

// Slack returns the room in the buffers of very long replies that is not Unsent. Such a buffer stays whole until most of it has left.
func (c *Conn) Slack() int {
	n := c.out.slack()
	for i := range c.earlier {
		n += c.earlier[i].slack()
	}
	return n
}

// slack is zero for a buffer that MaxSpare bounds.
func (b *buffer) slack() int {
	if cap(b.data) <= chunkSize || b.spare() > 0 {
		return 0
	}
	return cap(b.data) - b.len()
}

func (o *output) len() int { return o.earlierBytes + o.out.len() }

// next returns the oldest output that has yet to be taken.
func (o *output) next() []byte {
	for len(o.earlier) > 0 && o.earlier[0].len() == 0 {
		if data := o.earlier[0].data; cap(data) == chunkSize {
			idleChunks.Put((*[chunkSize]byte)(data[:chunkSize]))
		}
		o.earlier = slices.Delete(o.earlier, 0, 1)
	}
	if len(o.earlier) > 0 {
		return o.earlier[0].bytes()
	}
	return o.out.bytes()
}

// take removes the first n bytes of what next returned.
func (o *output) take(n int) {
	if len(o.earlier) == 0 {
		o.out.take(n)
		return
	}
	o.earlier[0].head += n
	o.earlierBytes -= n
}
