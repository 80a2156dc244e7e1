//go:build !linux

package coalesce

import "net"

// Poller leaves connections to Go's network poller.
type Poller struct{}

// New returns a Poller.
func New() (*Poller, error) { return new(Poller), nil }

// Adopt returns conn.
func (*Poller) Adopt(conn *net.TCPConn) (net.Conn, error) { return conn, nil }

// WakeInTurn sends to c at once, unless it is full.
func (*Poller) WakeInTurn(c chan<- struct{}) { signal(c) }

// Close does nothing.
func (*Poller) Close() {}

// HasEnded cannot tell.
func HasEnded(net.Conn) bool { return false }

// Serve calls take until it fails.
func Serve(_ net.Conn, take func() error) error { return repeat(take) }

// Gather cannot.
func Gather(net.Conn) bool { return false }

// Flush has nothing to send.
func Flush(net.Conn, bool) (all bool, err error) { return true, nil }
