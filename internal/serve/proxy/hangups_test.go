package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
)

// A dozingListener is not the kernel's, so nothing waits for its connections to hang up. A reader calls doze before it sees the end.
type dozingListener struct {
	net.Listener
	doze func()
}

type dozingSocket struct {
	*net.UnixConn
	doze func()
}

func (l dozingListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return dozingSocket{socket.(*net.UnixConn), l.doze}, nil
}

func (s dozingSocket) Read(p []byte) (int, error) {
	n, err := s.UnixConn.Read(p)
	if err != nil {
		s.doze()
	}
	return n, err
}

func TestAHangUpIsKnownBeforeAnyLaterInputIsHandled(t *testing.T) {
	path := filepath.Join(t.TempDir(), "socket")
	listener, err := net.Listen("unix", path)
	require.NoError(t, err)
	var server *Server
	departures := make(chan uint64, 2)
	server = New(Config{Timeout: time.Hour, Fleet: &stage{T: t, automatic: func(string) (string, error) {
		departures <- server.departures.last.Load()
		return "+OK\r\n", nil
	}}})
	ctx, shutDown := context.WithCancel(t.Context())
	doze := func() { // so the first program's reader is not the one that finds out
		for server.departures.last.Load() == 0 && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	served := make(chan error)
	go func() { served <- server.Serve(ctx, dozingListener{listener, doze}) }()

	for earlier := range uint64(2) {
		socket, err := net.Dial("unix", path)
		require.NoError(t, err)
		_, err = io.WriteString(socket, "*3\r\n$3\r\nSET\r\n$1\r\na\r\n$1\r\nv\r\n")
		require.NoError(t, err)
		_, err = bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, err)
		if known := <-departures; known != earlier {
			t.Errorf("[call] a write began when %d hang-ups were known, and not %d", known, earlier)
		}
		require.NoError(t, socket.(*net.UnixConn).CloseWrite())
		defer socket.Close()
	}
	shutDown()
	require.NoError(t, <-served)
}
