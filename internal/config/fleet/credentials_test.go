package fleet

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"os"
	"testing"
)

// handshake connects two ends, and returns what the server saw.
func handshake(client, server *tls.Config) (tls.ConnectionState, error) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	dialled := make(chan error)
	go func() {
		conn, err := tls.Dial("tcp", listener.Addr().String(), client)
		dialled <- err
		if err == nil {
			conn.Close()
		}
	}()
	conn := tls.Server(must(listener.Accept()), server)
	defer conn.Close()
	err := errors.Join(conn.Handshake(), <-dialled)
	return conn.ConnectionState(), err
}

// copyOf returns a fleet's folder as it would be on another host.
func copyOf(t *testing.T, c *Config) *Config {
	dir := t.TempDir()
	ok(t, os.CopyFS(dir, os.DirFS(c.Dir)))
	return must(Load(dir))
}

func TestPeersLearnEachOthersSlot(t *testing.T) {
	c := newFleet(t, 2)
	state, err := handshake(must(c.Credentials(1, 3)).PeerTLS(), must(c.Credentials(0, 0)).PeerTLS())
	ok(t, err)
	if got := must(c.Identify(state.PeerCertificates[0])); got != (Voter{1, 3}) {
		t.Errorf("the peer is %v", got)
	}
}

func TestCertificatesOfOtherFleetsAndAuthoritiesAreRefused(t *testing.T) {
	c, other := newFleet(t, 1), newFleet(t, 1)
	ours := must(c.Credentials(0, 0)).PeerTLS()
	forger := copyOf(t, c)
	ok(t, forger.create(false))
	for want, config := range map[string]*tls.Config{
		"the certificate is for " + other.Name: must(other.Credentials(0, 1)).PeerTLS(),
		"unknown authority":                    must(forger.Credentials(0, 1)).PeerTLS(),
	} {
		config.VerifyConnection = nil
		_, err := handshake(config, ours)
		wantError(t, err, want)
		_, err = handshake(ours, config)
		wantError(t, err, want)
	}
	_, err := handshake(must(c.DialTLS()), ours)
	wantError(t, err, "didn't provide a certificate")
}

func TestStockClientAcceptsVoter(t *testing.T) {
	c := newFleet(t, 1)
	for _, name := range []string{"127.0.0.1", c.ServerName()} {
		client := &tls.Config{RootCAs: must(readParsed(c.TrustPath(), parseTrust)), ServerName: name}
		if _, err := handshake(client, must(c.Credentials(0, 0)).ServerTLS()); err != nil {
			t.Error(err)
		}
	}
}

func TestWrongCertificateIsFoundAtStart(t *testing.T) {
	c := newFleet(t, 1)
	ok(t, os.Rename(c.path(credentialsDir, "g0-s1.pem"), c.path(credentialsDir, "g0-s0.pem")))
	_, err := c.Credentials(0, 0)
	wantError(t, err, "the certificate is for g0-s1, and this is g0-s0")
	_, err = c.Credentials(0, 1)
	wantError(t, err, "put it back")
}

func TestHalfCopiedFilesChangeNothing(t *testing.T) {
	c := newFleet(t, 1)
	running, peer := must(c.Credentials(0, 0)), must(copyOf(t, c).Credentials(0, 1))
	password := must(c.Password())
	for _, name := range []string{"ca.pem", "passwords", "g0-s0.pem"} {
		ok(t, os.Truncate(c.path(credentialsDir, name), 3))
	}
	if _, err := handshake(peer.PeerTLS(), running.PeerTLS()); err != nil {
		t.Error(err)
	}
	if !accepts(running, password) || accepts(running, password[:3]) {
		t.Error("the password changed")
	}
}

func TestEachRotationStepWorksWithTheOneBefore(t *testing.T) {
	c := newFleet(t, 1)
	running := must(c.Credentials(0, 0))
	original := copyOf(t, c)
	for i, step := range []func(context.Context) error{
		c.RenewCertificates, c.BeginAuthority, c.SwitchAuthority, c.FinishAuthority, c.BeginPassword, c.FinishPassword,
	} {
		behind := copyOf(t, c)
		if err := errors.Join(step(t.Context()), step(t.Context())); err != nil {
			t.Fatalf("step %d: %v", i, err)
		}
		lagging := must(behind.Credentials(0, 0))
		if _, err := handshake(lagging.PeerTLS(), running.PeerTLS()); err != nil {
			t.Errorf("step %d: %v", i, err)
		}
		if !accepts(lagging, must(c.Password())) {
			t.Errorf("step %d: a lagging voter refuses the password", i)
		}
		if held := running.Summary(); held == lagging.Summary() || held != must(c.Credentials(0, 0)).Summary() {
			t.Errorf("step %d: the running voter did not follow", i)
		}
	}
	stale := must(original.Credentials(0, 1)).PeerTLS()
	stale.VerifyConnection = nil
	_, err := handshake(stale, running.PeerTLS())
	wantError(t, err, "unknown authority")
	if accepts(running, must(original.Password())) {
		t.Error("the old password still works")
	}
}

func TestRotationStepsCannotBeSkipped(t *testing.T) {
	c := newFleet(t, 1)
	wantError(t, c.SwitchAuthority(t.Context()), "begin` first")
	ok(t, c.BeginAuthority(t.Context()))
	wantError(t, c.FinishAuthority(t.Context()), "switch` first")
	ok(t, c.SwitchAuthority(t.Context()))
	wantError(t, c.BeginAuthority(t.Context()), "finish` first")
}

func accepts(cr *Credentials, password string) bool {
	return cr.Authenticate(Login{Password: password}, false) != nil
}

func TestAWordOfACommentIsNoPassword(t *testing.T) {
	for _, text := range []string{"secret\n# changed in May\n", "secret\n#old\n", "correct horse\n", "a\nb\nc\n"} {
		if passwords, err := parseEditedPasswords([]byte(text)); err == nil {
			t.Errorf("%q gives the passwords %q", text, passwords)
		}
	}
	if got := must(parseEditedPasswords([]byte("old \r\n\r\nnew\r\n"))); len(got) != 2 || got[0] != "old" || got[1] != "new" {
		t.Errorf("a file from Windows gives %q", got)
	}
}

func TestAFolderThatMissedTheSwitchKeepsTheNewAuthoritysKey(t *testing.T) {
	c := onHosts(t)
	ok(t, c.BeginAuthority(t.Context()))
	path := c.path(operatorDir, authorityFile)
	old := must(os.ReadFile(path))
	ok(t, c.SwitchAuthority(t.Context()), os.WriteFile(path, old, 0o600), c.FinishAuthority(t.Context()))
	if held := c.authorities(); len(held) != 1 || !held[0].Leaf.Equal(c.Authorities()[0]) {
		t.Error("the folder lacks the key of the authority that the fleet trusts")
	}
}

func TestALeftOverKeyNeverBecomesTheAuthority(t *testing.T) {
	c := onHosts(t)
	left := must(c.newAuthority())
	leave := func() error { return os.WriteFile(c.path(operatorDir, nextAuthorityFile), left, 0o600) }
	ok(t, leave(), c.BeginAuthority(t.Context()))
	if c.Authorities()[1].Equal(must(parseKeyPair(left)).Leaf) {
		t.Fatal("begin has trusted it")
	}
	ok(t, c.SwitchAuthority(t.Context()), leave(), c.FinishAuthority(t.Context()))
	if held := c.authorities(); len(held) != 1 || !held[0].Leaf.Equal(c.Authorities()[0]) {
		t.Error("finish has put it in place of the authority's key")
	}
}
