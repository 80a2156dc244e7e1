package peer

import (
	"crypto/tls"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/loop"
)

// RunsOlderBuild reports whether the process at a peer port proves that it is a given voter of the fleet, and of a
// build from before feature level 4. Those do not select vacancyProtocol, and TLS authenticates that choice. It blocks.
//
// Nor does any build's client port, which has the same certificate, and to which a thief could relay the
// connection. Only a peer port asks for a certificate in return.
func (t *Transport) RunsOlderBuild(hostPort string, v fleet.Voter) bool {
	addrs, _ := t.resolve(hostPort)
	for _, addr := range addrs {
		socket, err := loop.Dial(addr.String(), connectTimeout)
		if err != nil {
			continue
		}
		config, isPeerPort := withVacancy(t.cfg.TLS), false
		config.GetClientCertificate = func(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
			isPeerPort = true
			return t.cfg.TLS.GetClientCertificate(request)
		}
		conn := tls.Client(prepare(socket), config)
		defer conn.Close()
		if socket.Handshake(conn) != nil {
			return false
		}
		state := conn.ConnectionState()
		named, err := t.cfg.Identify(state.PeerCertificates[0])
		return err == nil && named == v && isPeerPort && state.NegotiatedProtocol == ""
	}
	return false
}
