package routes

import (
	"net/netip"
	"testing"
	"time"
)

func TestOnlyAuthenticPayloadsAreDelivered(t *testing.T) {
	var delivered []string
	withKey := func(key string) *Gossip {
		conn, _ := listen(t, "127.0.0.1")
		return &Gossip{sender: newSender(conn, nil), node: &node{Config: Config{Layout: Layout{Key: []byte(key)}, Carried: func(payload []byte, _ func([]byte)) {
			delivered = append(delivered, string(payload))
		}}}}
	}
	g := withKey("ours")
	altered := withMAC(g.node.Key, []byte("altered"))
	altered[1]++
	for _, datagram := range [][]byte{withMAC([]byte("theirs"), []byte("foreign")), altered, {carriedFormat}, {}, withMAC(g.node.Key, []byte("genuine"))} {
		g.deliver(netip.AddrPort{}, datagram)
	}
	if len(delivered) != 1 || delivered[0] != "genuine" {
		t.Errorf("delivered %q", delivered)
	}
}

// One host has taken the second step of a change of hints.key. The other has taken only the first, or neither.
func TestPayloadsAreCarriedWhileTheHostsChangeTheirKey(t *testing.T) {
	before, after := []byte("before"), []byte("after")
	for name, behindKnows := range map[string][][]byte{"one step behind": {before, after}, "two steps behind": nil} {
		t.Run(name, func(t *testing.T) {
			start := func(key []byte, changing ...[]byte) (*Gossip, string) {
				conn, addr := listen(t, "127.0.0.1")
				g := &Gossip{conn: conn, sender: newSender(conn, nil), node: &node{Config: Config{Layout: Layout{Key: key}}}}
				g.current.Store(NewMap([]Route{{Members: [slots]string{addr}}}))
				g.AlsoCarryWith(changing...)
				return g, addr
			}
			// take reads datagrams until one is accepted, and answers it.
			take := func(g *Gossip, answer string) (got string) {
				g.node.Carried = func(payload []byte, reply func([]byte)) {
					got = string(payload)
					reply([]byte(answer))
				}
				must(t, g.conn.SetReadDeadline(time.Now().Add(time.Minute)))
				for buf := make([]byte, 100); got == ""; {
					size, from, err := g.conn.ReadFromUDPAddrPort(buf)
					must(t, err)
					g.deliver(from, buf[:size])
				}
				return got
			}
			ahead, _ := start(after, before, after)
			behind, addr := start(before, behindKnows...)
			ahead.Carry(t.Context(), 1, 0, addr, []byte("mark"))
			if got := take(behind, "receipt") + ", " + take(ahead, ""); got != "mark, receipt" {
				t.Errorf("they got %q", got)
			}
		})
	}
}
