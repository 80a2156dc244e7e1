package peer

import (
	"net"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
)

func TestLocateDialsEvenANameThatLeadsToTheBoundAddress(t *testing.T) {
	n := startNode(t, newFleet(t), 0, 0)
	deaf, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer deaf.Close()
	go func() {
		for conn, err := deaf.Accept(); err == nil; conn, err = deaf.Accept() {
			conn.Close()
		}
	}()
	peerPort := *deaf.Addr().(*net.TCPAddr)
	clientPort := peerPort
	clientPort.Port--
	n.do(func() { n.Locate(roster.Process{Slot: 1, Addr: clientPort.String(), Bound: peerPort.String()}) })
	if got := next(t, n.locations); got != [2]roster.Presence{} {
		t.Errorf("[locate] no handshake ends there, and it found %v", got)
	}
}

func TestAKnockFindsAPortThatNobodyServes(t *testing.T) {
	n := startNode(t, newFleet(t), 0, 0)
	paused, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer paused.Close()
	if !n.accepts(paused.Addr().String(), time.Minute) {
		t.Error("its kernel accepts, and the knock says otherwise")
	}
	n.do(func() { n.Knock(roster.Process{Slot: 1, Bound: "0.0.0.0:1"}) })
	if next(t, n.knocks) {
		t.Error("a wildcard address has accepted")
	}
}

func TestLocateTriesTheClientPortToo(t *testing.T) {
	f := newFleet(t)
	n := startNode(t, f, 0, 0, func(c *Config) { c.ChecksClientPorts = true })
	var target *node
	var clientPort net.Listener
	for clientPort == nil { // until the port below the peers' is free
		target = startNode(t, f, 0, 1)
		clientPort, _ = net.Listen("tcp", target.self.Addr)
	}
	defer clientPort.Close()
	raw, err := clientPort.(*net.TCPListener).SyscallConn()
	must(t, err)
	for _, want := range []roster.Presence{roster.Alive, roster.ClosedToClients} {
		n.do(func() { n.Locate(target.self) })
		if got := next(t, n.locations); got[0] != want {
			t.Errorf("it found %v, want %v", got[0], want)
		}
		must(t, raw.Control(func(fd uintptr) { _ = syscall.Shutdown(int(fd), syscall.SHUT_RD) })) // which keeps the port from other tests
	}
}
