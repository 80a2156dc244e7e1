package fleet

import (
	"crypto/tls"
	"crypto/x509"
	"net"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
)

// at is a connection that has come to some IP address.
type at struct {
	net.Conn
	ip net.IP
}

func (a at) LocalAddr() net.Addr { return &net.TCPAddr{IP: a.ip, Port: 7000} }

func TestAStockClientAcceptsAVoterAtTheHostsThatItMayMoveTo(t *testing.T) {
	for hosts, accepted := range map[string]map[string]bool{
		"a.db.test b.db.test c.db.test d.db.test e.far.test": {"a.db.test": true, "spare.db.test": true, "e.far.test": true, "a.other.test": false},
		"10.0.0.1 10.0.0.2 10.0.0.3 db4 db5 fd00::6":         {"10.0.0.1": true, "fd00::6": true, "db5": true, "10.0.0.7": false},
	} {
		parsed, err := ParseHosts(strings.Fields(hosts))
		require.NoError(t, err)
		c, err := Init(filepath.Join(t.TempDir(), "fleet"), Options{Groups: 2, Hosts: parsed})
		require.NoError(t, err)
		cr, err := c.Credentials(0, 0)
		require.NoError(t, err)
		accepted[c.ServerName()] = true
		for dialled, want := range accepted {
			hello := &tls.ClientHelloInfo{Conn: at{ip: net.ParseIP(dialled)}}
			if net.ParseIP(dialled) == nil {
				hello.ServerName = dialled
			}
			shown, err := cr.ClientPortTLS().GetCertificate(hello)
			require.NoError(t, err)
			_, err = shown.Leaf.Verify(x509.VerifyOptions{Roots: cr.trust.authorities.get(), DNSName: dialled})
			if (err == nil) != want || len(shown.Certificate) != 1 {
				t.Errorf("at %s it shows %d certificates, which give %v", dialled, len(shown.Certificate), err)
			}
			roams := want && dialled != c.ServerName() && dialled != HostOf(c.Addr(0, 0))
			if _, err := c.verify(shown.Leaf, cr.trust); (err != nil) != roams { // no revocation would reach it
				t.Errorf("what it shows at %s gives a peer %v", dialled, err)
			}
		}
	}
}
