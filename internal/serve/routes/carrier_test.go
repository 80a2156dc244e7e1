package routes

import (
	"net/netip"
	"testing"
)

func TestOnlyAuthenticPayloadsAreDelivered(t *testing.T) {
	var delivered []string
	withKey := func(key string) *Gossip {
		return &Gossip{node: &node{Config: Config{Layout: Layout{Key: []byte(key)}, Carried: func(payload []byte, _ func([]byte)) {
			delivered = append(delivered, string(payload))
		}}}}
	}
	g := withKey("ours")
	altered := g.withMAC([]byte("altered"))
	altered[1]++
	for _, datagram := range [][]byte{withKey("theirs").withMAC([]byte("foreign")), altered, {carriedFormat}, {}, g.withMAC([]byte("genuine"))} {
		g.deliver(netip.AddrPort{}, datagram)
	}
	if len(delivered) != 1 || delivered[0] != "genuine" {
		t.Errorf("delivered %q", delivered)
	}
}
