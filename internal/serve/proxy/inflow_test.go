package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
)

func TestAHangUpBehindALongPipelineIsNotOvertaken(t *testing.T) {
	for _, pooled := range []bool{false, true} {
		if last := writeAfterALongPipeline(t, pooled, false); last != "new" {
			t.Errorf("the key ends as %v (on a pooled connection: %v)", last, pooled)
		}
	}
}

func TestOpenBugAHangUpBehindALongPipelineIsOvertakenWhileBuffersAreHalfFull(t *testing.T) {
	openbug.MayShow(t, writeAfterALongPipeline(t, true, true) != "new", "a write of a program that had hung up replaced a confirmed one")
}

// writeAfterALongPipeline returns the value that was written last. It holds the lock that every
// reader needs after a read, so the first program's hang-up stays behind its pipeline.
func writeAfterALongPipeline(t *testing.T, pooled, halfFull bool) any {
	var last atomic.Value
	server := New(Config{Fleet: &stage{T: t, automatic: func(call string) (string, error) {
		if value, isOfKey := strings.CutPrefix(call, "once SET k "); isOfKey {
			last.Store(value)
		}
		return "+OK\r\n", nil
	}}})
	if halfFull {
		server.buffered.Add(server.cfg.MaxBuffers / 2)
	}
	listener, err := Listen("127.0.0.1:0")
	require.NoError(t, err)
	ctx, shutDown := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- server.Serve(ctx, listener) }()
	send := func(socket net.Conn, commands string) {
		_, err := io.WriteString(socket, commands)
		require.NoError(t, err)
	}
	awaitReply := func(socket net.Conn) {
		_, err := bufio.NewReader(socket).ReadString('\n')
		require.NoError(t, err)
	}
	connect := func(greet bool) net.Conn {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		if greet {
			send(socket, "PING\r\n")
			awaitReply(socket)
		}
		return socket
	}

	first := connect(true)
	require.NoError(t, first.(*net.TCPConn).SetWriteBuffer(1<<20))
	var second net.Conn
	if pooled {
		second = connect(true)
	}
	server.hangUps.mu.Lock()
	send(first, strings.Repeat("SET filler "+strings.Repeat("x", 8000)+"\r\n", 32)+"SET k old\r\n")
	require.NoError(t, first.(*net.TCPConn).CloseWrite())
	if !pooled {
		second = connect(false)
	}
	send(second, "SET k new\r\n")
	server.hangUps.mu.Unlock()

	awaitReply(second)
	_, _ = io.Copy(io.Discard, first)
	first.Close()
	second.Close()
	shutDown()
	require.NoError(t, <-served)
	return last.Load()
}
