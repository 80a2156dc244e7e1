package fleet

import (
	"strings"
	"testing"
)

func TestZonesAreKeptInTheFile(t *testing.T) {
	hosts, err := ParseHosts([]string{"db1@east", "db2@east", "db3@west 2", "db4@west 2", "db5@north"})
	ok(t, err)
	dir := t.TempDir()
	if _, err := Init(dir, Options{Groups: 2, Hosts: hosts}); err != nil {
		t.Fatal(err)
	}
	c, err := Load(dir)
	ok(t, err)
	for _, h := range append(hosts, Host{Name: "elsewhere"}) {
		if got := c.ZoneOf(h.Name); got != h.Zone {
			t.Errorf("%s is in %q, want %q", h.Name, got, h.Zone)
		}
	}
	c.Zones["north"] = append(c.Zones["north"], "db1")
	if err := c.check(); err == nil || !strings.Contains(err.Error(), "list each machine once") {
		t.Errorf("a machine in two zones gave %v", err)
	}
}
