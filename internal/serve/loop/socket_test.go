package loop

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAnUntrustedHandshakeIsLimitedInLength(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer ln.Close()
	go func() {
		if client, err := ln.Accept(); err == nil {
			client.Write(make([]byte, 2*maxHandshakeBytes))
			client.Close()
		}
	}()
	socket, err := Dial(ln.Addr().String(), time.Minute)
	must(t, err)
	defer socket.Close()
	socket.LimitUntilTrusted()
	if got, err := io.ReadAll(socket); len(got) != maxHandshakeBytes || err != errLongHandshake {
		t.Errorf("read %d bytes, and then %v", len(got), err)
	}
}
