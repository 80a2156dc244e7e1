package peer

import (
	"crypto/tls"
	"io"

	"example.com/muster/internal/serve/loop"
)

// A question has a connection of its own to a voter's peer port, whose TLS handshake selects the kind
// of question. It has a fixed size. The answer is one byte: 1 for yes.

// withProtocols returns a configuration for connections that may select some protocols.
func withProtocols(config *tls.Config, protocols ...string) *tls.Config {
	config = config.Clone()
	config.NextProtos = protocols
	return config
}

// ask reports whether there is a voter of the fleet at an address that says yes.
func (t *Transport) ask(hostPort, protocol string, question []byte) bool {
	socket, err := loop.Dial(t.cfg.Names, hostPort, connectTimeout)
	if err != nil {
		return false
	}
	conn := tls.Client(prepare(socket), withProtocols(t.cfg.TLS, protocol))
	defer conn.Close()
	if socket.Handshake(conn) != nil || conn.ConnectionState().NegotiatedProtocol != protocol {
		return false
	}
	if _, err := conn.Write(question); err != nil {
		return false
	}
	var reply [1]byte
	_, err = io.ReadFull(conn, reply[:])
	return err == nil && reply[0] == 1
}

// answer is for a connection whose handshake has verified a voter of the fleet.
func answer(conn *tls.Conn, size int, isSo func(question []byte) bool) {
	question := make([]byte, size)
	if _, err := io.ReadFull(conn, question); err != nil {
		return
	}
	var reply [1]byte
	if isSo(question) {
		reply[0] = 1
	}
	_, _ = conn.Write(reply[:]) // no answer is a no
}
