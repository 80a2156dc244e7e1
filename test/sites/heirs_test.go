//go:build full

package sites

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// Every voter has an heir on these, the witnesses' too.
var tenHosts = []string{"east", "west", "north", "east", "west", "north", "east", "west", "east", "west"}

func (s *scene) healAfter(seconds int) {
	s.t.Helper()
	path := filepath.Join(s.Config.Dir, "fleet.toml")
	text, err := os.ReadFile(path)
	s.must(err)
	setting := regexp.MustCompile(`(?m)^(# )?heal_after_seconds = \d+`)
	s.must(os.WriteFile(path, setting.ReplaceAll(text, fmt.Append(nil, "heal_after_seconds = ", seconds)), 0o644))
	s.MustRun("apply")
	s.Reload()
}

// awaitHeirsOf waits until the heirs hold all the slots of a host.
func (s *scene) awaitHeirsOf(host string) {
	s.t.Helper()
	s.Await("the heirs serve", func() error {
		for _, g := range s.look() {
			for slot, p := range g.Slots {
				if fleet.HostOf(s.Config.Addr(g.Number, slot)) == host && !(p.Serves() && g.IsInherited(s.Config, slot)) {
					return fmt.Errorf("slot %d of group %d is %s, at %s", slot, g.Number, p.Condition, p.Addr)
				}
			}
		}
		return nil
	})
}

func TestHeirsReplaceADeadHostAndGiveItsSlotsBack(t *testing.T) {
	play(t, 2, tenHosts, func(s *scene) {
		s.healAfter(20) // so that a host whose power is cut has time to start
		host := fleet.HostOf(s.Config.Addr(0, 0))
		s.withoutOutage(func() {
			s.PowerOff(host)
			s.awaitHeirsOf(host)
		})
		s.AwaitStatus("passed to", host+" fell silent")
		s.MustFail("site return", "rebalance")
		s.MustFail("no voter on "+host+" answers", "resize", "--groups", "6")

		s.PowerOff(s.Outside(host)...) // witnesses of five slots now need their heirs
		s.PowerOn(s.Outside(host)...)
		s.awaitHeirsOf(host)

		s.withoutOutage(func() {
			s.PowerOn(host)
			s.obey("site return")
			s.wantAsDeployed()
			s.PowerOff(host) // the heirs' files are superseded now
			s.must(os.RemoveAll(s.Dir(host)))
			s.awaitHeirsOf(host)
			s.obey("host remove")
		})
		s.Reload()
		s.wantAsDeployed()
		if g := s.look()[0]; g.CountSlots(admin.Process.Serves) != fleet.Slots || len(s.Config.VotersOn(host)) > 0 {
			t.Errorf("group 0 is %s, and %s has %v", g.Health, host, s.Config.VotersOn(host))
		}
	})
}
