package routes

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/resolver"
	"example.com/muster/internal/store/keyspace"
)

// Config describes the fleet, and this process's place in it.
type Config struct {
	Layout
	// Reread returns the layout if it has changed, and otherwise nil. Run calls it
	// every few seconds, when it is awake anyway. It may be nil.
	Reread func() *Layout

	Group, Slot int
	Addr        string             // this process's client address, as it advertises it
	Names       *resolver.Resolver // may be nil

	Operators func() []ed25519.PublicKey // check claims to hash slots

	// Found is given client addresses at which processes of this group have
	// been seen, while Seek is on. They may be stale or repeated. It is called
	// on the goroutine of Run. It may be nil.
	Found func(addrs []string)
}

// A Gossip keeps one process's map up to date. Any goroutine may call its
// methods; Map, Publish and Seek never wait for the network.
type Gossip struct {
	judgedBy []ed25519.PublicKey // the operators' keys when Run last checked the unproven routes

	conn    *net.UDPConn
	codec   *codec // used only by Run
	sender  *sender
	started time.Time
	current atomic.Pointer[Map]

	mu         sync.Mutex // guards what follows, and conn's read deadline, which is its timer
	node       *node
	nextReread time.Duration
}

// New returns a Gossip that speaks through conn, a socket on the peer port:
// the one after the client port.
func New(cfg Config, conn *net.UDPConn) (*Gossip, error) {
	switch {
	case len(cfg.Key) == 0 || len(cfg.GroupKey) == 0 || len(cfg.GroupKeys) != len(cfg.Defaults):
		return nil, errors.New("routes: the fleet lacks a key to sign routing hints with")
	case cfg.Group < 0 || cfg.Group >= len(cfg.Defaults) || cfg.Slot < 0 || cfg.Slot >= slots:
		return nil, fmt.Errorf("routes: a fleet of %d groups has no group %d, slot %d", len(cfg.Defaults), cfg.Group, cfg.Slot)
	case len(cfg.Addr) > maxAddr:
		return nil, fmt.Errorf("routes: address %q is longer than %d bytes", cfg.Addr, maxAddr)
	}
	g := &Gossip{
		conn:    conn,
		codec:   newCodec(cfg.Key, cfg.Defaults),
		sender:  newSender(conn, cfg.Names),
		started: time.Now(),
		node:    newNode(cfg, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), 0),
	}
	g.current.Store(g.node.snapshot())
	return g, nil
}

// Map returns the current map, without taking a lock.
func (g *Gossip) Map() *Map { return g.current.Load() }

// Publish says who leads this process's group, and who is in it. Every voter
// that knows its leader should call it whenever that or the roster may have
// changed. Repeating a route costs a lock and a comparison.
func (g *Gossip) Publish(r Route) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if r != g.node.own {
		g.node.publish(time.Since(g.started), r)
		g.current.Store(g.node.snapshot())
		g.wakeAt(0)
	}
}

// CompareWith asks the voter at an address for what this map lacks. A process that has just
// started may be able to reach no other, if DNS is failing or out of date.
func (g *Gossip) CompareWith(addr string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.node.compareWith = addr
	g.wakeAt(0)
}

// Misdirection returns where the map sends this group's clients, if this process leads
// the group and the map has another leader or other members. Otherwise it returns "".
func (g *Gossip) Misdirection() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	own, listed := &g.node.own, g.node.current.listed[g.node.Group]
	if !g.node.leads() || own.Leader == listed.Leader && own.Members == listed.Members {
		return ""
	}
	return listed.LeaderAddr()
}

// Remember adds to the map hash slots that this process knows their groups to serve, without
// waiting for those groups' routes. So a client that it redirects finds them there.
func (g *Gossip) Remember(served []keyspace.Range) {
	g.mu.Lock()
	defer g.mu.Unlock()
	known := slices.DeleteFunc(slices.Clone(served), func(r keyspace.Range) bool { return r.Group >= len(g.node.Defaults) })
	if m := g.node.current.Keyspace.With(known...); !m.Same(g.node.current.Keyspace) {
		g.node.editable().Keyspace = m
		g.current.Store(g.node.snapshot())
	}
}

// Seek says whether this process is without a leader. While it is, it makes its
// address known to the others of its group, and looks for theirs. Repeating a
// value costs a lock and a comparison.
func (g *Gossip) Seek(seeking bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if seeking != g.node.seeking {
		g.node.seek(time.Since(g.started), seeking)
		g.wakeAt(0)
	}
}

// Strays returns where processes of a group without a leader have lately said that they are, other than in its route or in fleet.toml.
func (g *Gossip) Strays(group int) []string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if group >= len(g.node.Defaults) {
		return nil
	}
	return g.node.strays(time.Since(g.started), group)
}

