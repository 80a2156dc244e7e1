package peer

import (
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

const (
	// connectTimeout ends a dial before the kernel's retries grow sparse, so
	// that a healed partition is noticed promptly.
	connectTimeout = time.Second + 200*time.Millisecond
	// failingDNSPatience is how long a check of a name waits for DNS that is known to be failing.
	failingDNSPatience = 200 * time.Millisecond
	// handshakeTimeout allows for a whole machine's voters starting at once.
	handshakeTimeout = 5 * time.Second
	// silenceTimeout is how long the kernel lets data go unacknowledged before
	// it declares a link dead. Without it, a link that a partition has cut
	// would back off for minutes, and stay useless long after the repair.
	silenceTimeout = 2 * time.Second
	// idleProbe is how often the kernel tests a link that carries nothing.
	idleProbe = 5 * time.Second

	exporterLabel = "EXPORTER-muster-boot-key"
	secretSize    = 32
)

var errOtherGroup = errors.New("it belongs to another group: check its address in fleet.toml")

// A proof is a connection on which a process has shown who it is.
type proof struct {
	conn *tls.Conn
	from roster.Process
	// rank is random, and the same at both ends. When two processes dial each
	// other at once, it lets them settle on one link without a word.
	rank uint64
}

// connect dials a peer listener, and returns a connection ready for TLS.
func (t *Transport) connect(hostPort string) (*tls.Conn, error) {
	socket, err := loop.Dial(t.cfg.Names, hostPort, connectTimeout)
	if err != nil {
		return nil, err
	}
	return tls.Client(prepare(socket), t.cfg.TLS), nil
}

// resolve returns the addresses that DNS now gives for hostPort: at least one, or else an error.
func (t *Transport) resolve(hostPort string) (addrs []netip.AddrPort, err error) {
	host, digits, _ := net.SplitHostPort(hostPort)
	port, err := strconv.ParseUint(digits, 10, 16)
	if err != nil {
		return nil, err
	}
	patience := connectTimeout
	if t.cfg.Names.Trouble() != nil {
		patience = failingDNSPatience
	}
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	ips, err := t.cfg.Names.LookUp(ctx, host, 0)
	for _, ip := range ips {
		addrs = append(addrs, netip.AddrPortFrom(ip, uint16(port)))
	}
	return addrs, err
}

func unmap(addr netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// prepare starts the handshake's clock, and asks the kernel to watch for
// silence. The options fail only on a socket that is already dead, which the
// handshake will report.
func prepare(tcp *loop.Socket) *loop.Socket {
	tcp.LimitUntilTrusted()
	tcp.SetDeadline(time.Now().Add(handshakeTimeout))
	tcp.SetKeepAliveConfig(net.KeepAliveConfig{Enable: true, Idle: idleProbe, Interval: time.Second})
	if raw, err := tcp.SyscallConn(); err == nil {
		raw.Control(func(fd uintptr) {
			unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
		})
	}
	return tcp
}

// handshake learns who is on conn and, unless id is nil, tells them who we are.
func (t *Transport) handshake(conn *tls.Conn, r role, id *identity) (proof, error) {
	socket := conn.NetConn().(*loop.Socket)
	named, err := t.identify(conn)
	if err != nil {
		return proof{}, err
	}
	state := conn.ConnectionState()
	switch state.NegotiatedProtocol {
	case successorProtocol:
		t.answerSuccession(conn)
		return proof{}, io.EOF
	case vacancyProtocol:
		answerVacancy(conn, id.self)
		return proof{}, io.EOF // it was no link, and no fault
	}
	if named.Group != t.cfg.Group {
		if r == listener {
			// A dialler that has found its old peer's address reused goes away without a hello. That is no fault.
			if _, err := conn.Read(make([]byte, 1)); err != nil {
				return proof{}, err
			}
		}
		return proof{}, fmt.Errorf("%v: %w", named, errOtherGroup)
	}
	socket.Trust()
	secret, err := state.ExportKeyingMaterial(exporterLabel, nil, secretSize)
	if err != nil {
		return proof{}, err
	}
	if id != nil {
		if _, err := conn.Write(id.hello(r, secret)); err != nil {
			return proof{}, err
		}
	}
	from, err := readHello(conn, r.other(), secret)
	if err != nil {
		return proof{}, err
	}
	from.Slot = named.Slot
	return proof{conn, from, binary.BigEndian.Uint64(secret)}, conn.SetDeadline(time.Time{})
}
