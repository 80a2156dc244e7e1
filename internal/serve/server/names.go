package server

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/voter"
)

const (
	// ownNamePatience is how long a starting voter waits for DNS, if it remembers what its name stood for.
	ownNamePatience = time.Second
	// namesGap is the least time between two writes of the known addresses.
	namesGap = 2 * time.Second
)

// addresses are the IP addresses of one voter.
type addresses struct {
	// listening has the one for datagrams first. The rest are the name's others, so that a client may dial any.
	listening []netip.Addr
	// bound is where others can later check that this process is gone.
	bound netip.Addr
}

// findAddresses also fills in c.Bind.
func (c *Config) findAddresses(names *resolver.Resolver) (addresses, error) {
	a := addresses{[]netip.Addr{c.Bind}, c.Bind}
	if c.Bind.IsValid() && !c.Bind.IsUnspecified() {
		return a, nil
	}
	ips, err := ownAddresses(names, c.Host)
	if c.Bind.IsValid() {
		// A listener on every address has no one address of its own,
		// so it takes its host's, if that is this machine's and means the same to others.
		if err == nil && chooseIP(ips).IsLoopback() == fleet.IsLoopback(c.Host) && isLocal(chooseIP(ips)) {
			a.bound = chooseIP(ips)
		}
		return a, nil
	}
	if err != nil {
		return a, fmt.Errorf("%w: say which IP address to listen on with --bind", err)
	}
	c.Bind = chooseIP(ips)
	if c.Bind.IsLoopback() && !fleet.IsLoopback(c.Host) {
		c.Log.Warn("the host's name leads to loopback here, so no other machine can reach this voter: "+
			"correct /etc/hosts, or set MUSTER_BIND to this machine's IP address", "host", c.Host, "ip", c.Bind)
	}
	others := slices.DeleteFunc(ips, func(ip netip.Addr) bool {
		return ip == c.Bind || ip.IsLoopback() != c.Bind.IsLoopback() || !isLocal(ip)
	})
	return addresses{slices.Insert(others, 0, c.Bind), c.Bind}, nil
}

// ownAddresses returns what this voter's name stands for. If DNS fails, it goes by what it remembers, provided that is this machine.
func ownAddresses(names *resolver.Resolver, host string) ([]netip.Addr, error) {
	ctx, remembered := context.Background(), names.Known(host)
	isUsable := slices.ContainsFunc(remembered, isLocal)
	if isUsable {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, ownNamePatience)
		defer cancel()
	}
	ips, err := names.LookUp(ctx, host, 0)
	if err != nil && isUsable {
		return slices.Clone(remembered), nil
	}
	return slices.Clone(ips), err
}

// keepNames looks up the voters that this one would need if it came to lead, and keeps the known addresses
// in the data directory. So neither a failover nor a restart needs DNS.
func (s *server) keepNames(ctx context.Context, changed <-chan struct{}) {
	layout := s.credentials.Layout()
	var hosts []string
	for _, v := range layout.VotersIn(s.cfg.Group) {
		hosts = append(hosts, fleet.HostOf(layout.Addr(v.Group, v.Slot)))
	}
	go s.names.Prefetch(ctx, hosts...)
	for {
		select {
		case <-changed:
		case <-ctx.Done():
			return
		}
		// A file would make an empty directory pass for one that has been in use, and a refused one must be left as it was.
		for waiting := true; waiting; waiting = fleet.IsEmpty(s.cfg.Data) || s.view(ctx).status.Role == voter.NoRole {
			select {
			case <-time.After(namesGap):
			case <-ctx.Done():
				return
			}
		}
		_ = errors.Join(s.names.Save(s.cfg.Data), s.witnessCache.save(s.cfg.Data)) // the voter says so if its disk fails
	}
}

func (s *server) dnsTrouble() string {
	if err := s.names.Trouble(); err != nil {
		return err.Error()
	}
	return ""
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

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
