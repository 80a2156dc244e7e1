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

// A post sends datagrams to voters, and never makes its caller wait for DNS.
// It reports no failure: repair makes up for whatever is lost.
type post struct {
	conn    *net.UDPConn
	lookups chan struct{} // holds a token for each look-up under way

	mu    sync.Mutex
	names map[string]resolved
}

type resolved struct {
	ip netip.Addr
	at time.Time
}

func newPost(conn *net.UDPConn) *post {
	return &post{conn: conn, lookups: make(chan struct{}, maxLookups), names: make(map[string]resolved)}
}

func (p *post) sendTo(to netip.AddrPort, datagrams [][]byte) {
	for _, d := range datagrams {
		_, _ = p.conn.WriteToUDPAddrPort(d, to)
	}
}

// send writes to the peer port of the voter with the given client address.
func (p *post) send(ctx context.Context, addr string, datagrams [][]byte) {
	host, port, _ := net.SplitHostPort(addr)
	clientPort, err := strconv.ParseUint(port, 10, 16)
	if err != nil {
		return
	}
	peerPort := uint16(clientPort + 1)
	if ip, ok := p.known(host); ok {
		p.sendTo(netip.AddrPortFrom(ip, peerPort), datagrams)
		return
	}
	select {
	case p.lookups <- struct{}{}:
		go func() {
			defer func() { <-p.lookups }()
			if ip, ok := p.lookUp(ctx, host); ok {
				p.sendTo(netip.AddrPortFrom(ip, peerPort), datagrams)
			}
		}()
	default:
	}
}

func (p *post) known(host string) (netip.Addr, bool) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip, true
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	name, ok := p.names[host]
	return name.ip, ok && time.Since(name.at) < nameLife
}

func (p *post) lookUp(ctx context.Context, host string) (netip.Addr, bool) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	ips, err := net.DefaultResolver.LookupNetIP(ctx, p.family(), host)
	if err != nil || len(ips) == 0 {
		return netip.Addr{}, false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.names) >= maxNames {
		clear(p.names)
	}
	ip := ips[0].Unmap()
	p.names[host] = resolved{ip, time.Now()}
	return ip, true
}

// family names the kind of address that the socket can reach.
func (p *post) family() string {
	switch local := p.conn.LocalAddr().(*net.UDPAddr).IP; {
	case local.To4() != nil:
		return "ip4"
	case local.IsUnspecified():
		return "ip"
	default:
		return "ip6"
	}
}
