//go:build full

package test

import (
	"fmt"
	"net"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
)

// The token has no capitals, like an older build's, so a voter doubts it only while it hears another key.
func TestAVoterThatGetsHintsUnderAnotherKeyDoubtsAToken(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	tries := 0
	answers := func(want string, datagram []byte) func() error {
		return func() error {
			addr := g.Config.Addr(0, g.Leader(g.voters...).Slot)
			udp, err := net.Dial("udp", fleet.PeerAddr(addr))
			must(t, err)
			defer udp.Close()
			_, err = udp.Write(datagram)
			must(t, err)
			c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1})
			defer c.Close()
			tries++
			err = c.Do(t.Context(), "SESSION.CREATE", "k", "smf", "v", "ALIAS", "ip", fmt.Sprintf("%032x", tries)).Err()
			return rig.Says(fmt.Sprint(err), want)
		}
	}
	g.Await("ERR for a made-up token", answers("ERR that is not a token", []byte("junk")))
	const hintFormat = "\x02"
	g.Await("TRYAGAIN for it", answers("TRYAGAIN that token", []byte(hintFormat+strings.Repeat("x", 40))))
}
