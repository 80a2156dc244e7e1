package routes

import (
	"context"
	"net"
	"net/netip"
	"strconv"
	"sync"
	"time"
)

const (
	maxLookups    = 32 // at once; a datagram that needs another is dropped
	lookupTimeout = 2 * time.Second
	maxNames      = 64
	nameLife      = 5 * time.Second // short, since a name moves with its pod
)

// A sender sends datagrams to voters, and never makes its caller wait for DNS.
// It reports no failure: repair makes up for whatever is lost.
type sender struct {
	conn    *net.UDPConn
	lookups chan struct{} // holds a token for each look-up under way

	mu    sync.Mutex
	names map[string]resolved
}

type resolved struct {
	ip netip.Addr
	at time.Time
}

func newSender(conn *net.UDPConn) *sender {
	return &sender{conn: conn, lookups: make(chan struct{}, maxLookups), names: make(map[string]resolved)}
}

func (s *sender) sendTo(to netip.AddrPort, datagrams [][]byte) {
	for _, d := range datagrams {
		_, _ = s.conn.WriteToUDPAddrPort(d, to)
	}
}

// send writes to the peer port of the voter with the given client address.
func (s *sender) send(ctx context.Context, addr string, datagrams [][]byte) {
	host, port, _ := net.SplitHostPort(addr)
	clientPort, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return
	}
	peerPort := uint16(clientPort + 1)
	if ip, ok := s.known(host); ok {
		s.sendTo(netip.AddrPortFrom(ip, peerPort), datagrams)
		return
	}
	select {
	case s.lookups <- struct{}{}:
		go func() {
			defer func() { <-s.lookups }()
			if ip, ok := s.lookUp(ctx, host); ok {
				s.sendTo(netip.AddrPortFrom(ip, peerPort), datagrams)
			}
		}()
	default:
	}
}

func (s *sender) known(host string) (netip.Addr, bool) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip, true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	name, ok := s.names[host]
	return name.ip, ok && time.Since(name.at) < nameLife
}

func (s *sender) lookUp(ctx context.Context, host string) (netip.Addr, bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, s.family(), host)
	if err != nil || len(ips) == 0 {
		return netip.Addr{}, false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.names) >= maxNames {
		clear(s.names)
	}
	ip := ips[0].Unmap()
	s.names[host] = resolved{ip, time.Now()}
	return ip, true
}

// family names the kind of address that the socket can reach.
func (s *sender) family() string {
	switch local := s.conn.LocalAddr().(*net.UDPAddr).IP; {
	case local.To4() != nil:
		return "ip4"
	case local.IsUnspecified():
		return "ip"
	default:
		return "ip6"
	}
}
