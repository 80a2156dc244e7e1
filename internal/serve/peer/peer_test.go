package peer

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

var must = require.NoError

const patience = 30 * time.Second

func newFleet(t testing.TB) *fleet.Config {
	t.Helper()
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 2})
	must(t, err)
	return f
}

// A node is a transport on its own loop, with channels for what it is told.
type node struct {
	*Transport
	self      roster.Process
	ln        net.Listener
	messages  chan message
	hangUps   chan roster.BootKey
	verdicts  chan roster.Presence
	knocks    chan bool
	locations chan [2]roster.Presence
	// names maps host names to IP addresses, for this node alone.
	names sync.Map
}

type message struct {
	from roster.Process
	text string
}

func (n *node) Receive(from roster.Process, m []byte) error {
	if string(m) == "malformed" {
		return errors.New("malformed")
	}
	n.messages <- message{from, string(m)}
	return nil
}

func (n *node) Disconnected(boot roster.BootKey)               { n.hangUps <- boot }
func (n *node) Probed(_ roster.Process, found roster.Presence) { n.verdicts <- found }

func (n *node) Knocked(_ roster.Process, accepted bool) { n.knocks <- accepted }

func (n *node) Located(_ roster.Process, atName, atBound roster.Presence) {
	n.locations <- [2]roster.Presence{atName, atBound}
}

func (n *node) lookUp(_ context.Context, host string) ([]netip.Addr, error) {
	if ip, ok := n.names.Load(host); ok {
		return []netip.Addr{netip.MustParseAddr(ip.(string))}, nil
	}
	return nil, &net.DNSError{IsNotFound: true}
}

// listen returns a peer listener, and the process that would be behind it.
func listen(t *testing.T, addr string) (net.Listener, roster.Process) {
	t.Helper()
	ln, err := net.Listen("tcp", addr)
	must(t, err)
	t.Cleanup(func() { ln.Close() })
	port := ln.Addr().(*net.TCPAddr).Port - fleet.PeerOffset
	return ln, roster.Process{Addr: "127.0.0.1:" + strconv.Itoa(port), Bound: ln.Addr().String()}
}

func startNode(t *testing.T, f *fleet.Config, group, slot int, edits ...func(*Config)) *node {
	t.Helper()
	return startNodeAt(t, f, group, slot, "127.0.0.1:0", edits...)
}

func startNodeAt(t *testing.T, f *fleet.Config, group, slot int, bound string, edits ...func(*Config)) *node {
	t.Helper()
	credentials, err := f.Credentials(group, slot)
	must(t, err)
	l, err := loop.New()
	must(t, err)
	n := &node{messages: make(chan message, 1024), hangUps: make(chan roster.BootKey, 64), verdicts: make(chan roster.Presence, 1), knocks: make(chan bool, 1), locations: make(chan [2]roster.Presence, 1)}
	n.ln, n.self = listen(t, bound)
	n.self.Slot = slot
	n.Transport = New(l, Config{Group: group, TLS: credentials.PeerTLS(), Identify: f.Identify, Names: &resolver.Resolver{Query: n.lookUp}, Log: slog.New(slog.DiscardHandler)}, n)
	for _, edit := range edits {
		edit(&n.cfg)
	}
	go l.Run(func() loop.Sleep { return loop.Sleep{Until: time.Hour} })
	t.Cleanup(n.kill)
	n.reincarnate()
	go n.Serve(n.ln)
	return n
}

func (n *node) do(f func()) {
	done := make(chan struct{})
	n.loop.Post(func() { f(); close(done) })
	<-done
}

func (n *node) reincarnate() {
	public, key, _ := ed25519.GenerateKey(nil)
	n.self.Boot = roster.BootKey(public)
	n.do(func() { n.Become(n.self, key) })
}

func (n *node) kill() {
	n.ln.Close()
	n.loop.Post(n.loop.Stop)
	<-n.loop.Done()
}

func (n *node) send(to roster.Process, text string) {
	n.do(func() { n.Send(to, envelope{message: []byte(text)}.encode) })
}

func (n *node) counts() (s Stats) {
	n.do(func() { s = n.Stats() })
	return s
}

func (n *node) expect(t *testing.T, from *node, text string) {
	t.Helper()
	if got := next(t, n.messages); got != (message{from.self, text}) {
		t.Fatalf("got %.40q from %v, want %.40q from %v", got.text, got.from, text, from.self)
	}
}

