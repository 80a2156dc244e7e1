//go:build full

package sites

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

var twoZones = []string{"east", "west", "east", "west", "east", "west"}

// namedRecover finds the arguments of a recover that a command tells the operator to run.
var namedRecover = regexp.MustCompile("muster recover (?:--dir \\S+ )?(--[^`\n]*)")

// doWithout runs only what the commands name, from `status` on, until the fleet serves without a zone. It returns what they printed.
func (s *scene) doWithout(zone string) (printed string) {
	s.t.Helper()
	s.AwaitStatus("neither of two zones serves alone", "site lose --dir "+s.Config.Dir+" "+zone)
	for range 6 { // the witnesses come before the groups, which latch one by one, and a plan may lapse
		out, err := s.Run("site", "lose", zone)
		printed += out
		if err == nil {
			s.awaitVoters(4)
			return printed
		}
		for named := namedRecover.FindStringSubmatch(out); named != nil && !strings.Contains(named[1], "--aliases"); {
			out, _ = s.Run("recover", strings.Fields(named[1])...)
			printed += out
			if strings.Contains(named[1], "--confirm") {
				break
			}
			named = namedRecover.FindStringSubmatch(out)
		}
	}
	s.t.Fatalf("the commands have not ended the loss of %s:\n%s", zone, printed)
	return printed
}

func (s *scene) bringBack(zone string) {
	s.t.Helper()
	s.site("return", zone)
	s.wantAsDeployed()
}

func TestEachOfTwoZonesIsDestroyedInTurnAndNothingIsLost(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		for _, zone := range []string{"east", "west"} {
			s.PowerOff(s.In(zone)...)
			for _, host := range s.In(zone) {
				for _, disks := range []string{"data", "witness"} {
					s.must(os.Rename(filepath.Join(s.Dir(host), disks), filepath.Join(s.EmptyDir(), disks)))
				}
			}
			printed := s.doWithout(zone)
			if zone == "east" {
				s.wantNoLossListed(printed)
			}
			s.PowerOn(s.In(zone)...)
			s.bringBack(zone)
		}
	})
}

// The first has three current disks of each group, and the second of each witness.
func TestEachOfTwoZonesReturnsOnItsOwnDisksAfterTheOtherHasGoneOn(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		for _, zone := range []string{"west", "east"} {
			s.PowerOff(s.In(zone)...)
			s.doWithout(zone)
			s.PowerOn(s.In(zone)...)
			s.bringBack(zone)
		}
	})
}

// Two voters of each group run on, and would wait for the west for ever. The east's fourth host halves the stand-ins that a group needs.
func TestTheSecondOfTwoZonesIsLostWhileAHostOfTheFirstRestarts(t *testing.T) {
	play(t, 2, append([]string{"east"}, twoZones...), func(s *scene) {
		restarted := s.Config.HostAt(s.Config.Addr(0, s.Config.Preference(0)[0])).Name
		if !slices.Contains(s.In("east"), restarted) {
			restarted = s.In("east")[0]
		}
		s.PowerOff(append([]string{restarted}, s.In("west")...)...)
		s.PowerOn(restarted)
		s.doWithout("west")
		s.PowerOn(s.In("west")...)
		s.bringBack("west")
	})
}

func TestTwoZonesGoOnByThemselvesAfterACutAndWithoutAnyOneHost(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		s.must(s.Network.Partition(s.In("east"), s.In("west")))
		s.AwaitStatus("0 of 2 groups serving")
		s.must(s.Network.Heal())
		s.Settle()
		s.withoutOutage(func() {
			dark := s.In("west")[0]
			s.PowerOff(dark)
			s.site("lose", dark)
			s.PowerOn(dark)
			s.bringBack(dark)
		})
	})
}

func TestStatusLeadsTheLastReleasesFleetInTwoZonesToTheCrossing(t *testing.T) {
	older := rigtest.LastRelease(t)
	deployBy(t, 2, func(f *rig.Fleet) *rig.Zones {
		defer func(newer string) { f.Binary = newer }(f.Binary)
		f.Binary = older
		return f.Deploy(twoZones, "--allow-crowding")
	}, func(s *scene) {
		s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters,witnesses")
		drilltest.UnderLoad(t, s.Fleet, func() {
			s.Install(s.Outside()...)
			s.MustRun("upgrade", "--watch", "0s")
			s.MustRun("upgrade", "--finish")
			s.AwaitStatus("failed: placement", "muster rebalance")
			s.MustFail("not crossed", "site", "status")
			s.MustRun("rebalance")
			s.wantAsDeployed()
			s.site("status")
			s.PowerOff(s.In(s.Config.Crossing().First)...)
			s.wantNoLossListed(s.doWithout(s.Config.Crossing().First))
		})
	})
}

func (s *scene) wantNoLossListed(printed string) {
	s.t.Helper()
	if plans := strings.Count(printed, "Could be lost: "); plans == 0 || plans != strings.Count(printed, "Could be lost: nothing") {
		s.t.Errorf("there is no plan, or one lists a loss:\n%s", printed)
	}
}

func TestTwoZonesAreLedPastOldDisksInBothFarSlots(t *testing.T) {
	play(t, 1, twoZones, func(s *scene) {
		var restores []func()
		s.PowerOff(s.In("west")...)
		for _, addr := range s.Config.Voters[0] {
			if host := s.Config.HostAt(addr); host.Zone == "west" {
				restores = append(restores, s.snapshot(filepath.Join(s.Dir(host.Name), "data")))
			}
		}
		s.PowerOn(s.In("west")...)
		s.awaitLatchOfSharedHosts() // two of each witness's voters have run on in the east
		s.recoverAll(false, "Will be kept", "--not-restored")
		s.doWhatStatusNames()
		s.PowerOff(s.Outside()...)
		for _, restore := range restores {
			restore()
		}
		s.PowerOn(s.Outside()...)
		s.AwaitStatus("no voter in its second zone stores its writes", "is not on its latest disk")
		s.doWhatStatusNames()
	})
}

var namedReplace = regexp.MustCompile(`muster replace --dir \S+ (.*)`)

// doWhatStatusNames runs each replace that it names, until the fleet passes every check.
func (s *scene) doWhatStatusNames() {
	s.t.Helper()
	s.Await("the fleet is whole", func() error {
		out, err := s.Run("status", "--wait", "1s")
		if named := namedReplace.FindStringSubmatch(out); named != nil {
			s.MustRun("replace", strings.Fields(named[1])...)
		}
		return err
	})
}

func TestTheFirstOfTwoZonesIsFencedWhileItRunsAndReturns(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		s.must(s.Network.Unplug(s.In("east")...))
		s.wantNoLossListed(s.doWithout("east"))
		s.must(s.Network.Plug(s.In("east")...))
		s.bringBack("east")
	})
}
