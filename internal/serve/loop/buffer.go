package loop

import (
	"cmp"
	"time"
)

const (
	// smallBuffer is the size that a connection may keep however idle it is. Each has
	// four buffers, and the smallest voter has room for 10,000 connections.
	smallBuffer = 1 << 10
	// trimEvery is how often larger buffers must show that they are needed.
	trimEvery = 500 * time.Millisecond
	// defaultMaxSpare is the default of Loop.MaxSpare.
	defaultMaxSpare = 32 << 20
)

// A buffer is a queue of bytes. It keeps its memory while it is well used,
// since growing it again for each batch would cost more than filling it.
type buffer struct {
	data []byte // append to this
	head int    // how much of data has been taken
	peak int    // the longest that data has been since the last trim
}

func (b *buffer) len() int      { return len(b.data) - b.head }
func (b *buffer) bytes() []byte { return b.data[b.head:] }

// take removes n bytes from the front.
func (b *buffer) take(n int) {
	b.peak = max(b.peak, len(b.data))
	b.head += n
	if b.head >= b.len() {
		b.data, b.head = b.data[:copy(b.data, b.bytes())], 0
	}
}

// trim gives back memory that has been mostly idle since the last call.
func (b *buffer) trim() {
	if cap(b.data) > max(smallBuffer, 4*b.peak, 4*len(b.data)) {
		b.shrink()
	}
	b.peak = 0
}

func (b *buffer) shrink() { b.data, b.head = append([]byte(nil), b.bytes()...), 0 }

// spare returns the capacity that shrinking would free, if that is worth the copy.
func (b *buffer) spare() int {
	if cap(b.data) <= max(smallBuffer, 3*b.len()) {
		return 0
	}
	return cap(b.data) - b.len()
}

// limitSpare enforces MaxSpare after a change to c's output buffer. Waiting for
// the next trim would let a few large replies to each of many clients hold gigabytes.
func (c *Conn) limitSpare() {
	c.loop.limit(&c.out, &c.spare, &c.loop.spare)
	for i := range c.earlier {
		var part int
		c.loop.limit(&c.earlier[i], &part, &c.loop.spare)
		c.spare += part
	}
	if !c.loan.active {
		c.loop.limit(&c.loan.out, &c.spareLoan, &c.loop.spare)
		c.loop.limit(&c.socket.outlet.encrypted, &c.spareEncrypted, &c.loop.spare)
	}
}

// dropOutput lets go of a closed connection's buffers, except for one that a helper has.
func (c *Conn) dropOutput() {
	c.loop.spare -= c.spare + c.spareLoan + c.spareEncrypted
	c.output, c.spare, c.spareLoan, c.spareEncrypted = output{}, 0, 0, 0
	if !c.loan.active {
		c.loan.output = output{}
	}
}

// limitSpareInput does the same for its input buffer, which one large command leaves large.
func (c *Conn) limitSpareInput() { c.loop.limit(&c.in, &c.spareInput, &c.loop.spareInput) }

// limit brings b's part of a total of spare capacity up to date. It shrinks b if the total would pass MaxSpare.
func (l *Loop) limit(b *buffer, part, total *int) {
	*total -= *part
	if *total+b.spare() > cmp.Or(l.MaxSpare, defaultMaxSpare) {
		b.shrink()
	}
	*part = b.spare()
	*total += *part
}

func (l *Loop) trimBuffers(now time.Duration) {
	if now-l.trimmed < trimEvery {
		return
	}
	l.trimmed = now
	for _, c := range l.conns {
		c.in.trim()
		c.out.trim()
		for i := range c.earlier {
			c.earlier[i].trim()
		}
		if !c.loan.active {
			c.loan.out.trim()
			c.socket.outlet.encrypted.trim()
		}
		c.limitSpare()
		c.limitSpareInput()
		c.limitSpareTLS(c.tlsBuffers.used)
		c.tlsBuffers.used = false
	}
}
