package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/writeid"
)

// listeners are a voter's three ports. The peer port is also open for UDP,
// which carries routing hints.
type listeners struct {
	clients, peers, http net.Listener
	hints                *net.UDPConn
	opened               []io.Closer
}

// listen opens every port, or none.
func listen(ip netip.Addr, port int, idWindow time.Duration) (*listeners, error) {
	ls := new(listeners)
	at := func(offset int) netip.AddrPort { return netip.AddrPortFrom(ip, uint16(port+offset)) }
	var err error
	for offset, ln := range []*net.Listener{0: &ls.clients, fleet.PeerOffset: &ls.peers, fleet.HTTPOffset: &ls.http} {
		config := listening
		if ln == &ls.clients {
			config = listeningForClients(idWindow)
		}
		*ln, err = config.Listen(context.Background(), "tcp", at(offset).String())
		if err != nil {
			ls.close()
			return nil, explainListen(err, port)
		}
		ls.opened = append(ls.opened, *ln)
	}
	ls.hints, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at(fleet.PeerOffset)))
	if err != nil {
		ls.close()
		return nil, explainListen(err, port)
	}
	ls.opened = append(ls.opened, ls.hints)
	return ls, nil
}

func (ls *listeners) close() {
	for _, c := range ls.opened {
		c.Close()
	}
}

func explainListen(err error, port int) error {
	switch {
	case errors.Is(err, syscall.EADDRINUSE):
		return fmt.Errorf("%w: this voter needs ports %d to %d, "+
			"so stop what has them (is it running already?) or choose others with --port",
			err, port, port+fleet.HTTPOffset)
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return fmt.Errorf("%w: that is not this machine's address, so run the voter where fleet.toml puts it, "+
			"or give --host or --bind", err)
	case errors.Is(err, syscall.EACCES):
		return fmt.Errorf("%w: choose a port above 1023 with --port", err)
	}
	return err
}

// resolve returns the IP address to listen on for a host.
func resolve(host string) (netip.Addr, error) {
	ips, err := net.DefaultResolver.LookupNetIP(context.Background(), "ip", host)
	if err != nil {
		return netip.Addr{}, fmt.Errorf("%w: say which IP address to listen on with --bind", err)
	}
	return chooseIP(ips), nil
}

// chooseIP picks among a name's addresses. While a container and its
// replacement both run, the name leads to both, so one of this machine's comes
// first. After that it prefers IPv4, as Go's own listeners do.
func chooseIP(ips []netip.Addr) netip.Addr {
	for i, ip := range ips {
		ips[i] = ip.Unmap()
	}
	slices.SortStableFunc(ips, func(a, b netip.Addr) int { return a.BitLen() - b.BitLen() })
	return ips[max(0, slices.IndexFunc(ips, isLocal))]
}

// isLocal reports whether this machine can listen on an address.
func isLocal(ip netip.Addr) bool {
	test, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)))
	if err == nil {
		test.Close()
	}
	return err == nil
}

// boundIP returns the address at which others can later check that this
// process is gone. A listener on every address has no one address of its own,
// so it takes its host's, if that is this machine's and means the same to others.
func boundIP(listening netip.Addr, host string) netip.Addr {
	if !listening.IsUnspecified() {
		return listening
	}
	ip, err := resolve(host)
	if err != nil || ip.IsLoopback() != fleet.IsLoopback(host) || !isLocal(ip) {
		return listening
	}
	return ip
}

// listening has the kernel test an idle connection less often than Go would. Peer links have a setting of their own.
var listening = net.ListenConfig{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: 75 * time.Second}}

// listeningForClients has the kernel end a connection whose client has been out of reach, or has read nothing, for
// a third of the default window of IDs. That frees what it holds, and its client can still repeat its writes on another.
func listeningForClients(idWindow time.Duration) net.ListenConfig {
	longestCut := writeid.AttemptLifetime(idWindow) * 2 / 5
	config := net.ListenConfig{
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: longestCut / 2, Interval: longestCut / 10, Count: 5},
		Control: func(_, _ string, raw syscall.RawConn) (err error) { // each accepted socket inherits the option
			closed := raw.Control(func(fd uintptr) {
				err = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(longestCut.Milliseconds()))
			})
			return errors.Join(closed, err)
		},
	}
	config.SetMultipathTCP(false) // which lacks that option
	return config
}
