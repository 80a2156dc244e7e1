package routes

import (
	"context"
	"errors"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
)

func TestDatagramsFollowANameThatMovesAndOutlastDNS(t *testing.T) {
	from, _ := listen(t, "127.0.0.1")
	to, addr := listen(t, "127.0.0.1")
	var answer atomic.Value
	answer.Store("127.0.0.2")
	names := &resolver.Resolver{Query: func(context.Context, string) ([]netip.Addr, error) {
		ip, err := netip.ParseAddr(answer.Load().(string))
		return []netip.Addr{ip}, err
	}}
	names.Prefetch(t.Context(), "pod")
	s := newSender(from, names)
	arrives := func(text string) func() bool {
		return func() bool {
			s.send(t.Context(), strings.Replace(addr, "127.0.0.1", "pod", 1), [][]byte{[]byte(text)})
			buf := make([]byte, 100)
			deadlineErr := to.SetReadDeadline(time.Now().Add(50 * time.Millisecond))
			n, err := to.Read(buf)
			return errors.Join(err, deadlineErr) == nil && string(buf[:n]) == text
		}
	}
	answer.Store("127.0.0.1")
	require.Eventually(t, time.Minute, "a datagram at the new address", arrives("moved"))
	answer.Store("no answer")
	require.Eventually(t, time.Minute, "a failed look-up", func() bool { arrives("failing")(); return names.Trouble() != nil })
	require.Eventually(t, time.Minute, "a datagram without DNS", arrives("failed"))
}

func TestDeadHostsLeaveRoomInTheSocketForLiveOnes(t *testing.T) {
	conn, _ := listen(t, "127.0.0.1")
	bubble.Test(t, func(t *testing.T) {
		const buffer, charge, deadHosts = 212992, 1 << 10, 6
		s, queued := newSocket(conn), 0
		s.queued = func() int { return queued }
		live := netip.MustParseAddrPort("10.0.0.100:7001")
		for range 3000 { // milliseconds, after which ARP gives up
			for host := range byte(deadHosts) {
				if s.admit(netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), 7001)) {
					queued += charge
				}
			}
			if !s.admit(live) || queued >= buffer {
				t.Fatalf("with %d bytes queued, a datagram to a live host is dropped", queued)
			}
			s.hear(live)
			time.Sleep(time.Millisecond)
		}
	})
}
