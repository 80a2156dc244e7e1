// Package peer carries messages between the processes of one group, and
// vouches for who sent each.
//
// A link is a mutual TLS connection. The certificate gives the other side's
// fleet, group and slot, but it lies on a disk and so proves nothing about
// which copy is speaking. For that each side signs the connection with its
// boot key, which exists only in memory. This package decides nothing with
// what it learns: whether a sender may count is for the roster's gate.
//
// Delivery is best effort. Messages may be lost, and reordered when one link
// takes over from another, but are never altered or misattributed.
package peer

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

const (
	// maxCallers bounds the links that holders of one slot's certificate can
	// open to us. They cannot crowd out the links that we dial ourselves.
	maxCallers = 8
	// maxHandshakes bounds the callers that have yet to prove anything.
	maxHandshakes = 256
	// complaintGap is the least time between log lines about bad peers.
	complaintGap = 5 * time.Second
)

// Config says who we are and whom to trust.
type Config struct {
	Group int
	// TLS must demand version 1.3 and the certificate of a voter of our fleet.
	// It should accept any group's, so that a probe can tell when another
	// group's voter has taken an address.
	TLS *tls.Config
	// Identify reads a verified certificate.
	Identify func(*x509.Certificate) (fleet.Voter, error)
	// Names defaults to resolver.Default.
	Names *resolver.Resolver
	// Knows reports whether a process has a part in the group. Others are limited: see strangers.go.
	// It is called on the loop. If it is nil, nobody is limited.
	Knows func(roster.BootKey) bool
	// Neighbours returns the peer ports at which other voters of the fleet may listen on p's machine,
	// the likeliest first. It is called off the loop. It may be nil.
	Neighbours func(p roster.Process) []uint16
	// ChecksClientPorts has Locate try the client port too.
	ChecksClientPorts bool
	// BootList is set in a pod that has an IP address of its own. See successor.go.
	BootList *BootList
	// IsMember, if set, reports whether this process runs a Raft node. It is called on the loop.
	IsMember func() bool
	// Across, if set, is given each connection that the other side has opened with DialAcross. It is called off the loop.
	Across func(*tls.Conn, fleet.Voter)
	Log    *slog.Logger
}

// A Receiver is told, on the loop, what the transport learns.
type Receiver interface {
	// Receive takes a message, which is valid only during the call. An error
	// means that it was malformed, and closes the link.
	Receive(from roster.Process, message []byte) error
	// Disconnected reports that a process hung up the last link to it. This
	// is a good reason to suspect its death, and no proof.
	Disconnected(roster.BootKey)
	// Probed gives the verdict of a Probe.
	Probed(p roster.Process, found roster.Presence)
	// Knocked gives the result of a Knock.
	Knocked(p roster.Process, accepted bool)
	// Located gives the result of a Locate.
	Located(p roster.Process, atName, atBound roster.Presence)
}

// Stats are counts since the process started, and the links open now.
type Stats struct {
	Links        int
	MessagesSent uint64
	BytesSent    uint64
	Dropped      uint64 // messages given up for want of a link, or of room on one
	Rejected     uint64 // connections with a bad certificate, hello or message
}

// A Transport is one process's links. Except for Serve, its methods belong to
// the loop.
type Transport struct {
	cfg      Config
	loop     *loop.Loop
	receiver Receiver

	links                       []*link // few enough to search; in order of rank
	addresses                   map[string]*address
	probing, knocking, locating map[roster.Process]bool
	stats                       Stats
	// strangersPaidAt is, for each slot, when its strangers' charges will have run off.
	strangersPaidAt [roster.MaxSlots]time.Duration
	// revoked is the last function given to Revoke, if any.
	revoked func(*x509.Certificate) bool

	// Handshakes use these from their own goroutines.
	id         atomic.Pointer[identity]
	rejected   atomic.Uint64
	complaints rate.Sometimes
}

// New returns a transport. Call Become before anything else.
func New(l *loop.Loop, cfg Config, receiver Receiver) *Transport {
	cfg.Names = cmp.Or(cfg.Names, resolver.Default)
	return &Transport{
		cfg:        cfg,
		loop:       l,
		receiver:   receiver,
		addresses:  make(map[string]*address),
		probing:    make(map[roster.Process]bool),
		knocking:   make(map[roster.Process]bool),
		locating:   make(map[roster.Process]bool),
		complaints: rate.Sometimes{Interval: complaintGap},
	}
}

// Become makes the transport speak as self. If that is a new incarnation,
// every link and waiting message of the old one is dropped.
func (t *Transport) Become(self roster.Process, key ed25519.PrivateKey) {
	if old := t.id.Load(); old != nil && old.self == self {
		return
	}
	t.id.Store(&identity{key: key, self: self})
	go t.leaveTrace(self.Boot)
	for len(t.links) > 0 {
		t.links[0].drop()
	}
	for _, a := range t.addresses {
		a.waiting, a.backlog = nil, 0
	}
}

