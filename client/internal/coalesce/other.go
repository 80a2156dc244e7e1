//go:build !linux

package coalesce

import (
	"net"
	"time"

	"example.com/muster/internal/store/cacheline"
)

// Poller leaves connections to Go's network poller.
type Poller struct{}

// New returns a Poller.
func New() (*Poller, error) { return new(Poller), nil }

// Adopt returns conn.
func (*Poller) Adopt(conn *net.TCPConn) (net.Conn, error) { return conn, nil }

// WakeInTurn sends to c at once, unless it is full.
func (*Poller) WakeInTurn(c chan<- struct{}) { signal(c) }

// MayWrite reports that it is always time to.
func (*Poller) MayWrite() bool { return true }

// An Alarm is one of Go's timers.
type Alarm struct{ timer *time.Timer }

// WakeAfter sets an alarm, which will signal c after d.
func (*Poller) WakeAfter(a *Alarm, d time.Duration, c chan<- struct{}) {
	a.Stop()
	a.timer = time.AfterFunc(d, func() { signal(c) })
}

// Stop may be too late to prevent the signal.
func (a *Alarm) Stop() {
	if a.timer != nil {
		a.timer.Stop()
	}
}

// Look does nothing.
func (*Poller) Look() {}

// Attend cannot, so nothing is ever offered.
func Attend(net.Conn, *Attendant, bool) {}

type reader struct{}

func (*reader) accept(*Attendant) {}

// Close does nothing.
func (*Poller) Close() {}

// HasEnded cannot tell.
func HasEnded(net.Conn) bool { return false }

// Serve calls take until it fails.
func Serve(_ net.Conn, _ cacheline.Footprint, take func(*Attendant) error) error { return repeat(take) }

// Gather cannot.
func Gather(net.Conn) bool { return false }

// Flush has nothing to send.
func Flush(net.Conn, bool) (all bool, err error) { return true, nil }
