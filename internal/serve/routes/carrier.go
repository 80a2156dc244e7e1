package routes

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"net/netip"
	"time"
)

// The gossip's socket is the only way from one group to another, so it also carries
// messages about marks (see package marks). It authenticates them as it does its own:
//
//	datagram  77:1  payload  HMAC-SHA256:16
const carriedFormat = 77

// Carry sends a payload to one slot of a group: to where the map has it, and to its home
// address too, since after an outage either may be stale. A group that has no leader publishes no
// route, so it also goes to those of its processes that have said where they are. It never waits for the network.
func (g *Gossip) Carry(ctx context.Context, group, slot int, home string, payload []byte) {
	var datagrams [][]byte
	for _, key := range g.carrierKeys() {
		datagrams = append(datagrams, withMAC(key, payload))
	}
	g.sender.send(ctx, home, datagrams)
	if m := g.Map(); group < m.Groups() && m.Route(group).Members[slot] != home {
		g.sender.send(ctx, m.Route(group).Members[slot], datagrams)
	}
	g.mu.Lock()
	visitors := g.node.strays(time.Since(g.started), group)
	g.mu.Unlock()
	for _, addr := range visitors {
		g.sender.send(ctx, addr, datagrams)
	}
}

// AlsoCarryWith names the keys between which the fleet is changing, or none. Writes wait for what is
// carried, and hosts do not all change at once. So a payload is sent with each key, and accepted with any.
func (g *Gossip) AlsoCarryWith(keys ...[]byte) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.changingKeys = keys
}

func (g *Gossip) carrierKeys() [][]byte {
	g.mu.Lock()
	defer g.mu.Unlock()
	keys := [][]byte{g.node.Key}
	for _, key := range g.changingKeys {
		if !bytes.Equal(key, g.node.Key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func withMAC(key, payload []byte) []byte {
	body := append([]byte{carriedFormat}, payload...)
	mac := hmac.New(sha256.New, key)
	mac.Write(body)
	return mac.Sum(body)[:len(body)+macSize]
}

// deliver hands a carried payload to Config.Carried, and reports whether the datagram was of that kind.
// An answer has the key that the datagram had.
func (g *Gossip) deliver(from netip.AddrPort, datagram []byte) bool {
	if len(datagram) <= macSize || datagram[0] != carriedFormat {
		return false
	}
	payload := datagram[1 : len(datagram)-macSize]
	for _, key := range g.carrierKeys() {
		if g.node.Carried != nil && hmac.Equal(datagram, withMAC(key, payload)) {
			g.sender.hear(from)
			g.node.Carried(payload, func(answer []byte) { g.sender.sendTo(from, [][]byte{withMAC(key, answer)}) })
			break
		}
	}
	return true
}