// Revoke drops the links of processes whose certificates have been revoked since their handshakes.
// It also refuses those whose certificates have been checked, and whose hellos are still to come.
func (t *Transport) Revoke(revoked func(*x509.Certificate) bool) {
	t.revoked = revoked
	for _, l := range slices.Clone(t.links) {
		if revoked(l.cert) {
			l.drop()
		}
	}
}

// Serve accepts links on ln until it is closed. Others take a vacant
// port as proof that the voter is gone, so ln must be open from before
// the voter's first message until it has stopped for good.
func (t *Transport) Serve(ln net.Listener) {
	config := withProtocols(t.cfg.TLS, vacancyProtocol, successorProtocol)
	if t.cfg.Across != nil {
		config.NextProtos = append(config.NextProtos, witnessProtocol)
	}
	loop.Accept(ln, maxHandshakes, t.cfg.Log, func(nc *loop.Socket) {
		id := t.id.Load()
		conn := tls.Server(prepare(nc), config)
		named, err := t.identify(conn)
		if err == nil && goesAcross(conn) {
			t.cfg.Across(trustAcross(conn), named)
			return
		}
		var found proof
		if err == nil {
			found, err = t.handshake(conn, listener, id)
		}
		if err != nil {
			conn.Close()
			t.reject(nc.RemoteAddr().String(), err)
			return
		}
		t.loop.Post(func() { t.adopt(id, found, nil) })
	})
}

// Send sends the message that encode appends, at the end of this turn. It goes
// to the process with to's boot key if there is a link to it, and otherwise to
// whoever is at to's bound address and whoever is at its name.
func (t *Transport) Send(to roster.Process, encode func([]byte) []byte) {
	if l := t.linkForSending(to.Boot); l != nil {
		l.send(encode)
	} else {
		t.Broadcast([]roster.Process{to}, encode)
	}
}

// Broadcast is Send for several entries. A process that more than one of them
// leads to gets the message once.
func (t *Transport) Broadcast(to []roster.Process, encode func([]byte) []byte) {
	m := &envelope{message: encode(nil)}
	for _, p := range to {
		if l := t.linkForSending(p.Boot); l != nil {
			m.sendOver(l)
		} else {
			t.sendByAddress(p, m)
		}
	}
}

// Stats returns the transport's counts.
func (t *Transport) Stats() Stats {
	s := t.stats
	s.Links, s.Rejected = len(t.links), t.rejected.Load()
	return s
}

func (t *Transport) linkTo(boot roster.BootKey) *link {
	for _, l := range t.links {
		if l.from.Boot == boot {
			return l
		}
	}
	return nil
}

// adopt makes a link of a connection on which we introduced ourselves as id.
// It returns nil if that incarnation has ended since, or has dialled itself, or the certificate is revoked.
func (t *Transport) adopt(id *identity, p proof, dialed *address) *link {
	cert := p.conn.ConnectionState().PeerCertificates[0]
	if id != t.id.Load() || p.from.Boot == id.self.Boot || t.revoked != nil && t.revoked(cert) {
		go p.conn.Close()
		return nil
	}
	if dialed == nil {
		t.makeRoom(p.from.Slot)
	}
	l := &link{t: t, from: p.from, rank: p.rank, dialed: dialed, heard: t.loop.Now()}
	l.remote = unmap(p.conn.RemoteAddr().(*net.TCPAddr).AddrPort())
	l.cert = cert
	t.loop.Adopt(p.conn, loop.Urgent, func(c *loop.Conn) loop.Handler {
		l.conn = c
		return l
	})
	at := 0
	for at < len(t.links) && t.links[at].rank < l.rank {
		at++
	}
	t.links = slices.Insert(t.links, at, l)
	t.forward(l)
	return l
}

// makeRoom drops the quietest of a slot's callers if it has too many.
func (t *Transport) makeRoom(slot int) {
	var quietest *link
	callers := 0
	for _, l := range t.links {
		if l.dialed == nil && l.from.Slot == slot {
			callers++
			if quietest == nil || l.heard < quietest.heard {
				quietest = l
			}
		}
	}
	if callers == maxCallers {
		quietest.drop()
	}
}

func (t *Transport) forget(l *link) {
	t.links = slices.DeleteFunc(t.links, func(other *link) bool { return other == l })
	t.detach(l)
}

// reject counts and logs a connection that went wrong, unless it only went
// away, as probes, port checks and dying processes do. Any goroutine may call it.
func (t *Transport) reject(addr string, err error) {
	var op *net.OpError
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.As(err, &op) && (op.Op == "read" || op.Op == "write") {
		return
	}
	t.rejected.Add(1)
	t.complaints.Do(func() {
		t.cfg.Log.Warn("rejected a peer; every voter needs its own certificate from this fleet's `muster init`",
			"peer", addr, "error", err)
	})
}
