package loop

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/resolver"
)

// A Socket is a TCP connection that a loop can adopt, alone or under TLS.
//
// Until then it is an ordinary connection, and handshakes use it from their
// own goroutines. Afterwards only the loop touches the kernel, and Read and
// Write merely pass bytes between the loop's buffers and crypto/tls.
type Socket struct {
	*net.TCPConn
	adopted  bool
	received []byte // for Read to hand over
	outlet   outlet // takes what Write is given
	// undigested is what Read has handed over since TLS last yielded data.
	undigested, mostUndigested int
	handshakeBytes             int // what it handed over before adoption
	records                    records

	// These bound what an unauthenticated connection can cost.
	limited     atomic.Bool
	bytesLeft   int        // what Read may yet return before adoption, if limited
	ticket      *ticket    // nil if we dialled
	turn        *turnstile // shared by all that one listener has accepted
	inHandshake bool       // Handshake is running
	hasTurn     bool
	safeUntil   atomic.Int64 // the uptime before which Accept will not cut it off

	// wastedHandshake is set from our first message in a handshake until that succeeds.
	wastedHandshake bool
}

// Dial connects to addr.
func Dial(names *resolver.Resolver, addr string, timeout time.Duration) (*Socket, error) {
	nc, err := names.Dial(context.Background(), net.Dialer{Timeout: timeout}, addr)
	if err != nil {
		return nil, err
	}
	return &Socket{TCPConn: retransmitSoon(nc.(*net.TCPConn))}, nil
}

// leastRetransmitTimeout is just over the 40 ms for which Linux may delay an acknowledgement.
// With Linux's own 200 ms, one lost packet can cost more than a failover.
const leastRetransmitTimeout = 50 * time.Millisecond

// retransmitSoon applies leastRetransmitTimeout. Kernels before 6.15 refuse, which does no harm.
func retransmitSoon(tcp *net.TCPConn) *net.TCPConn {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastRetransmitTimeout.Microseconds()))
		})
	}
	return tcp
}

// maxHandshakeBytes is several times any honest handshake. crypto/tls by itself
// would hold a quarter of a megabyte for a client that never finishes one.
const maxHandshakeBytes = 12 << 10

var errLongHandshake = errors.New("its handshake is too long")

// maxUndigested is a little more than the longest TLS record. After its handshake, too, crypto/tls would
// hold a quarter of a megabyte for a message that never ends.
const maxUndigested = 20 << 10

var errNoData = errors.New("it sends TLS records that hold no data")

// LimitUntilTrusted bounds the bytes that the other side may send until it is trusted.
func (s *Socket) LimitUntilTrusted() {
	s.bytesLeft = maxHandshakeBytes
	s.limited.Store(true)
}

// Trust says that the other side has shown a credential, or needs none.
func (s *Socket) Trust() {
	s.limited.Store(false)
	if s.ticket != nil {
		s.ticket.trust()
	}
}

// Handshake does the handshake of a TLS connection over s. If s was accepted, it computes only in its turn.
func (s *Socket) Handshake(conn *tls.Conn) error {
	if s.turn != nil && !s.awaitFirstTurn() {
		s.endTurn()
		s.ticket.giveBack()
		return io.EOF
	}
	s.inHandshake = s.turn != nil
	err := conn.Handshake()
	s.endTurn()
	s.inHandshake, s.wastedHandshake = false, s.wastedHandshake && err != nil
	return err
}

// awaitFirstTurn waits for the hello, and then for the turn. It fails if the client gives up first, or a crowd that
// timed out would keep its own retries waiting. TLS has not begun, so such a client has cost no buffer and little stack.
func (s *Socket) awaitFirstTurn() bool {
	if raw, err := s.SyscallConn(); err == nil && s.handshakeBytes == 0 {
		_ = raw.Read(func(fd uintptr) bool { return has(fd, unix.POLLIN) }) // TLS will meet any error again
	}
	if !s.hungUp() {
		s.awaitTurn()
	}
	return s.hasTurn && !s.hungUp()
}

func (s *Socket) awaitTurn() { s.excuse(func() { s.hasTurn = s.turn.enter(s) }) }

