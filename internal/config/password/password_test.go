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
	"example.com/muster/internal/lab/require"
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
	proof, _ := ToSend("smf", secret, client)
	held := VerifierOf(secret)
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

func TestAnOlderPasswordIsHashedAsBeforeAndNeverSent(t *testing.T) {
	secret := rand.Text()
	client, _ := connect(t)
	if VerifierOf(secret) != sha256.Sum256([]byte(secret)) {
		t.Error("a stock client could not log in with it")
	}
	for _, user := range []string{"", "default", "smf"} {
		if sent, err := ToSend(user, secret, client); sent != "" || err != ErrNotKey {
			t.Errorf("for %q, whoever has a voter's certificate is given %q: %v", user, sent, err)
		}
	}
	if sent, err := ToSend("muster.voter", secret, client); sent != secret {
		t.Errorf("an older voter would refuse Muster's own login: %v", err)
	}
}

func TestANewPasswordHasTheShapeOfAnOlderOne(t *testing.T) {
	shape := regexp.MustCompile(`^[A-Z2-7]{26}$`)
	if secret := New(); !shape.MatchString(secret) || !IsKey(secret) || !shape.MatchString(rand.Text()) {
		t.Errorf("a new password is %q", secret)
	}
}

func TestOpenBugAUsersCertificateNeverExpires(t *testing.T) {
	text, _, err := NewCertificate()
	require.NoError(t, err)
	pair, err := tls.X509KeyPair(text, text)
	require.NoError(t, err)
	openbug.Shows(t, pair.Leaf.NotAfter.Year() == 9999, "a user's certificate is good until %v", pair.Leaf.NotAfter)
}
