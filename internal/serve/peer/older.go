package peer

import (
	"crypto/tls"

	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/serve/loop"
)

// RunsOlderBuild reports whether the process at a peer port proves that it is a given voter of the fleet, and of a
// build from before feature level 4. Those do not select vacancyProtocol, and TLS authenticates that choice. It blocks.
func (t *Transport) RunsOlderBuild(hostPort string, v fleet.Voter) bool {
	addrs, _ := t.resolve(hostPort)
	for _, addr := range addrs {
		socket, err := loop.Dial(addr.String(), connectTimeout)
		if err != nil {
			continue
		}
		conn := tls.Client(prepare(socket), withVacancy(t.cfg.TLS))
		defer conn.Close()
		if socket.Handshake(conn) != nil {
			return false
		}
		state := conn.ConnectionState()
		named, err := t.cfg.Identify(state.PeerCertificates[0])
		return err == nil && named == v && state.NegotiatedProtocol == ""
	}
	return false
}
