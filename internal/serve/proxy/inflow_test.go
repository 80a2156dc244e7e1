package proxy

import (
	"bufio"
	"context"
	"io"
	"net"
	"strings"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/lab/require"
)

// A hiding says how a hang-up is hidden.
type hiding struct {
	halfFull    bool // the proxy cannot read ahead
	login       bool // the pipeline's own AUTH has not been handled
	smallWrites bool // the sender waits for an acknowledgement, though no buffer is full
	outOfSight  bool // the kernel will not show the program's socket
}

func TestAHangUpBehindALongPipelineIsNotOvertaken(t *testing.T) {
	for _, how := range []hiding{{}, {halfFull: true}, {login: true}, {smallWrites: true}, {outOfSight: true}} {
		for _, pooled := range []bool{false, true} {
			if last := writeAfterALongPipeline(t, pooled, how); last != "new" {
				t.Errorf("%+v: the key ends as %v (on a pooled connection: %v)", how, last, pooled)
			}
		}
	}
}

// A network has delayed the first connection's write, or else the program has sent it last. The proxy cannot tell which.
func TestAHangUpThatHasYetToArriveIsOvertaken(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		first, second := s.connect(), s.connect()
		second.send("SET k new")
		s.answer("once SET k new", "+OK")
		second.expect("+OK")
		first.send("SET k old")
		first.hangUp()
		s.answer("once SET k old", "+OK")
	})
}

// writeAfterALongPipeline returns the value that was written last. It holds the lock that every
// reader needs after a read, so the first program's hang-up stays behind its pipeline.
func writeAfterALongPipeline(t *testing.T, pooled bool, how hiding) any {
	var last atomic.Value
	server := New(Config{Fleet: &stage{T: t, automatic: func(call string) (string, error) {
		if value, isOfKey := strings.CutPrefix(call, "once SET k "); isOfKey {
			last.Store(value)
		}
		return "+OK\r\n", nil
	}}})
	greeting := "PING\r\n"
	if how.login {
		server.cfg.Password, greeting = "secret", "AUTH secret\r\n"
	}
	if how.halfFull {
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
			send(socket, greeting)
			awaitReply(socket)
		}
		return socket
	}

	first := connect(!how.login)
	require.NoError(t, first.(*net.TCPConn).SetWriteBuffer(1<<20))
	var second net.Conn
	if pooled {
		second = connect(true)
	}
	server.hangUps.mu.Lock()
	if how.outOfSight {
		for _, c := range server.connections() {
			c.flow.question = nil
		}
	}
	switch {
	case how.smallWrites:
		for range 100 {
			send(first, "SET f x\r\n")
		}
	case how.login:
		send(first, greeting)
		fallthrough
	default:
		send(first, strings.Repeat("SET filler "+strings.Repeat("x", 8000)+"\r\n", 32))
	}
	send(first, "SET k old\r\n")
	require.NoError(t, first.(*net.TCPConn).CloseWrite())
	if !pooled {
		second = connect(false)
	}
	if how.login && !pooled {
		send(second, greeting)
	}
	send(second, "SET k new\r\n")
	server.hangUps.mu.Unlock()

	awaitReply(second)
	require.NoError(t, second.(*net.TCPConn).CloseWrite())
	_, _ = io.Copy(io.Discard, second)
	_, _ = io.Copy(io.Discard, first)
	first.Close()
	second.Close()
	shutDown()
	require.NoError(t, <-served)
	return last.Load()
}

func TestOnlyAUnixSocketIsOpenedOnAKernelThatWouldHideAHangUp(t *testing.T) {
	const silent = diagnostics(-1)
	if _, err := listen("127.0.0.1:0", silent); err != errNoDiagnostics {
		t.Errorf("listening on TCP gave %v", err)
	}
	t.Chdir(t.TempDir()) // since the path of a socket must be short
	listener, err := listen("unix:socket", silent)
	require.NoError(t, err)
	listener.Close()
}