func (s *Socket) endTurn() {
	if s.hasTurn {
		s.hasTurn = false
		s.turn.leave()
	}
}

func (s *Socket) awaitToken() (ok bool) {
	s.excuse(func() { ok = s.ticket.await() })
	return ok
}

// excuse extends the grace period by a wait that is not the client's fault.
func (s *Socket) excuse(wait func()) {
	began := uptime()
	s.safeUntil.Add(int64(time.Hour))
	wait()
	s.safeUntil.Add(int64(uptime() - began - time.Hour))
}

// readInHandshake lets others compute if it has to wait.
func (s *Socket) readInHandshake(p []byte) (int, error) {
	if s.hasTurn && s.reports(unix.POLLIN) {
		return s.readKernel(p)
	}
	s.endTurn()
	n, err := s.readKernel(p)
	if err != nil {
		return n, err
	}
	s.awaitTurn()
	if !s.hasTurn {
		return 0, io.EOF
	}
	return n, nil
}

// writeInHandshake lets others compute too, since a client can make even a short write block.
func (s *Socket) writeInHandshake(p []byte) (int, error) {
	s.wastedHandshake = true
	s.endTurn()
	defer s.awaitTurn()
	return s.TCPConn.Write(p)
}

func (s *Socket) hungUp() bool { return s.reports(unix.POLLRDHUP) }

func (s *Socket) reports(event int16) (yes bool) {
	if raw, err := s.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { yes = has(fd, event) })
	}
	return yes
}

// has reports whether a socket has an event or an error now.
func has(fd uintptr, event int16) bool {
	for {
		if n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0); err != unix.EINTR {
			return n > 0
		}
	}
}

// abandonedHello reports whether the client has hung up, having sent nothing or begun a TLS handshake.
// One that speaks plainly may end its input and still wait for the replies.
func (s *Socket) abandonedHello() (yes bool) {
	const handshakeRecord = 22
	if raw, err := s.SyscallConn(); err == nil && s.hungUp() {
		_ = raw.Control(func(fd uintptr) {
			var first [1]byte
			n, _, _ := unix.Recvfrom(int(fd), first[:], unix.MSG_PEEK)
			yes = n <= 0 || first[0] == handshakeRecord
		})
	}
	return yes
}

func (s *Socket) readKernel(p []byte) (int, error) {
	if !s.limited.Load() {
		return s.TCPConn.Read(p)
	}
	if s.bytesLeft == 0 {
		return 0, errLongHandshake
	}
	n, err := s.TCPConn.Read(p[:min(len(p), s.bytesLeft)])
	s.bytesLeft -= n
	return n, err
}

// Read implements net.Conn. Once adopted, it fails with EAGAIN for want of
// bytes. That is a temporary error, after which crypto/tls can carry on.
func (s *Socket) Read(p []byte) (n int, err error) {
	switch {
	case s.adopted:
		return s.handOver(p)
	case s.inHandshake:
		n, err = s.readInHandshake(p)
	default:
		n, err = s.readKernel(p)
	}
	s.records.takeAll(p[:n])
	s.handshakeBytes += n
	return n, err
}

// handOver stops at the end of a record. See records.go.
func (s *Socket) handOver(p []byte) (int, error) {
	if len(s.received) == 0 {
		return 0, unix.EAGAIN
	}
	if s.undigested >= maxUndigested {
		return 0, errNoData
	}
	n := s.records.take(s.received[:min(len(s.received), len(p), maxUndigested-s.undigested)])
	copy(p, s.received[:n])
	s.received, s.undigested = s.received[n:], s.undigested+n
	s.mostUndigested = max(s.mostUndigested, s.undigested)
	return n, nil
}

// Write implements net.Conn. Once adopted, it never fails, because crypto/tls
// cannot carry on after a short write.
func (s *Socket) Write(p []byte) (int, error) {
	if s.inHandshake {
		return s.writeInHandshake(p)
	}
	if !s.adopted {
		return s.TCPConn.Write(p)
	}
	s.outlet.queue(p)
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
