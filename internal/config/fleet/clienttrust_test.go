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
