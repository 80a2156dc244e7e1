//go:build full

package sites

import (
	"errors"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
)

var twoZones = []string{"east", "west", "east", "west", "east", "west"}

// doWithout runs what `status` names, and confirms its one plan. It returns that plan, and what the command then printed.
func (s *scene) doWithout(zone string) (printed string) {
	s.t.Helper()
	plan := s.planWithout(zone)
	printed = plan + s.site("lose", zone, "--confirm", rig.PlanIn(plan))
	s.awaitVoters(4)
	return printed
}

func (s *scene) planWithout(zone string) string {
	s.t.Helper()
	plan, err := s.Run("site", s.soleAdvice("Zone "+zone+" does not answer")...)
	s.Reload()
	if err == nil || rig.PlanIn(plan) == "" || s.Config.Sites[zone] != fleet.InService {
		s.t.Fatalf("the command has offered no plan, or has gone ahead without one:\n%s", plan)
	}
	return plan
}

var namedSiteCommand = regexp.MustCompile(`(?m)^ +muster site (\w+) --dir \S+ (\S+)$`)

// soleAdvice waits until `status` gives a cause, and no other command than one `muster site`. It returns that command's arguments.
func (s *scene) soleAdvice(cause string) (args []string) {
	s.t.Helper()
	s.Await("status has one cause and one command", func() error {
		out := s.MustRun("status")
		named := namedSiteCommand.FindStringSubmatch(out)
		if named == nil || strings.Count(out, "    muster ") > 1 || strings.Contains(out, "muster recover") {
			return errors.New(out)
		}
		args = named[1:]
		return rig.Says(out, cause)
	})
	return args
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
			s.wantNoLoss(s.doWithout(zone))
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
			s.wantNoLoss(s.doWithout(zone))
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
		s.must(rig.Says(s.doWithout("west"), "Not proved", "aliases"))
		s.PowerOn(s.In("west")...)
		s.bringBack("west")
	})
}

func TestTwoZonesGoOnByThemselvesAfterACutAndWithoutAnyOneHost(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		s.must(s.Network.Partition(s.In("east"), s.In("west")))
		s.soleAdvice("not each other")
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
	older, last := rigtest.Release(t, rigtest.SixthRelease), rigtest.LastRelease(t)
	deployBy(t, 2, func(f *rig.Fleet) *rig.Zones {
		defer func(newer string) { f.Binary = newer }(f.Binary)
		f.Binary = older
		return f.Deploy(twoZones, "--allow-crowding")
	}, func(s *scene) {
		s.MustRun("status", "--wait", s.Patience.String(), "--only", "voters,witnesses")
		drilltest.UnderLoad(t, s.Fleet, func() {
			for _, s.Binary = range []string{last, s.Binary} {
				s.Install(s.Outside()...)
				s.MustRun("upgrade", "--watch", "0s")
			}
			s.MustRun("upgrade", "--finish")
			s.AwaitStatus("failed: placement", "muster rebalance")
			s.MustFail("not crossed", "site", "status")
			s.MustRun("rebalance")
			s.wantAsDeployed()
			s.site("status")
			s.PowerOff(s.In(s.Config.Crossing().First)...)
			s.wantNoLoss(s.doWithout(s.Config.Crossing().First))
		})
	})
}

// wantNoLoss insists that a take-over's plan has listed none, and that no client has been told of one.
func (s *scene) wantNoLoss(printed string) {
	s.t.Helper()
	if !strings.Contains(printed, "Could be lost: nothing") || strings.Contains(printed, "Not proved") || strings.Contains(printed, "aliases") {
		s.t.Errorf("there is no plan, or it lists a loss:\n%s", printed)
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
		s.wantNoLoss(s.doWithout("east"))
		s.must(s.Network.Plug(s.In("east")...))
		s.bringBack("east")
	})
}

// Its witnesses have their majority, and run on.
func TestTheSecondOfTwoZonesIsGivenUpWhileItRunsAndItsReturnStopsNothing(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		s.must(s.Network.Unplug(s.In("west")...))
		s.wantNoLoss(s.doWithout("west"))
		s.withoutOutage(func() {
			s.must(s.Network.Plug(s.In("west")...))
			s.bringBack("west")
		})
	})
}

func TestStatusLeadsThroughACutBetweenTwoZonesAndAnInterruptedTakeOver(t *testing.T) {
	play(t, 2, twoZones, func(s *scene) {
		s.must(s.Network.Partition(s.In("east"), s.In("west")))
		lose := s.soleAdvice("not each other")
		s.PowerOff(s.In(lose[1])...)
		// Asking the voters would wait for the dark zone, and the command could end meanwhile.
		s.interrupt(func() error {
			logs, err := filepath.Glob(filepath.Join(s.Root, "*", "logs", "g*.log"))
			s.must(err)
			for _, log := range logs {
				if text, _ := os.ReadFile(log); strings.Contains(string(text), "the witnesses give this era no more receipts") {
					return nil
				}
			}
			return errors.New("no witness has refused a group yet")
		}, append(lose, "--confirm", rig.PlanIn(s.planWithout(lose[1])))...)
		s.Await("the groups miss their records", func() error {
			if !slices.ContainsFunc(s.look(), (*admin.Group).LacksRecord) {
				return errors.New("none has yet")
			}
			return nil
		})
		s.MustRun("pull")
		lose = s.soleAdvice("not every group serves without it")
		plan, _ := s.Run("site", lose...)
		s.wantNoLoss(plan + s.site(append(lose, "--confirm", rig.PlanIn(plan))...))
		s.must(s.Network.Heal())
		s.PowerOn(s.In(lose[1])...)
		s.site(s.soleAdvice("Once it is back")...)
		s.wantAsDeployed()
	})
}

func TestATakeOverNeedsEveryHostOfTheFirstZoneAndNotOfTheSecond(t *testing.T) {
	playApart(t, twoZones, []string{"east", "east", "west", "west", "west", "west"}, func(s *scene) {
		down := s.Config.HostAt(s.Config.Addr(0, slices.IndexFunc(s.Config.Voters[0], func(addr string) bool { return s.Config.HostAt(addr).Zone == "east" })))
		s.PowerOff(append([]string{down.Name}, s.In("west")...)...)
		plan, _ := s.Run("site", "lose", "west")
		s.must(rig.Says(plan, "Too few disks"))
		s.MustFail("Start any host that is down", "site", "lose", "west", "--confirm", rig.PlanIn(plan))
		s.PowerOn(down.Name)
		plan, _ = s.Run("site", "lose", "west")
		s.site("lose", "west", "--confirm", rig.PlanIn(plan))
		s.PowerOn(s.In("west")...)
		s.bringBack("west")

		far := s.Config.HostAt(s.Config.Addr(0, slices.IndexFunc(s.Config.Voters[0], func(addr string) bool { return s.Config.HostAt(addr).Zone == "west" })))
		s.PowerOff(far.Name)
		s.withoutOutage(func() {}) // so the other far voter has the bases
		s.PowerOff(s.In("east")...)
		plan, _ = s.Run("site", "lose", "east")
		s.wantNoLoss(plan + s.site("lose", "east", "--confirm", rig.PlanIn(plan)))
	})
}
