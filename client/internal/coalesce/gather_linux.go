package coalesce

import (
	"bytes"
	"net"
	"sync"

	"golang.org/x/sys/unix"
)

// output is what has been written to a connection since Gather, and not yet sent.
type output struct {
	mu        sync.Mutex
	gathering bool
	unsent    *bytes.Buffer // nil if there is nothing
}

// Connections share buffers, so that an idle one holds none, and a busy process finds them in its cache.
var idleBuffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// Gather makes writes to nc only collect their bytes until Flush, and reports whether it can. Such a write
// never waits, and many TLS records take one system call.
func Gather(nc net.Conn) bool {
	c, adopted := nc.(*conn)
	if adopted {
		c.output.mu.Lock()
		defer c.output.mu.Unlock()
		c.output.gathering = true
	}
	return adopted
}

// gather reports whether it has taken p.
func (o *output) gather(p []byte) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.gathering {
		if o.unsent == nil {
			o.unsent = idleBuffers.Get().(*bytes.Buffer)
		}
		o.unsent.Write(p)
	}
	return o.gathering
}

// Flush sends what has been gathered, and reports whether that is all. It is, unless
// it fails or may not wait. Only one goroutine may flush a connection at a time.
func Flush(nc net.Conn, mayWait bool) (all bool, err error) {
	c, adopted := nc.(*conn)
	if !adopted {
		return true, nil
	}
	for err = c.sendGathered(); err == unix.EAGAIN; err = c.sendGathered() {
		if !mayWait {
			return false, nil
		}
		<-c.writable
	}
	return err == nil, err
}

func (c *conn) sendGathered() error {
	o := &c.output
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unsent == nil {
		return nil
	}
	for c.acknowledgeLate(); o.unsent.Len() > 0; {
		n, err := c.transfer(unix.SYS_SENDTO, o.unsent.Bytes())
		if err != nil {
			return err
		}
		o.unsent.Next(n)
	}
	o.unsent.Reset()
	idleBuffers.Put(o.unsent)
	o.unsent = nil
	return nil
}
