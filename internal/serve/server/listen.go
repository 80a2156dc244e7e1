package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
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

// listen opens every port, or none. Datagrams are taken only at the first IP address.
func listen(ips []netip.Addr, port int, idWindow time.Duration) (*listeners, error) {
	ls := new(listeners)
	at := func(ip netip.Addr, offset int) netip.AddrPort { return netip.AddrPortFrom(ip, uint16(port+offset)) }
	var err error
	for offset, ln := range []*net.Listener{0: &ls.clients, fleet.PeerOffset: &ls.peers, fleet.HTTPOffset: &ls.http} {
		config := listening
		if ln == &ls.clients {
			config = listeningForClients(idWindow)
		}
		var each []net.Listener
		for _, ip := range ips {
			one, err := config.Listen(context.Background(), "tcp", at(ip, offset).String())
			if err != nil {
				ls.close()
				return nil, explainListen(err, port)
			}
			each, ls.opened = append(each, one), append(ls.opened, one)
		}
		*ln = mergeListeners(each)
		ls.opened = append(ls.opened, *ln)
	}
	ls.hints, err = net.ListenUDP("udp", net.UDPAddrFromAddrPort(at(ips[0], fleet.PeerOffset)))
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
