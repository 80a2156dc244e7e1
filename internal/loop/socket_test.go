package loop

import (
	"io"
	"net"
	"testing"
	"time"
)

func TestAStrangersHandshakeIsRationed(t *testing.T) {
	ln, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer ln.Close()
	go func() {
		if stranger, err := ln.Accept(); err == nil {
			stranger.Write(make([]byte, 2*handshakeRation))
			stranger.Close()
		}
	}()
	socket, err := Dial(ln.Addr().String(), time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	socket.Ration()
	if got, err := io.ReadAll(socket); len(got) != handshakeRation || err != errLongHandshake {
		t.Errorf("read %d bytes, and then %v", len(got), err)
	}
}
