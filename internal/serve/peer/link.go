package peer

import (
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"syscall"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/serve/loop"
)

// After the hellos, a link carries frames in both directions:
//
//	+--------+---------+
//	| length | message |
//	|   4    |         |
//	+--------+---------+
const (
	frameHeaderSize = 4
	// MaxMessage is the size of the largest message that a link will carry.
	MaxMessage = 16 << 20
	// maxOutbox is the backlog at which a link starts dropping messages.
	maxOutbox = 16 << 20
)

// A link is a connection to a process that has proven its boot key.
type link struct {
	t      *Transport
	conn   *loop.Conn
	from   roster.Process
	remote netip.AddrPort
	cert   *x509.Certificate
	rank   uint64
	dialed *address // nil if the other side dialled
	heard  time.Duration
	sent   int64 // bytes; see wear.go
	unread int   // the input that Received last left with the connection
	dead   bool
}

// AppendFrame frames the message that encode appends. It leaves out one that no voter would accept.
func AppendFrame(buf []byte, encode func([]byte) []byte) []byte {
	start := len(buf) + frameHeaderSize
	buf = encode(append(buf, 0, 0, 0, 0))
	size := len(buf) - start
	if size > MaxMessage {
		return buf[:start-frameHeaderSize]
	}
	binary.BigEndian.PutUint32(buf[start-frameHeaderSize:], uint32(size))
	return buf
}

// CutFrame splits off the first message in data, which is nil if incomplete.
func CutFrame(data []byte) (message, rest []byte, err error) {
	if len(data) < frameHeaderSize {
		return nil, data, nil
	}
	size := binary.BigEndian.Uint32(data)
	if size > MaxMessage {
		return nil, data, fmt.Errorf("it sent a message of %d bytes, and the limit is %d", size, MaxMessage)
	}
	end := frameHeaderSize + int(size)
	if len(data) < end {
		return nil, data, nil
	}
	return data[frameHeaderSize:end], data[end:], nil
}

func (l *link) send(encode func([]byte) []byte) {
	if l.conn.Unsent() >= maxOutbox || l.overdrawn() {
		l.t.stats.Dropped++
		return
	}
	out := l.conn.Output()
	before := len(*out)
	*out = AppendFrame(*out, encode)
	if len(*out) == before {
		l.t.stats.Dropped++
		l.t.complaints.Do(func() { l.t.cfg.Log.Error("dropped a message that is too long to send", "peer", l.from.Addr) })
		return
	}
	l.sent += int64(len(*out) - before)
	l.t.stats.MessagesSent++
	l.t.stats.BytesSent += uint64(len(*out) - before)
}

// Received implements loop.Handler.
func (l *link) Received(data []byte) (consumed int) {
	l.heard = l.t.loop.Now()
	for !l.dead {
		message, rest, err := CutFrame(data[consumed:])
		if err == nil && (message == nil || !l.admit(len(message))) {
			break
		}
		if err == nil {
			err = l.t.receiver.Receive(l.from, message)
		}
		if err != nil {
			l.t.reject(l.from.Addr, err)
			l.drop()
		}
		consumed = len(data) - len(rest)
	}
	l.unread = len(data) - consumed
	if !l.dead && l.unread > 0 && l.overdrawn() {
		l.drop()
	}
	return consumed
}

// Drained implements loop.Handler.
func (l *link) Drained() {}

// Ended implements loop.Handler.
func (l *link) Ended() { l.Closed(io.EOF) }

// Closed implements loop.Handler.
func (l *link) Closed(err error) {
	if l.dead {
		return
	}
	l.drop()
	if hungUp(err) && l.t.linkTo(l.from.Boot) == nil {
		l.t.receiver.Disconnected(l.from.Boot)
	}
}

// hungUp reports whether the other side closed or reset a connection.
func hungUp(err error) bool {
	return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) ||
		errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
}

func (l *link) drop() {
	l.dead = true
	l.conn.Abort()
	l.t.forget(l)
}
