package sbi

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/muster/internal/lab/require"
)

// resolveAllTo gives every name some IPv4 addresses, until the test ends.
func resolveAllTo(t *testing.T, addresses ...[4]byte) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := server.ReadFrom(packet)
			var m dnsmessage.Message
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.Authoritative = true, true
			for _, a := range addresses {
				if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
					m.Answers = append(m.Answers, dnsmessage.Resource{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: a}})
				}
			}
			reply, _ := m.Pack()
			_, _ = server.WriteTo(reply, from)
		}
	}()
	usual := net.DefaultResolver
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.DialUDP("udp", nil, server.LocalAddr().(*net.UDPAddr))
	}}
	t.Cleanup(func() {
		net.DefaultResolver = usual
		server.Close()
	})
}

func TestACallbackIsRefusedOnlyIfNoneOfItsAddressesIsAllowed(t *testing.T) {
	resolveAllTo(t, [4]byte{127, 0, 0, 2}, [4]byte{127, 0, 0, 3})
	reserved, err := net.Listen("tcp", "127.0.0.1:0") // so that nobody listens on that port of every address
	require.NoError(t, err)
	defer reserved.Close()
	_, port, _ := net.SplitHostPort(reserved.Addr().String())
	for network, refused := range map[string]bool{"127.0.0.2/32": false, "127.0.0.3/32": false, "127.0.0.4/32": true} {
		err := NewCaller(Networks{netip.MustParsePrefix(network)}, nil).Post(t.Context(), "http://amf.test.:"+port, http.Header{}, nil)
		if err == nil || errors.Is(err, ErrRefused) != refused {
			t.Errorf("with %s allowed, a callback that is down gives %v", network, err)
		}
	}
}
