package fleet

import (
	"testing"

	"example.com/muster/internal/config/bundle"
)

func TestALaterFileIsHeededUntilTheFolderHasGoneBeyondIt(t *testing.T) {
	c := onHosts(t)
	host := joined(t, c, HostOf(c.Addr(0, 0)))
	cr, first := must(host.Credentials(0, 0)), c.WholeBundle()
	publish := func(sites Sites) {
		latest := must(Load(c.Dir))
		ok(t, latest.Publish(t.Context(), "site", latest.WithSites(sites)))
	}
	publish(Sites{"h1": Drained})
	cr.HeedUsersOf(c.WholeBundle())
	cr.HeedUsersOf(first)
	if cr.Users(); cr.Later() == nil || cr.Later().Sites["h1"] != Drained {
		t.Fatal("[waiver] the later file is not heeded")
	}
	publish(nil)
	offer(t, c, host, bundle.Newer)
	if cr.Users(); cr.Later() != nil {
		t.Fatal("a file that the folder has gone beyond is still heeded")
	}
}
