package udsf

import (
	"net"
	"runtime"
)

// Go's HTTP/2 server sends whenever it has no frame waiting, so a busy gateway makes a system call for almost every one.
// A gatheringConn lets the other goroutines run before it ends a write, and their frames then share the next. See journal/udsf.md.
type gatheringConn struct{ net.Conn }

// fullWrite is the size of that server's buffer. After such a write, more frames are waiting already.
const fullWrite = 4 << 10

func (c gatheringConn) Write(data []byte) (int, error) {
	if len(data) < fullWrite {
		defer runtime.Gosched()
	}
	return c.Conn.Write(data)
}

func (c gatheringConn) NetConn() net.Conn { return c.Conn }

type gatheringListener struct{ net.Listener }

func (l gatheringListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return gatheringConn{conn}, nil
}
