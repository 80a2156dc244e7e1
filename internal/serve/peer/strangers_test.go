package peer

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/binary"
	"io"
	"testing"
	"time"

	"example.com/muster/internal/protocol/roster"
)

func TestASlotsStrangersShareAnAllowanceOfTime(t *testing.T) {
	f := newFleet(t)
	n, thief, member := startNode(t, f, 0, 0), startNode(t, f, 0, 1), startNode(t, f, 0, 1)
	n.do(func() { n.cfg.Knows = func(boot roster.BootKey) bool { return boot == member.self.Boot } })
	const links, each = 4, 100
	began := time.Now()
	for range links {
		conn := call(t, thief, n)
		for range each {
			conn.Write(AppendFrame(nil, envelope{message: []byte("flood")}.encode))
		}
	}
	member.send(n.self, "member")
	for range links*each + 1 { // none is lost
		next(t, n.messages)
	}
	if took, least := time.Since(began), (links*each-1)*chargePerMessage-strangersCredit; took < least {
		t.Errorf("%d messages were taken in %v, and their charge is %v", links*each, took, least)
	}
}

func TestASlotsStrangersCannotEachHoldAnUnfinishedFrame(t *testing.T) {
	f := newFleet(t)
	n, thief := startNode(t, f, 0, 0), startNode(t, f, 0, 1)
	n.do(func() { n.cfg.Knows = func(roster.BootKey) bool { return false } })
	closed := make(chan struct{}, 2)
	for range 2 {
		conn := call(t, thief, n)
		conn.Write(append(binary.BigEndian.AppendUint32(nil, MaxMessage), make([]byte, MaxMessage-1)...))
		go func() { io.Copy(io.Discard, conn); closed <- struct{}{} }()
	}
	next(t, closed)
}

func TestARevocationRefusesACallerWhoseHelloIsLate(t *testing.T) {
	f := newFleet(t)
	n, thief := startNode(t, f, 0, 0), startNode(t, f, 0, 1)
	conn, err := thief.connect(n.self.Bound)
	must(t, err)
	defer conn.Close()
	_, err = thief.handshake(conn, dialer, nil) // all but its own hello
	must(t, err)
	n.do(func() { n.Revoke(func(*x509.Certificate) bool { return true }) })

	public, key, _ := ed25519.GenerateKey(nil)
	id, state := &identity{key, thief.self}, conn.ConnectionState()
	id.self.Boot = roster.BootKey(public)
	secret, _ := state.ExportKeyingMaterial(exporterLabel, nil, secretSize)
	conn.Write(AppendFrame(id.hello(dialer, secret), envelope{message: []byte("still here")}.encode))
	closed := make(chan struct{})
	go func() { io.Copy(io.Discard, conn); close(closed) }()
	select {
	case m := <-n.messages:
		t.Errorf("after its revocation it was heard to say %q", m.text)
	case <-closed:
	}
}

func TestAClaimantDoesNotHoldBackALeaderThatItDoesNotKnow(t *testing.T) {
	f := newFleet(t)
	claimant, leader := startNode(t, f, 0, 0), startNode(t, f, 0, 1)
	claimant.do(func() {
		claimant.cfg.Knows, claimant.cfg.IsMember = func(roster.BootKey) bool { return false }, func() bool { return false }
		claimant.strangersPaidAt[1] = 24 * time.Hour
	})
	leader.send(claimant.self, "ruling")
	claimant.expect(t, leader, "ruling")
}
