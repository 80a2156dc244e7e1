package peer

import (
	"crypto/tls"
	"errors"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/loop"
)

// witnessProtocol is selected in the TLS handshake of a connection between a data group's voter and a
// witness's. Such a connection shares the peer port, has no hello, and belongs to package witnesslink.
const witnessProtocol = "muster-witness"

// DialAcross opens such a connection to a peer listener, and returns whose certificate it found there. It blocks.
func (t *Transport) DialAcross(hostPort string) (*tls.Conn, fleet.Voter, error) {
	plain, err := t.connect(hostPort)
	if err != nil {
		return nil, fleet.Voter{}, err
	}
	conn := tls.Client(plain.NetConn(), withProtocols(t.cfg.TLS, witnessProtocol))
	named, err := t.identify(conn)
	if err == nil && !goesAcross(conn) {
		err = errors.New("it is of a build that has no witnesses")
	}
	if err != nil {
		conn.Close()
		return nil, named, err
	}
	return trustAcross(conn), named, nil
}

// identify does the TLS handshake, unless that has been done, and reads the other side's certificate.
func (t *Transport) identify(conn *tls.Conn) (fleet.Voter, error) {
	if !conn.ConnectionState().HandshakeComplete {
		if err := conn.NetConn().(*loop.Socket).Handshake(conn); err != nil {
			return fleet.Voter{}, err
		}
	}
	return t.cfg.Identify(conn.ConnectionState().PeerCertificates[0])
}

func goesAcross(conn *tls.Conn) bool {
	return conn.ConnectionState().NegotiatedProtocol == witnessProtocol
}

func trustAcross(conn *tls.Conn) *tls.Conn {
	conn.NetConn().(*loop.Socket).Trust()
	_ = conn.SetDeadline(time.Time{}) // it fails only on a dead socket, which the loop will find
	return conn
}
