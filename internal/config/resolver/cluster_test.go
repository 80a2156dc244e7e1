package resolver

import "testing"

func TestAPodsNameSkipsTheSearchList(t *testing.T) {
	const host = "g0-s0-0.g0.core.svc"
	for conf, want := range map[string]string{
		"search core.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n": host + ".cluster.local.",
		"nameserver 192.0.2.1\nsearch a.svc.site.test. svc.site.test. site.test.":          host + ".site.test.",
		"# search svc.cluster.local\n\nsearch example.com\n":                               host,
	} {
		if got := inCluster(host, conf); got != want {
			t.Errorf("with %q: got %s, want %s", conf, got, want)
		}
	}
}
