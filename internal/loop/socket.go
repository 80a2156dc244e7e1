package loop

import (
	"errors"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// A Socket is a TCP connection that a loop can adopt, alone or under TLS.
//
// Until then it is an ordinary connection, and handshakes use it from their
// own goroutines. Afterwards only the loop touches the kernel, and Read and
// Write merely pass bytes between the loop's buffers and crypto/tls.
type Socket struct {
	*net.TCPConn
	adopted  bool
	rationed bool
	ration   int    // what Read may yet return, if rationed
	received []byte // for Read to hand over
	unsent   buffer // what Write was given
}

// Dial connects to addr.
func Dial(addr string, timeout time.Duration) (*Socket, error) {
	nc, err := net.DialTimeout("tcp", addr, timeout)
	if err != nil {
		return nil, err
	}
	return &Socket{TCPConn: nc.(*net.TCPConn)}, nil
}

// handshakeRation is several times any honest handshake. crypto/tls by itself
// would hold a quarter of a megabyte for a stranger that never finishes one.
const handshakeRation = 12 << 10

var errLongHandshake = errors.New("its handshake is too long")

// Ration bounds what can be read until the socket is adopted.
func (s *Socket) Ration() { s.rationed, s.ration = true, handshakeRation }

func (s *Socket) readKernel(p []byte) (int, error) {
	if !s.rationed {
		return s.TCPConn.Read(p)
	}
	if s.ration == 0 {
		return 0, errLongHandshake
	}
	n, err := s.TCPConn.Read(p[:min(len(p), s.ration)])
	s.ration -= n
	return n, err
}

// Read implements net.Conn. Once adopted, it fails with EAGAIN for want of
// bytes. That is a temporary error, after which crypto/tls can carry on.
func (s *Socket) Read(p []byte) (int, error) {
	if !s.adopted {
		return s.readKernel(p)
	}
	if len(s.received) == 0 {
		return 0, unix.EAGAIN
	}
	n := copy(p, s.received)
	s.received = s.received[n:]
	return n, nil
}

// Write implements net.Conn. Once adopted, it never fails, because crypto/tls
// cannot carry on after a short write.
func (s *Socket) Write(p []byte) (int, error) {
	if !s.adopted {
		return s.TCPConn.Write(p)
	}
	s.unsent.data = append(s.unsent.data, p...)
	return len(p), nil
}

// detach takes the socket out of Go's network poller, which would wake a thread
// for every packet, and returns its descriptor.
func (s *Socket) detach() (fd int, err error) {
	defer s.TCPConn.Close()
	s.adopted = true
	raw, err := s.SyscallConn()
	if err != nil {
		return 0, err
	}
	if closed := raw.Control(func(old uintptr) { fd, err = duplicate(int(old)) }); closed != nil {
		return 0, closed
	}
	return fd, err
}
