package loop

import (
	"net"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// An outlet is the sending side of an adopted socket. It has a lock because, while a helper sends,
// the loop may close the socket, and reading may give TLS something to say.
type outlet struct {
	mu        sync.Mutex
	fd        int
	open      bool         // once it is not, fd may be another client's
	encrypted buffer       // what TLS has written, and the kernel has yet to take
	bytes     atomic.Int64 // the length of encrypted
	// atOnce says that the next record is a write's only one, so that it need not be copied to wait for others.
	atOnce atomic.Bool
}

// queue adds to what flush will send.
func (o *outlet) queue(p []byte) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if atOnce := o.atOnce.Swap(false); atOnce && o.open && o.encrypted.len() == 0 {
		n, _ := rawSend(o.fd, p) // flush will meet any error again
		p = p[n:]
	}
	if o.open {
		o.encrypted.data = append(o.encrypted.data, p...)
		o.bytes.Store(int64(o.encrypted.len()))
	}
}

// flush sends all that is queued, or fails.
func (o *outlet) flush() (err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for n := 0; o.encrypted.len() > 0 && err == nil; o.bytes.Store(int64(o.encrypted.len())) {
		n, err = rawSend(o.fd, o.encrypted.bytes())
		o.encrypted.take(n)
	}
	return err
}

// send is for a connection without TLS.
func (o *outlet) send(p []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if !o.open {
		return 0, net.ErrClosed
	}
	return rawSend(o.fd, p)
}

func (o *outlet) close() {
	o.mu.Lock()
	defer o.mu.Unlock()
	unix.Close(o.fd)
	o.open, o.encrypted = false, buffer{}
	o.bytes.Store(0)
}
