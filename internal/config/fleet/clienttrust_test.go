package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

// clientAccepts reports whether one that has the fleet's latest ca.pem, and dials a name, accepts a voter's credentials.
func clientAccepts(c *Config, cr *Credentials, dialled string) bool {
	shown := must(cr.ClientPortTLS().GetCertificate(&tls.ClientHelloInfo{ServerName: dialled, Conn: at{}}))
	_, err := shown.Leaf.Verify(x509.VerifyOptions{Roots: must(c.Credentials(0, 0)).trust.authorities.get(), DNSName: dialled})
	return err == nil
}

func TestOpenBugAClientAcceptsARevokedHostsCertificateThroughoutItsDomain(t *testing.T) {
	hosts := must(ParseHosts(strings.Fields("a.db.test b.db.test c.db.test d.db.test e.db.test")))
	c := must(Init(filepath.Join(t.TempDir(), "fleet"), Options{Groups: 1, Hosts: hosts}))
	stolen := must(joined(t, c, "e.db.test").Credentials(0, 4))
	ok(t, c.RevokeHost(t.Context(), "e.db.test"))
	for _, name := range []string{c.ServerName(), "unrelated.db.test"} {
		openbug.Shows(t, clientAccepts(c, stolen, name), "a client takes a revoked host for %s", name)
	}
}

func TestAStolenHostIsListedUntilClientsRefuseIt(t *testing.T) {
	hosts := must(ParseHosts(strings.Fields("a.db.test b.db.test c.db.test d.db.test e.db.test")))
	c, ctx := must(Init(filepath.Join(t.TempDir(), "fleet"), Options{Groups: 1, Hosts: hosts})), t.Context()
	stolen := must(joined(t, c, "e.db.test").Credentials(0, 4))
	want := func(after, listed string, err error) {
		t.Helper()
		ok(t, err)
		got, accepted := strings.Join(c.StolenHostsThatClientsTrust(), " "), clientAccepts(c, stolen, c.ServerName())
		if got != listed || accepted != (listed != "") {
			t.Errorf("after %s, %q is listed, and a client's acceptance is %v", after, got, accepted)
		}
	}
	ok(t, c.RevokeHost(ctx, "d.db.test"), c.AddHost(ctx, hosts[3])) // as a removal does
	want("the revocation", "e.db.test", c.RevokeStolenHost(ctx, "e.db.test"))
	want("an addition", "e.db.test", c.AddHost(ctx, hosts[4]))
	want("a removal", "e.db.test", c.RevokeHost(ctx, "e.db.test"))
	want("begin", "e.db.test", c.BeginAuthority(ctx))
	want("switch", "e.db.test", c.SwitchAuthority(ctx))
	want("finish", "", c.FinishAuthority(ctx))
	want("a repeat", "", c.RevokeStolenHost(ctx, "e.db.test"))
}
