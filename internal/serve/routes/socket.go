package routes

import (
	"net"
	"net/netip"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Linux keeps a datagram for a dead host of the same subnet for three seconds, while it waits for ARP, and charges it
// to the socket. Enough of them would leave no room for those to live hosts. So once the socket is congested,
// a destination that has stopped answering gets only a trickle.
const (
	congested     = 48 << 10 // bytes, which is under a quarter of Linux's default buffer
	maxUnanswered = 8
	trickleGap    = 250 * time.Millisecond

	sendBuffer      = 1 << 20 // or as much as the system allows
	maxDestinations = 4096
)

// A socket sends datagrams without ever waiting, since a voter's loop is among its callers.
type socket struct {
	raw    syscall.RawConn
	local  netip.Addr
	queued func() int // bytes

	mu           sync.Mutex
	destinations map[netip.AddrPort]*destination
}

type destination struct {
	unanswered  int
	sent, heard time.Time
}

// newSocket ignores errors, which only a closed socket gives. Run finds that out by itself.
func newSocket(conn *net.UDPConn) *socket {
	s := &socket{local: conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), destinations: map[netip.AddrPort]*destination{}}
	_ = conn.SetWriteBuffer(sendBuffer)
	s.raw, _ = conn.SyscallConn()
	s.queued = func() (bytes int) {
		_ = s.raw.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) })
		return bytes
	}
	return s
}

func (s *socket) reaches(ip netip.Addr) bool {
	return ip.Is4() == s.local.Is4() || s.local == netip.IPv6Unspecified()
}

func (s *socket) sendTo(to netip.AddrPort, datagrams [][]byte) {
	ip := to.Addr().Unmap()
	if len(datagrams) == 0 || !s.reaches(ip) {
		return
	}
	admitted := s.admit(to)
	if !admitted {
		return
	}
	var at unix.Sockaddr
	if s.local.Is4() {
		at = &unix.SockaddrInet4{Port: int(to.Port()), Addr: ip.As4()}
	} else {
		at = &unix.SockaddrInet6{Port: int(to.Port()), Addr: ip.As16(), ZoneId: zoneOf(ip)}
	}
	_ = s.raw.Control(func(fd uintptr) {
		for _, d := range datagrams {
			_ = unix.Sendto(int(fd), d, unix.MSG_DONTWAIT, at)
		}
	})
}

func zoneOf(ip netip.Addr) uint32 {
	if ip.Zone() != "" {
		if link, err := net.InterfaceByName(ip.Zone()); err == nil {
			return uint32(link.Index)
		}
	}
	return 0
}

// admit counts a send to a destination, unless it must be dropped.
func (s *socket) admit(to netip.AddrPort) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.destination(to)
	if d.unanswered >= maxUnanswered && time.Since(d.sent) < trickleGap && s.queued() > congested {
		return false
	}
	d.unanswered, d.sent = d.unanswered+1, time.Now()
	return true
}

// hear notes an authentic datagram.
func (s *socket) hear(from netip.AddrPort) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d := s.destination(from)
	d.unanswered, d.heard = 0, time.Now()
}

func (s *socket) heardSince(from netip.AddrPort, since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.destination(from).heard.After(since)
}

func (s *socket) destination(at netip.AddrPort) *destination {
	at = netip.AddrPortFrom(at.Addr().Unmap(), at.Port())
	if s.destinations[at] == nil {
		if len(s.destinations) == maxDestinations {
			clear(s.destinations)
		}
		s.destinations[at] = new(destination)
	}
	return s.destinations[at]
}
