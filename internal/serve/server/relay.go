package server

import (
	"crypto/ed25519"
	"crypto/tls"
	"encoding/hex"
	"net"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/loop"
)

// relays implements [frontend.Relays].
type relays struct{ *server }

func (s relays) Leader() string {
	slot, _, r := s.voter.Leadership()
	if r == nil || slot == s.cfg.Slot || !s.hears(slot) {
		return ""
	}
	return s.gossip.Map().Route(s.cfg.Group).Members[slot]
}

func (s relays) Dial(addr string, u *frontend.Uplink) {
	key := s.voter.Key()
	go func() {
		conn, login, err := s.dialOwnGroup(addr)
		if err != nil {
			s.loop.Post(func() { u.Closed(err) })
			return
		}
		s.loop.Post(func() {
			s.loop.Adopt(conn, loop.Urgent, func(c *loop.Conn) loop.Handler {
				u.Opened(c, login, hex.EncodeToString(ed25519.Sign(key, relayText(c.TLS()))))
				return u
			})
		})
	}()
}

func (s *server) dialOwnGroup(addr string) (net.Conn, fleet.Login, error) {
	config, login, err := s.sweeperCredentials(s.cfg.Group, fleet.HostOf(addr))
	if err != nil {
		return nil, login, err
	}
	socket, err := loop.Dial(s.names, addr, handshakeTimeout)
	if err != nil || config == nil {
		return socket, login, err
	}
	conn := tls.Client(socket, config)
	socket.SetDeadline(time.Now().Add(handshakeTimeout))
	if err := conn.Handshake(); err != nil {
		socket.Close()
		return nil, login, err
	}
	return conn, login, socket.SetDeadline(time.Time{})
}

// relayText is what a follower signs. With TLS it is good on one connection only.
func relayText(state *tls.ConnectionState) []byte {
	var secret []byte
	if state != nil {
		secret, _ = state.ExportKeyingMaterial("EXPERIMENTAL muster relay", nil, 32)
	}
	return append([]byte("muster relay\x00"), secret...)
}

func (s relays) IsSeated(proof string, state *tls.ConnectionState) bool {
	_, _, r := s.voter.Leadership()
	signature, _ := hex.DecodeString(proof)
	return r != nil && slices.ContainsFunc(r.Seats.All(), func(seat roster.Seat) bool {
		return seat.Voter.Exists() && !seat.Retired && !seat.Voter.IsAbsent() && ed25519.Verify(seat.Voter.Boot[:], relayText(state), signature)
	})
}
