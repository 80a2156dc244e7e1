package loop

import (
	"bytes"

	"golang.org/x/sys/unix"
)

// ahead extends a paused connection's receive buffer beyond the kernel's. Its bytes are as the
// kernel gave them, so nothing else can tell the difference. They are in chunks for the reason in output.go.
type ahead struct {
	chunks [][]byte
	bytes  int  // their memory
	on     bool // see ReadAhead
	sawEnd bool // the kernel will report the end again, after the chunks
	due    bool // a read is among the loop's deferred calls
}

// chunkOverhead is the memory of a chunk, without its bytes.
const chunkOverhead = 64

// ReadAhead says whether to take input from the kernel even while the connection is paused, to be offered after Resume.
// That is up to readSize in a turn, and it is the caller that must bound the total.
func (c *Conn) ReadAhead(on bool) {
	if c.ahead.on != on {
		c.ahead.on = on
		c.markDirty()
	}
}

// Ahead returns the memory of the input that has been read ahead.
func (c *Conn) Ahead() int { return c.ahead.bytes }

func (c *Conn) readsAhead() bool { return c.ahead.on && c.paused && !c.ahead.sawEnd && !c.closing }

func (c *Conn) readAhead() {
	a := &c.ahead
	switch n, err := rawReceive(c.fd, c.loop.raw); {
	case err == unix.EAGAIN:
	case err != nil:
		c.finish(err)
	case n == 0:
		a.sawEnd = true
		c.markDirty()
	default:
		a.chunks, a.bytes = append(a.chunks, bytes.Clone(c.loop.raw[:n])), a.bytes+n+chunkOverhead
	}
}

// receive takes the oldest input, wherever that is.
func (c *Conn) receive(buf []byte) (n int, err error) {
	a := &c.ahead
	if len(a.chunks) == 0 {
		return rawReceive(c.fd, buf)
	}
	for len(a.chunks) > 0 && n < len(buf) {
		taken := copy(buf[n:], a.chunks[0])
		n, a.bytes, a.chunks[0] = n+taken, a.bytes-taken, a.chunks[0][taken:]
		if len(a.chunks[0]) == 0 {
			a.chunks[0] = nil
			a.chunks, a.bytes = a.chunks[1:], a.bytes-chunkOverhead
		}
	}
	return n, nil
}

// pollAhead stands in for the poller, which knows nothing of the chunks.
func (c *Conn) pollAhead() {
	if len(c.ahead.chunks) == 0 || c.ahead.due || !c.wantsInput() {
		return
	}
	c.ahead.due = true
	c.later(func() {
		c.ahead.due = false
		if c.wantsInput() {
			c.readable()
		}
	})
}
