package fleet

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"slices"
)

// Clients know nothing of revocations: they accept a stolen host's certificates for as long as ca.pem has their authority.
// So hosts.json remembers that authority, and `muster status` fails until it has been rotated out.

// RevokeStolenHost is RevokeHost for a host whose keys someone else may have.
func (c *Config) RevokeStolenHost(ctx context.Context, host string) error {
	return c.revokeHost(ctx, host, true)
}

// StolenHostsThatClientsTrust returns them in the order of their names. A host that has been added again still counts.
func (c *Config) StolenHostsThatClientsTrust() (hosts []string) {
	m, _ := readParsed(c.path(membersPath), parseMembers) // a fleet with no bundle has no such file
	for _, authority := range c.Authorities() {
		trusted := fingerprintOfAuthority(authority)
		for host, member := range m {
			if member.StolenUnder == trusted {
				hosts = append(hosts, host)
			}
		}
	}
	slices.Sort(hosts)
	return hosts
}

func fingerprintOfAuthority(authority *x509.Certificate) string {
	sum := sha256.Sum256(authority.Raw)
	return hex.EncodeToString(sum[:8])
}
