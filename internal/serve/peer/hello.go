package peer

import (
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// Once TLS is up, each side sends one hello:
//
//	+---------+--------+----------+--------+--------+-------+-----------+
//	| version | length | boot key | length |  Addr  | Bound | signature |
//	|    2    |   2    |    32    |   2    |        |       |    64     |
//	+---------+--------+----------+--------+--------+-------+-----------+
//
// Numbers are big-endian, and the first length counts all that follows it. The
// slot is absent because only the certificate may say it.
//
// The signature is the boot key's, over the sender's role, the connection's
// exported keying material, and the bytes before it. So a hello cannot be
// replayed on another connection, or reflected on the same one, even by
// someone who has copied the voter's certificate along with its disk.
const (
	// version covers the hello, the framing and the messages in the frames.
	version = 2

	helloHeaderSize = 4
	maxHelloSize    = 1024
)

// A role is the end of a connection that a hello comes from.
type role string

const (
	dialer   role = "muster peer dialer\x00"
	listener role = "muster peer listener\x00"
)

func (r role) other() role {
	if r == dialer {
		return listener
	}
	return dialer
}

// An identity is one incarnation's view of itself. It never changes, so
// handshakes can use it off the loop.
type identity struct {
	key  ed25519.PrivateKey
	self roster.Process
}

var errMalformedHello = errors.New("its hello is malformed")

// hello returns id's hello for the connection whose keying material is secret.
func (id *identity) hello(r role, secret []byte) []byte {
	p := id.self
	b := binary.BigEndian.AppendUint16(nil, version)
	b = binary.BigEndian.AppendUint16(b, uint16(len(p.Boot)+2+len(p.Addr)+len(p.Bound)+ed25519.SignatureSize))
	b = append(b, p.Boot[:]...)
	b = binary.BigEndian.AppendUint16(b, uint16(len(p.Addr)))
	b = append(b, p.Addr...)
	b = append(b, p.Bound...)
	return append(b, ed25519.Sign(id.key, slices.Concat([]byte(r), secret, b))...)
}

// readHello reads and verifies a hello, and not a byte beyond it. The process
// that it returns has no slot yet.
func readHello(from io.Reader, r role, secret []byte) (roster.Process, error) {
	var p roster.Process
	header := make([]byte, helloHeaderSize)
	if _, err := io.ReadFull(from, header); err != nil {
		return p, err
	}
	if v := binary.BigEndian.Uint16(header); v != version {
		return p, fmt.Errorf("it speaks peer format %d and this binary speaks %d: stop all of the group's voters, and start them on one build",
			v, version)
	}
	size := int(binary.BigEndian.Uint16(header[2:]))
	if size < len(p.Boot)+2+ed25519.SignatureSize || size > maxHelloSize {
		return p, errMalformedHello
	}
	rest := make([]byte, size)
	if _, err := io.ReadFull(from, rest); err != nil {
		return p, err
	}
	body, signature := rest[:size-ed25519.SignatureSize], rest[size-ed25519.SignatureSize:]
	body = body[copy(p.Boot[:], body):]
	if !ed25519.Verify(p.Boot[:], slices.Concat([]byte(r), secret, header, p.Boot[:], body), signature) {
		return p, errors.New("it does not hold the boot key that it named")
	}
	split, addrs := int(binary.BigEndian.Uint16(body)), string(body[2:])
	if split > len(addrs) {
		return p, errMalformedHello
	}
	p.Addr, p.Bound = addrs[:split], addrs[split:]
	if _, _, err := net.SplitHostPort(p.Addr); err != nil {
		return p, errMalformedHello
	}
	if _, err := netip.ParseAddrPort(p.Bound); err != nil || p.Check() != nil {
		return p, errMalformedHello
	}
	return p, nil
}
