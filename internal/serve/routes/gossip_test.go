package routes

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

var must = require.NoError

// listen opens a socket and returns the client address that goes with it.
func listen(t testing.TB, host string) (*net.UDPConn, string) {
	conn, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	return conn, fmt.Sprintf("%s:%d", host, conn.LocalAddr().(*net.UDPAddr).Port-1)
}

func groupKey(group int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(fmt.Appendf(nil, "%32d", group))
}

var operatorKey = groupKey(-1)

var groupKeys = sync.OnceValue(func() (keys []ed25519.PublicKey) {
	for group := range grownFleet {
		keys = append(keys, groupKey(group).Public().(ed25519.PublicKey))
	}
	return keys
})

func withKeys(cfg Config) Config {
	cfg.Key, cfg.GroupKey, cfg.GroupKeys = testKey, groupKey(cfg.Group), groupKeys()[:len(cfg.Defaults)]
	cfg.Operators = func() []ed25519.PublicKey { return []ed25519.PublicKey{operatorKey.Public().(ed25519.PublicKey)} }
	return cfg
}

func run(t testing.TB, cfg Config, conn *net.UDPConn) *Gossip {
	g, err := New(withKeys(cfg), conn)
	must(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- g.Run(ctx) }()
	t.Cleanup(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
	return g
}

// runFleet starts a Gossip on a real socket for every voter.
func runFleet(t testing.TB, groups int, host string) (defaults []Route, fleet []*Gossip) {
	defaults = make([]Route, groups)
	conns := make([]*net.UDPConn, slots*groups)
	for i := range conns {
		conns[i], defaults[i/slots].Members[i%slots] = listen(t, host)
	}
	for i, conn := range conns {
		group, slot := i/slots, i%slots
		cfg := Config{Layout: Layout{Defaults: defaults}, Group: group, Slot: slot, Addr: defaults[group].Members[slot]}
		fleet = append(fleet, run(t, cfg, conn))
	}
	return defaults, fleet
}

func allAgree(fleet []*Gossip, want ...groupRoute) func() bool {
	return func() bool {
		fleet = slices.DeleteFunc(slices.Clone(fleet), func(g *Gossip) bool { return agrees(g.Map(), want) })
		return len(fleet) == 0
	}
}

func TestOverRealSockets(t *testing.T) {
	for _, host := range []string{"127.0.0.1", "localhost"} {
		t.Run(host, func(t *testing.T) {
			defaults, fleet := runFleet(t, 4, host)

			// Five new processes for group 1 find each other...
			var mu sync.Mutex
			found := make(map[string]bool)
			moved := elected(defaults[1], 2)
			for slot := range slots {
				conn, addr := listen(t, host)
				g := run(t, Config{Layout: Layout{Defaults: defaults}, Group: 1, Slot: slot, Addr: addr, Found: func(addrs []string) {
					mu.Lock()
					defer mu.Unlock()
					for _, other := range addrs {
						found[addr+other] = true
					}
				}}, conn)
				g.Seek(true)
				moved.Members[slot], fleet[slots+slot] = addr, g
			}
			require.Eventually(t, time.Minute, "the first finds the rest", func() bool {
				mu.Lock()
				defer mu.Unlock()
				return !slices.ContainsFunc(moved.Members[1:], func(addr string) bool { return !found[moved.Members[0]+addr] })
			})

			// ...elect a leader, and tell the fleet.
			fleet[slots+moved.Leader].Publish(moved)
			require.Eventually(t, time.Minute, "everyone knows", allAgree(fleet, groupRoute{1, &moved}))
		})
	}
}

func TestOnlyAGroupItselfCanSayWhereItIs(t *testing.T) {
	defaults := testDefaults(3, 7000)
	conn, _ := listen(t, "127.0.0.1")
	newVoter := func() *Gossip {
		g, err := New(withKeys(Config{Layout: Layout{Defaults: defaults}}), conn)
		must(t, err)
		return g
	}
	// A voter checks signatures sooner once it has met a forgery, so each route goes to both kinds.
	wary := newVoter()
	// believers has one group sign a route, which may be altered on its way.
	believers := func(signer int, alter func(*groupRoute)) (n int) {
		r := elected(defaults[1], 2)
		cfg := withKeys(Config{Layout: Layout{Defaults: defaults}, Group: signer})
		m := cfg.sign(message{routes: []groupRoute{{1, &r}}})
		alter(&m.routes[0])
		for _, g := range []*Gossip{newVoter(), wary} {
			g.receive(netip.AddrPort{}, g.codec.encode(m)[0])
			if g.Map().Route(m.routes[0].group).Stamp != (Stamp{}) {
				n++
			}
		}
		return n
	}
	for what, alter := range map[string]func(*groupRoute){
		"no signature":    func(r *groupRoute) { r.signature = signature{} },
		"another address": func(r *groupRoute) { r.Members[r.Leader] = "elsewhere:7000" },
		"another leader":  func(r *groupRoute) { r.Leader = 0 },
		"a later stamp":   func(r *groupRoute) { r.Stamp.Term++ },
		"another group":   func(r *groupRoute) { r.group = 2 },
	} {
		if believers(1, alter) > 0 {
			t.Errorf("a route with %s was believed", what)
		}
	}
	if believers(2, func(*groupRoute) {}) > 0 {
		t.Error("one group spoke for another")
	}
	if believers(1, func(*groupRoute) {}) != 2 {
		t.Error("a group's own route was not believed")
	}
}