// call opens a link to n by hand, as another process with caller's certificate.
func call(t *testing.T, caller, n *node) *tls.Conn {
	t.Helper()
	public, key, _ := ed25519.GenerateKey(nil)
	id := &identity{key, caller.self}
	id.self.Boot = roster.BootKey(public)
	conn, err := caller.connect(n.self.Bound)
	if err == nil {
		_, err = caller.handshake(conn, dialer, id)
	}
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn
}

func next[T any](t *testing.T, c <-chan T) T {
	t.Helper()
	select {
	case v := <-c:
		return v
	case <-time.After(patience):
		t.Fatal("nothing arrived")
		panic("unreachable")
	}
}

func TestOneDialCarriesMessagesBothWaysInOrder(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	texts := []string{"first", "", string(bytes.Repeat([]byte("large"), 1<<20))}
	for _, text := range texts {
		a.send(roster.Process{Addr: b.self.Addr}, text)
	}
	for _, text := range texts {
		b.expect(t, a, text)
	}
	b.send(roster.Process{Boot: a.self.Boot}, "by key alone")
	a.expect(t, b, "by key alone")
}

func TestACopyOfACertificateDoesNotGetTheOriginalsMessages(t *testing.T) {
	f := newFleet(t)
	leader, original, clone := startNode(t, f, 0, 0), startNode(t, f, 0, 1), startNode(t, f, 0, 1)
	clone.self.Addr = original.self.Addr
	clone.reincarnate()
	for _, n := range []*node{original, clone} {
		n.send(leader.self, "here")
		leader.expect(t, n, "here")
	}
	leader.send(original.self, "to the original")
	leader.send(clone.self, "to the clone")
	original.expect(t, leader, "to the original")
	clone.expect(t, leader, "to the clone")
}

func TestANewIncarnationHangsUpAndIsKnownByItsNewKey(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	a.send(b.self, "old")
	b.expect(t, a, "old")
	old := a.self
	a.reincarnate()
	if got := next(t, b.hangUps); got != old.Boot {
		t.Errorf("%v hung up, want %v", got, old.Boot)
	}
	a.send(b.self, "new")
	b.expect(t, a, "new")
	if len(a.hangUps) > 0 {
		t.Error("our own hanging up was reported as the other side's")
	}
}

func TestOutsidersAreRejected(t *testing.T) {
	f := newFleet(t)
	// The outsider is willing: it is for n to refuse.
	willing := func(c *Config) { c.TLS.VerifyConnection, c.Identify, c.Group = nil, f.Identify, 0 }
	for name, outsider := range map[string]*node{"other group": startNode(t, f, 1, 0, willing), "other fleet": startNode(t, newFleet(t), 0, 0, willing)} {
		t.Run(name, func(t *testing.T) {
			n := startNode(t, f, 0, 1)
			outsider.send(n.self, "let me in")
			require.Eventually(t, patience, "a rejection", func() bool { return n.counts().Rejected > 0 })
			if len(n.messages) > 0 || n.counts().Links > 0 {
				t.Error("the outsider was heard")
			}
		})
	}
}

func TestAMessageThatIsTooLongIsDroppedAndTheLinkGoesOn(t *testing.T) {
	before := AppendFrame(nil, envelope{message: []byte("before")}.encode)
	frames := AppendFrame(before, envelope{message: make([]byte, MaxMessage+1)}.encode)
	if message, rest, err := CutFrame(frames); string(message) != "before" || len(rest) > 0 || err != nil {
		t.Errorf("the link carries %q and %d more bytes: %v", message, len(rest), err)
	}
}

func TestBadFramesCloseTheLink(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	for name, frame := range map[string][]byte{
		"oversized": binary.BigEndian.AppendUint32(nil, MaxMessage+1),
		"malformed": AppendFrame(nil, envelope{message: []byte("malformed")}.encode),
	} {
		conn := call(t, a, b)
		conn.Write(AppendFrame(frame, envelope{message: []byte("after")}.encode))
		conn.SetReadDeadline(time.Now().Add(patience))
		if _, err := io.ReadAll(conn); err != nil {
			t.Errorf("%s: the link stayed open: %v", name, err)
		}
	}
	if len(b.messages) > 0 || b.counts().Rejected != 2 {
		t.Errorf("%d messages were delivered and %d links rejected, want 0 and 2", len(b.messages), b.counts().Rejected)
	}
}

