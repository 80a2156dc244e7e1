package server

import (
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
)

func TestAVoterLogsFailedHandshakes(t *testing.T) {
	g := newGroup(t, secured)
	g.start(g.config(0))
	clientPort, httpPort := g.fleet.Addr(0, 0), fleet.HTTPAddr(g.fleet.Addr(0, 0))
	distrust := func(c net.Conn) { tls.Client(c, &tls.Config{ServerName: "another"}).Handshake() }
	old := func(c net.Conn) {
		tls.Client(c, &tls.Config{ServerName: "another", MinVersion: tls.VersionTLS10, MaxVersion: tls.VersionTLS11}).Handshake()
	}
	for i, c := range []struct {
		addr string
		talk func(net.Conn)
		what string
	}{
		{clientPort, distrust, "client port: the caller says tls: bad certificate"},
		{httpPort, distrust, "HTTP port: the caller says tls: bad certificate"},
		{clientPort, old, "client port: unsupported hello"},
		{clientPort, func(c net.Conn) { io.WriteString(c, "AUTH a-secret\r\n"); c.Read(make([]byte, 1)) }, "client port: not TLS"},
	} {
		from := net.IPv4(127, 0, 1, byte(7+i))
		line := fmt.Sprintf(`event=handshake-failed who="" from=%v what=%q`, from, c.what)
		g.await(line, func() bool { // an attempt that a stall has timed out fails in another way
			if conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: from}}).Dial("tcp", c.addr); err == nil {
				t.Cleanup(func() { conn.Close() })
				c.talk(conn)
			}
			return strings.Contains(g.logs.String(), line)
		})
	}
	if strings.Contains(g.logs.String(), "a-secret") {
		t.Error("the log quotes a caller")
	}
}

func TestAProbeOfAPortIsNoFailedHandshake(t *testing.T) {
	for _, err := range []error{io.EOF, &net.OpError{Op: "read", Err: net.ErrClosed}} {
		if before, after := handshakeFailure(err, false), handshakeFailure(err, true); before != "" || after != "unfinished" {
			t.Errorf("%v is logged as %q before a hello, and as %q after one", err, before, after)
		}
	}
}
