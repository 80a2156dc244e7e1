package resolver

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"example.com/muster/internal/lab/bubble"
	"example.com/muster/internal/lab/require"
)

var must = require.NoError

// fakeDNS answers every query with some IP addresses, or is "silent", "failing" or "ignorant".
type fakeDNS struct {
	answer  atomic.Value
	queries atomic.Int64
}

func newFake(answer string) (*Resolver, *fakeDNS) {
	dns := new(fakeDNS)
	dns.answer.Store(answer)
	return &Resolver{Query: dns.query}, dns
}

func (d *fakeDNS) query(ctx context.Context, _ string) (addrs []netip.Addr, err error) {
	d.queries.Add(1)
	answer := d.answer.Load().(string)
	switch answer {
	case "silent":
		<-ctx.Done()
		return nil, ctx.Err()
	case "failing", "ignorant":
		return nil, &net.DNSError{Err: answer, IsNotFound: answer == "ignorant"}
	}
	for ip := range strings.FieldsSeq(answer) {
		addrs = append(addrs, netip.MustParseAddr(ip))
	}
	return addrs, nil
}

// listen returns the address of a port of the host "pod".
func listen(t *testing.T, ip string) string {
	ln, err := net.Listen("tcp", ip+":0")
	must(t, err)
	t.Cleanup(func() { ln.Close() })
	return "pod" + strings.TrimPrefix(ln.Addr().String(), ip)
}

// dial makes a fresh query, and returns the IP addresses that the connection was from and to.
func dial(t *testing.T, r *Resolver, addr string) (from, to string, err error) {
	r.ask("pod", 0)
	conn, err := r.DialContext(t.Context(), "tcp", addr)
	if err != nil {
		return "", "", err
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.TCPAddr).IP.String(), conn.RemoteAddr().(*net.TCPAddr).IP.String(), nil
}

func TestADialUsesTheLastKnownAddressUnlessDNSDeniesTheName(t *testing.T) {
	addr := listen(t, "127.0.0.2")
	for fault, connects := range map[string]bool{"silent": true, "failing": true, "ignorant": false} {
		r, dns := newFake("127.0.0.2")
		r.Prefetch(t.Context(), "pod")
		dns.answer.Store(fault)
		if _, _, err := dial(t, r, addr); (err == nil) != connects || !connects && !IsNotFound(err) {
			t.Errorf("DNS is %s, and the dial returns %v", fault, err)
		}
	}
}

func TestADialTriesEveryAddressAndComesFromTheSource(t *testing.T) {
	r, _ := newFake("127.0.0.2 127.0.0.3 ::1")
	r.Source = netip.MustParseAddr("127.0.0.9")
	from, to, err := dial(t, r, listen(t, "127.0.0.3"))
	if from != "127.0.0.9" || to != "127.0.0.3" {
		t.Fatalf("connected from %q to %q: %v", from, to, err)
	}
}

func TestANewProcessKnowsTheSavedAddresses(t *testing.T) {
	dir, addr := t.TempDir(), listen(t, "127.0.0.2")
	first, _ := newFake("127.0.0.2")
	first.Prefetch(t.Context(), "pod")
	must(t, first.Save(dir))

	second, _ := newFake("failing")
	if _, _, err := dial(t, second, addr); err == nil || !strings.Contains(err.Error(), "DNS fails for pod") {
		t.Fatalf("with no address to try, the dial returns %v", err)
	}
	second.Load(dir)
	_, _, err := dial(t, second, addr)
	must(t, err)
}

func TestTroubleLastsFromASlowQueryToAPromptAnswer(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r, dns := newFake("silent")
		for range 100 {
			r.ask("pod", 0)
		}
		time.Sleep(2 * slowAnswer)
		if !errors.Is(r.Trouble(), context.DeadlineExceeded) || dns.queries.Load() != 1 {
			t.Fatalf("after %d queries, the trouble is %v", dns.queries.Load(), r.Trouble())
		}
		dns.answer.Store("10.0.0.1")
		_, err := r.LookUp(t.Context(), "pod", 0)
		must(t, err)
		time.Sleep(time.Hour) // in which the first query fails
		if r.Trouble() != nil || r.Known("pod") == nil || dns.queries.Load() != 2 {
			t.Fatalf("after %d queries, it knows %v, and the trouble is %v", dns.queries.Load(), r.Known("pod"), r.Trouble())
		}
	})
}

// nameServer returns the address of a server that gives every name one IP address, or of one that is silent.
func nameServer(t *testing.T, answers bool) string {
	conn, err := net.ListenPacket("udp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	go func() {
		for packet := make([]byte, 1500); answers; {
			var m dnsmessage.Message
			n, asker, err := conn.ReadFrom(packet)
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.Authoritative = true, true
			if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
				header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
				m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{10, 0, 0, 1}}}}
			}
			reply, _ := m.Pack()
			conn.WriteTo(reply, asker)
		}
	}()
	return conn.LocalAddr().String()
}

func TestASecondNameServerAnswersForADeadOne(t *testing.T) {
	others := []string{nameServer(t, false), nameServer(t, true)}
	addrs, err := askInTurn(t.Context(), "pod.example.test.", only(nameServer(t, false)), func() []string { return others })
	if len(addrs) != 1 {
		t.Fatalf("found %v: %v", addrs, err)
	}
	conf := "# nameserver 10.0.0.9\nnameserver 10.0.0.1\nsearch a b\nnameserver\tfd00::2\nnameserver 10.0.0.3\nnameserver 10.0.0.4"
	if got := laterServers(conf); !slices.Equal(got, []string{"[fd00::2]:53", "10.0.0.3:53"}) {
		t.Fatalf("the later servers are %v", got)
	}
}

// An operator's command takes a plain refusal to mean that the voter has stopped.
func TestARefusalAtAnAddressThatDNSCannotConfirmIsBlamedOnDNS(t *testing.T) {
	addr := listen(t, "127.0.0.2")
	for answer, blamed := range map[string]bool{"127.0.0.3": false, "failing": true, "silent": true} {
		r, dns := newFake("127.0.0.3")
		r.Prefetch(t.Context(), "pod")
		dns.answer.Store(answer)
		_, _, err := dial(t, r, addr)
		if _, is := errors.AsType[*Error](err); is != blamed || err == nil {
			t.Errorf("with the answer %q, the dial's error is %v", answer, err)
		}
	}
}