func TestOneCertificateCannotHoldManyLinks(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	b.send(a.self, "dialled")
	a.expect(t, b, "dialled")
	for range 3 * maxCallers {
		call(t, a, b)
	}
	require.Eventually(t, patience, "the links to settle", func() bool { return b.counts().Links == maxCallers+1 })
	if len(a.hangUps) > 0 {
		t.Error("callers crowded out a link that was dialled")
	}
}

func TestAPeerThatNeverReadsCostsBoundedMemoryAndThenItsLink(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	call(t, a, b)
	require.Eventually(t, patience, "the link", func() bool { return b.counts().Links == 1 })
	b.do(func() {
		l, m := b.links[0], envelope{message: make([]byte, 1<<20)}
		for range 64 {
			l.send(m.encode)
		}
		if l.conn.Unsent() > maxOutbox+len(m.message) {
			t.Errorf("%d bytes wait for a peer that does not read", l.conn.Unsent())
		}
	})
	require.Eventually(t, patience, "the link to time out", func() bool { return b.counts().Links == 0 })
	if len(b.hangUps) > 0 {
		t.Error("silence was reported as hanging up")
	}
}

func TestDiallingResumesWhenAListenerAppears(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 1), startNode(t, f, 0, 2)
	b.ln.Close()
	a.send(b.self, "lost")
	require.Eventually(t, patience, "the dial to fail", func() bool { return a.counts().Dropped == 1 })
	ln, _ := listen(t, b.self.Bound)
	go b.Serve(ln)
	a.send(b.self, "found")
	b.expect(t, a, "found")
}

func TestProbeTakesOnlyRefusalOrAnotherProcessAsEvidence(t *testing.T) {
	f := newFleet(t)
	prober, live := startNode(t, f, 0, 0), startNode(t, f, 0, 1)
	at := func(bound string) roster.Process {
		return roster.Process{Slot: 1, Boot: roster.BootKey{1}, Bound: bound}
	}
	closed, refusing := listen(t, "127.0.0.1:0")
	_, frozen := listen(t, "127.0.0.1:0")
	rude, hangingUp := listen(t, "127.0.0.1:0")
	go loop.Accept(rude, 1, nil, func(nc *loop.Socket) { nc.Close() })
	otherGroup, otherFleet := startNode(t, f, 1, 1), startNode(t, newFleet(t), 0, 1)
	closed.Close()
	_, port, _ := net.SplitHostPort(refusing.Bound)
	for _, c := range []struct {
		name string
		p    roster.Process
		want roster.Presence
	}{
		{"refused", at(refusing.Bound), roster.Gone},
		{"another boot key", at(live.self.Bound), roster.Gone},
		{"another group", at(otherGroup.self.Bound), roster.Gone},
		{"alive", live.self, roster.Alive},
		{"frozen", at(frozen.Bound), roster.Unknown},
		{"hangs up", at(hangingUp.Bound), roster.Unknown},
		{"unverifiable", at(otherFleet.self.Bound), roster.Unknown},
		{"a name", at("localhost:" + port), roster.Unknown},
		{"a wildcard", at("0.0.0.0:" + port), roster.Unknown},
	} {
		prober.do(func() { prober.Probe(c.p) })
		if found := next(t, prober.verdicts); found != c.want {
			t.Errorf("%s: found %v, want %v", c.name, found, c.want)
		}
	}
	if len(live.hangUps) > 0 {
		t.Error("a probe was taken for a link")
	}
	if refusing.BoundFor(roster.Process{Bound: "192.0.2.1:7001"}) {
		t.Error("this machine's loopback was taken for another's")
	}
}

func TestAWornLinkIsReplacedWithNoHangUp(t *testing.T) {
	f := newFleet(t)
	a, b := startNode(t, f, 0, 0), startNode(t, f, 0, 1)
	a.send(b.self, "first")
	b.expect(t, a, "first")
	for round := range 4 * maxCallers {
		from, to := a, b
		if round%2 == 1 {
			from, to = b, a
		}
		from.do(func() {
			for _, l := range from.links {
				l.sent = wornAfter
			}
		})
		require.Eventually(t, patience, "it sends on a fresh link", func() (isFresh bool) {
			from.send(to.self, "next")
			to.expect(t, from, "next")
			from.do(func() {
				isFresh = slices.ContainsFunc(from.links, func(l *link) bool { return l.sent > 0 && !l.isWorn() })
			})
			return isFresh
		})
	}
	if links := a.counts().Links; links > maxCallers+2 || len(a.hangUps)+len(b.hangUps) > 0 {
		t.Errorf("there are %d links, and %d and %d hang-ups", links, len(a.hangUps), len(b.hangUps))
	}
}
