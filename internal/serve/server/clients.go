package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/loop"
)

const (
	// reservedFiles are the descriptors that clients may not take: those for
	// storage, peers, HTTP, and handshakes and logins in progress on all three ports.
	reservedFiles = 2048
	maxHandshakes = 1024
	// maxAdmissions bounds the connections that one turn of the loop takes on, which is no user's time.
	maxAdmissions    = 32
	handshakeTimeout = 10 * time.Second
	// longestGreeting is how many commands a client library may send on connecting.
	longestGreeting = 7

	tlsRequired = "-ERR this voter needs TLS: connect with it, and trust credentials/ca.pem from the fleet's folder\r\n"
)

func (s *server) newClients() *frontend.Service {
	return frontend.NewService(frontend.Config{
		Backend: inputs{s}, Positions: inputs{s}, Relays: relays{s}, Routes: s.gossip.Map,
		Hears: s.hears, HasLeader: s.hasLeader, InTouch: s.gossip.InTouch,
		Wall:           s.voter.Date,
		ExpiryWall:     s.voter.ExpiryDate,
		DoubtsDate:     s.voter.DoubtsExpiryDate,
		Unseen:         s.voter.Unseen,
		UnaccountedEra: func() uint64 { return s.voter.UnaccountedEra() },
		Group:          s.cfg.Group, Slot: s.cfg.Slot, Preference: s.cfg.Fleet.Preference, Addr: s.cfg.addr(), Fleet: s.cfg.Fleet.Name,
		MaxBytes: s.budget.Store, GroupMaxBytes: s.storeLimit, MaxBuffered: int(s.budget.Clients()), MemoryShort: s.memoryIsShort,
		IDWindow: s.cfg.Fleet.IDWindow(), Observe: s.observeRequest, Log: s.log, Audit: s.audit,
		GroupOfProof: s.groupOfProof, CountStrays: s.strayCounter(),
		Users: s.users, DoubtsUsers: s.usersDoubt.lasts, NeedTLS: s.needTLS, NeedPassword: s.needPassword, MaxClients: s.cfg.MaxClients,
	})
}

func (s *server) serveClients(ln net.Listener) {
	config, admitting := s.credentials.ClientPortTLS(), make(chan struct{}, maxAdmissions)
	loop.Accept(ln, maxHandshakes, s.log, func(nc *loop.Socket) {
		conn, isStranger := net.Conn(nc), !s.owners.Made(nc)
		if s.needTLS {
			s.handshakes.Add(1)
			conn = s.secure(nc, config)
			s.handshakes.Add(-1)
			if conn == nil {
				return
			}
		}
		s.usersDoubt.await()
		// Waiting keeps a stalled loop from collecting descriptors without bound.
		admitting <- struct{}{}
		defer func() { <-admitting }()
		admitted := make(chan struct{})
		s.loop.Post(func() { s.admit(conn, isStranger); close(admitted) })
		select {
		case <-admitted:
		case <-s.loop.Done():
			nc.Close()
		}
	})
}

// tlsClients runs on the loop.
func (s *server) tlsClients() int {
	if !s.needTLS || s.isWitness() {
		return 0
	}
	return s.clients.Len() + int(s.handshakes.Load())
}

// secure does a client's TLS handshake. If that fails it closes nc and returns nil.
func (s *server) secure(nc *loop.Socket, config *tls.Config) net.Conn {
	nc.LimitUntilTrusted()
	nc.SetDeadline(time.Now().Add(handshakeTimeout))
	conn := tls.Server(nc, config)
	err := shakeHands(nc, conn, "client port", s.audit)
	if err == nil {
		nc.SetDeadline(time.Time{})
		return conn
	}
	if errors.As(err, new(tls.RecordHeaderError)) {
		// Libraries ignore errors to their greetings, and would report only
		// the hang-up. So there is one for each of those, and one to be seen.
		io.WriteString(nc, strings.Repeat(tlsRequired, longestGreeting+1))
		io.CopyN(io.Discard, nc.TCPConn, 64<<10)
	}
	nc.Close()
	return nil
}

// The loop finds this out at run time, and would say nothing if it were not so.
var _ interface {
	loop.Meter
	loop.TLSMeter
} = (*frontend.Conn)(nil)

func (s *server) admit(conn net.Conn, isStranger bool) {
	s.loop.Adopt(conn, loop.Deferrable, func(c *loop.Conn) loop.Handler {
		if isStranger {
			return s.clients.AcceptStranger(c)
		}
		return s.clients.Accept(c)
	})
}

// growFileTable has the kernel make room for so many descriptors now. Otherwise it doubles its table
// whenever clients fill it, and stops the thread that needed the room, which may be the loop, for up to 30 ms.
func growFileTable(files int) {
	if fd, err := unix.FcntlInt(uintptr(syscall.Stderr), unix.F_DUPFD_CLOEXEC, files-1); err == nil {
		unix.Close(fd)
	}
}

// RoomForClients returns how many clients the limit on open files leaves room for.
func RoomForClients() int {
	files := limitOnFiles()
	return int(min(math.MaxInt32, files-min(reservedFiles, files/2)))
}

func limitOnFiles() uint64 {
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return math.MaxInt32
	}
	return files.Cur
}

func checkLimitOnFiles(files uint64) error {
	if files < 2*reservedFiles {
		return fmt.Errorf("the limit on open files is %d, so callers could leave the voter none for its log: "+
			"raise the hard limit to at least %d, with `ulimit -n` or LimitNOFILE", files, 2*reservedFiles)
	}
	return nil
}

func (in inputs) Position() history.Position { return in.voter.Position() }

func (in inputs) Continuity() voter.Continuity { return in.voter.Continuity() }

func (in inputs) Judge(w voter.Write, withPosition bool, done func(voter.Judgement, *voter.Refusal)) {
	in.voter.Judge(in.Now(), w, withPosition, done)
}
