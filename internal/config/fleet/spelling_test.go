package fleet

import (
	"strings"
	"testing"
)

func TestTwoHostsCannotShareTheNameInTheirCertificates(t *testing.T) {
	c := onHosts(t)
	ok(t, c.AddHost(t.Context(), Host{Name: "2001:db8::1"}), c.AddHost(t.Context(), Host{Name: "old"}))
	ok(t, c.RevokeHost(t.Context(), "old"))
	for _, name := range []string{"H0", "2001:DB8:0::1", "OLD", c.ServerName()} {
		if c.AddHost(t.Context(), Host{Name: name}) == nil {
			t.Errorf("%s has been added", name)
		}
	}
	if _, err := ParseHosts(strings.Fields("db1 DB1")); err == nil {
		t.Error("a new fleet may have both db1 and DB1")
	}
	hosts := must(ParseHosts(strings.Fields("H0 h1 h2 h3 h4")))
	if c.Become(must(c.Resized(c.Extend(2, hosts), hosts))) == nil {
		t.Error("a resize has added H0")
	}

	// An earlier build let such a host be added.
	ok(t, c.amendMembers(t.Context(), "host add H1", func(d *draft, m members) error {
		d.admit(m, "H1", newKey())
		return nil
	}))
	if c.RevokeHost(t.Context(), "H1") == nil {
		t.Error("the certificates of h1 have been revoked with H1")
	}
}
