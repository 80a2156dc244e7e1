package server

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestOfANamesAddressesAVoterListensOnItsOwn(t *testing.T) {
	// 192.0.2.0/24 and 2001:db8::/32 are for documentation, and no machine's.
	for list, want := range map[string]string{
		"192.0.2.7 127.0.0.1":   "127.0.0.1",
		"::1 ::ffff:127.0.0.1":  "127.0.0.1",
		"2001:db8::7 192.0.2.7": "192.0.2.7",
	} {
		var ips []netip.Addr
		for ip := range strings.FieldsSeq(list) {
			ips = append(ips, netip.MustParseAddr(ip))
		}
		if got := chooseIP(ips); got.String() != want {
			t.Errorf("of %s it chose %s, want %s", list, got, want)
		}
	}
}

func TestAVoterListensOnEachOfItsNamesAddressesEvenIfDNSHasFailedSince(t *testing.T) {
	var failure error
	ips := []netip.Addr{netip.MustParseAddr("127.0.0.2"), netip.MustParseAddr("127.0.0.3"), netip.MustParseAddr("192.0.2.7")}
	names := &resolver.Resolver{Query: func(context.Context, string) ([]netip.Addr, error) { return ips, failure }}
	names.Prefetch(t.Context(), "localhost")
	failure = errors.New("no answer")
	own, err := (&Config{Host: "localhost"}).findAddresses(names)
	require.NoError(t, err)
	port := rigtest.Ports(t, 3)
	ports, err := listen(own.listening, port, time.Minute)
	require.NoError(t, err)
	for _, ip := range ips[:2] {
		conn, err := net.Dial("tcp", netip.AddrPortFrom(ip, uint16(port)).String())
		require.NoError(t, err)
		accepted, err := ports.clients.Accept()
		require.NoError(t, errors.Join(err, conn.Close()))
		accepted.Close()
	}
	ports.close()
	if _, err := ports.clients.Accept(); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a closed port's Accept returns %v", err)
	}
}
