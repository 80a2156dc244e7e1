package password

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"math/big"
	"net"
	"regexp"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// connect returns the two ends of a new TLS connection.
func connect(t *testing.T) (client, server tls.ConnectionState) {
	public, key, _ := ed25519.GenerateKey(nil)
	cert, _ := x509.CreateCertificate(nil, &x509.Certificate{SerialNumber: big.NewInt(1)}, &x509.Certificate{}, public, key)
	config := &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{cert}, PrivateKey: key}}, InsecureSkipVerify: true, SessionTicketsDisabled: true}
	near, far := net.Pipe()
	defer near.Close()
	c, s := tls.Client(near, config), tls.Server(far, config)
	go s.Handshake()
	if err := c.Handshake(); err != nil || s.Handshake() != nil {
		t.Fatal(err)
	}
	return c.ConnectionState(), s.ConnectionState()
}

func TestAProofIsGoodOnlyOnItsOwnConnection(t *testing.T) {
	secret := New()
	client, server := connect(t)
	_, other := connect(t)
	proof, held := ToSend(secret, client), VerifierOf(secret)
	accepts := func(sent string, state *tls.ConnectionState) bool {
		claimed, holds := Received(sent, state)
		return claimed == held && holds()
	}
	switch {
	case !accepts(proof, &server) || !accepts(secret, &server) || !accepts(secret, nil):
		t.Error("the proof or the password itself is refused")
	case accepts(proof, &other) || accepts(proof, nil):
		t.Error("the proof can be repeated elsewhere")
	case accepts(hex.EncodeToString(held[:]), &server) || accepts(string(held[:]), &server):
		t.Error("what a voter holds is a password")
	case strings.Contains(proof, strings.TrimPrefix(secret, keyedPrefix)):
		t.Error("the proof has the password in it")
	}
}

func TestAnOlderPasswordIsSentAndHashedAsBefore(t *testing.T) {
	secret := rand.Text()
	client, _ := connect(t)
	if ToSend(secret, client) != secret || VerifierOf(secret) != sha256.Sum256([]byte(secret)) {
		t.Error("an older voter would refuse it")
	}
}

func TestANewPasswordHasTheShapeOfAnOlderOne(t *testing.T) {
	shape := regexp.MustCompile(`^[A-Z2-7]{26}$`)
	if secret := New(); !shape.MatchString(secret) || !IsKey(secret) || !shape.MatchString(rand.Text()) {
		t.Errorf("a new password is %q", secret)
	}
}

func TestOpenBugAPasswordOfAnEarlyReleaseIsSentAsItIs(t *testing.T) {
	early := rand.Text()
	openbug.Shows(t, ToSend(early, tls.ConnectionState{}) == early, "whoever has a voter's certificate is given the password")
}