// wakeAt can fail only on a closed socket, which Run finds out by itself.
func (g *Gossip) wakeAt(t time.Duration) { _ = g.conn.SetReadDeadline(g.started.Add(t)) }

// Run gossips until ctx ends, and then closes the socket and returns nil.
func (g *Gossip) Run(ctx context.Context) error {
	defer g.conn.Close()
	defer context.AfterFunc(ctx, func() { g.conn.Close() })()
	buf := make([]byte, maxFragmented)
	for {
		g.reread()
		g.work(ctx)
		g.checkIfNeeded()
		size, from, err := g.conn.ReadFromUDPAddrPort(buf)
		switch {
		case ctx.Err() != nil:
			return nil
		case err == nil:
			g.sender.sendTo(from, g.receive(from, buf[:size]))
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return fmt.Errorf("routes: %w", err)
		}
	}
}

// Reread has Run call Config.Reread at once.
func (g *Gossip) Reread() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.nextReread = 0
	g.wakeAt(0)
}

func (g *Gossip) reread() {
	g.mu.Lock()
	now := time.Since(g.started)
	due := g.node.Reread != nil && now >= g.nextReread
	if due {
		g.nextReread = now + rereadGap
	}
	g.mu.Unlock()
	if !due {
		return
	}
	defer g.judgeDeedsAgain()
	if l := g.node.Reread(); l != nil { // it reads files, so not under the lock
		g.mu.Lock()
		defer g.mu.Unlock()
		g.node.adopt(*l)
		g.node.correct(now)
		g.codec = newCodec(l.Key, l.Defaults)
		g.current.Store(g.node.snapshot())
	}
}

// judgeDeedsAgain checks the unproven routes once the operators' keys have changed. A deed may come before its key.
func (g *Gossip) judgeDeedsAgain() {
	operators := g.node.Operators()
	if slices.EqualFunc(operators, g.judgedBy, slices.Equal) {
		return
	}
	g.judgedBy = operators
	for group, listed := range g.Map().listed {
		r := groupRoute{group, listed.checked()}
		if !r.unproven || !r.shownDeed().SignedBy(operators) {
			continue
		}
		proven := *r.verified()
		proven.unproven = false
		g.mu.Lock()
		if g.node.current.listed[group] == listed {
			g.node.list(groupRoute{group, &proven})
			g.current.Store(g.node.snapshot())
		} else {
			g.judgedBy = nil // try again
		}
		g.mu.Unlock()
	}
}

// receive returns the answer to a datagram. One that is not authenticated gets none.
func (g *Gossip) receive(from netip.AddrPort, datagram []byte) [][]byte {
	m, err := g.codec.decode(datagram)
	if err != nil {
		return nil
	}
	g.sender.hear(from)
	if m.forgery {
		g.node.alarm.Store(true)
	}
	sawForgery := g.node.screen(&m, g.Map(), g.checkIfNeeded())
	g.checkIfNeeded() // a forgery that screen has exposed must not outrank what it has let through
	g.mu.Lock()
	g.node.touch.hear(time.Since(g.started), from, &m)
	answer := g.node.receive(time.Since(g.started), m)
	g.current.Store(g.node.snapshot())
	g.mu.Unlock()
	answer.forgery = sawForgery
	datagrams := g.codec.encode(g.node.sign(answer))
	if _, err := netip.ParseAddrPort(g.node.Addr); err != nil && datagrams == nil && m.digest != nil {
		return [][]byte{g.codec.empty()} // which spares the other a look-up of this voter's name
	}
	return datagrams
}

// checkIfNeeded checks every route that was left unchecked, unless this voter may go on deferring that.
func (g *Gossip) checkIfNeeded() (mayDefer bool) {
	g.mu.Lock()
	mayDefer, hasDeferredChecks := g.node.mayDefer(time.Since(g.started)), g.node.hasDeferredChecks
	g.mu.Unlock()
	if !mayDefer && hasDeferredChecks {
		for _, r := range g.Map().listed {
			r.checked()
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		g.node.finishDeferredChecks()
		g.current.Store(g.node.snapshot())
	}
	return mayDefer
}

func (g *Gossip) work(ctx context.Context) {
	g.mu.Lock()
	envelopes, wake := g.node.work(time.Since(g.started))
	g.current.Store(g.node.snapshot())
	found := g.node.found
	g.node.found = nil
	g.wakeAt(wake)
	g.mu.Unlock()

	for _, l := range envelopes {
		datagrams := g.codec.encode(g.node.sign(l.message))
		for _, addr := range l.to {
			g.sender.send(ctx, addr, datagrams)
		}
	}
	if len(found) > 0 && g.node.Found != nil {
		g.node.Found(found)
	}
}
