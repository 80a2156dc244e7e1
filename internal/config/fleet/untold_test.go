package fleet

import (
	"slices"
	"testing"
)

func TestAFolderRemembersWhichWitnessesMissedTheFirstZone(t *testing.T) {
	c := crossedBesideSix()
	unnamed := *c
	unnamed.Zones = nil
	for _, before := range []*Config{&unnamed, c.WithSites(Sites{"east": Lost})} {
		c.Dir = t.TempDir()
		offer := func(before *Config, missed []string, want ...string) {
			t.Helper()
			ok(t, c.RecordMissed(before, missed))
			if got := must(c.Untold()); !slices.Equal(got, want) {
				t.Fatalf("[stale-read] the untold hosts are %v, not %v", got, want)
			}
		}
		offer(c, []string{"v1", "v2"})
		offer(before, []string{"v1", "v2"}, "v1", "v2")
		offer(c, []string{"v2", "v3"}, "v2")
		offer(c, nil)
	}
}

func TestARevokedHostOfAWitnessStaysUntold(t *testing.T) {
	c := onHosts(t)
	ok(t, writeFiles(c.Dir, file{untoldFile, []byte("h1\nh2\nh3\n"), public}), c.RevokeHost(t.Context(), "h3"))
	ok(t, c.RecordMissed(c, []string{"h2"}))
	if got := must(c.Untold()); !slices.Equal(got, []string{"h2", "h3"}) {
		t.Errorf("[stale-read] the untold hosts are %v", got)
	}
}
