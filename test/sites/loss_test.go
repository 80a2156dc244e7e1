//go:build full

package sites

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/sites"
)

func TestAZoneGoesDarkAndTheRestAreUpgradedWithNoOutage(t *testing.T) {
	play(t, 3, sixHosts, func(s *scene) {
		s.Await("the status shows a whole fleet", func() error {
			return rig.Says(s.site("status"), "Without east, nothing would stop", "would have no voter to spare")
		})
		s.MustFail("has no zone or host", "site", "lose", "south")
		s.MustFail("east is not lost", "site", "lose", "east")
		s.withoutOutage(func() {
			s.PowerOff(s.In("east")...)
			s.AwaitStatus("site lose --dir " + s.Config.Dir + " east")
			s.MustFail("is not whole", "restart")
			s.site("lose", "east")
			s.awaitVoters(4)
			s.MustFail("a site is lost", "status", "--wait", "1ms", "--only", "sites")
			s.MustFail("east is lost", "rebalance")
			s.MustFail("east is lost", "resize", "--groups", "4")

			s.Install(s.Outside(s.In("east")...)...)
			s.must(rig.Says(s.MustRun("upgrade", "--watch", "0s"), "4 of 4"))

			s.PowerOn(s.In("east")...)
			s.site("return", "east")
			s.wantAsDeployed()
		})
	})
}

// Three hosts are left, so a fourth voter must share one, and only a fifth makes up for that.
func TestTheSmallestFleetLosesAZoneAndIsRestartedWithNoOutage(t *testing.T) {
	play(t, 2, fiveHosts, func(s *scene) {
		s.withoutOutage(func() {
			s.PowerOff(s.In("east")...)
			s.site("lose", "east")
			s.must(rig.Says(s.MustRun("restart", "--watch", "0s"), "3 of 3"))
		})
	})
}

func TestNothingIsLostInPowerCutsThatLeaveAZoneDark(t *testing.T) {
	play(t, 3, sixHosts, func(s *scene) {
		rest := s.Outside(s.In("west")...)
		for cut := range 2 {
			s.PowerOff(s.Outside()...)
			s.PowerOn(rest...)
			if cut == 0 {
				s.MustFail("check the name", "site", "lose", "east")
			}
			s.must(s.LoseAfterPowerCut("west"))
			s.withoutOutage(func() { s.awaitVoters(4) })
		}
		s.PowerOn(s.In("west")...)
		s.site("return", "west")
		s.wantAsDeployed()

		// This time the stand-ins start on the disks that they left behind.
		s.PowerOff(s.Outside()...)
		s.PowerOn(rest...)
		s.must(s.LoseAfterPowerCut("west"))
		s.awaitVoters(4)
	})
}

func TestOneCommandEndsAPowerCutThatLeavesAHostDark(t *testing.T) {
	play(t, 2, fiveHosts, func(s *scene) {
		dark := s.In("east")[0]
		s.PowerOff(s.Outside()...)
		s.PowerOn(s.Outside(dark)...)
		s.site("lose", dark)
		s.withoutOutage(func() {
			s.awaitVoters(4)
			s.PowerOn(dark)
			s.site("return", dark)
			s.wantAsDeployed()
		})
	})
}

// Clients and commands still reach the zone, so its voters are asked all along.
func TestAZoneThatWasOnlyCutOffIsLostAndReturnedByCommandsThatAreKilled(t *testing.T) {
	play(t, 3, sixHosts, func(s *scene) {
		east := s.In("east")
		standIns := func(enough func(int) bool) func() error {
			return func() error {
				if n := s.costOf("east").StandIns; !enough(n) {
					return fmt.Errorf("%d stand-ins serve", n)
				}
				return nil
			}
		}
		s.withoutOutage(func() {
			s.must(s.Network.Partition(east, s.Outside(east...)))
			s.interrupt(standIns(func(n int) bool { return n > 0 }), "lose", "east")
			s.site("lose", "east")
			s.awaitVoters(4)
		})
		s.PowerOff(s.Outside(east...)...)
		s.PowerOn(s.Outside(east...)...)
		s.must(s.LoseAfterPowerCut("east"))
		s.withoutOutage(func() {
			all := len(s.Config.SecondHomes)
			s.must(s.Network.Heal())
			s.interrupt(standIns(func(n int) bool { return n < all }), "return", "east")
			s.site("return", "east")
			s.wantAsDeployed()
		})
	})
}

func TestAZoneReturnsOnOldSnapshots(t *testing.T) {
	play(t, 3, sixHosts, func(s *scene) {
		s.withoutOutage(func() {
			north := s.In("north")
			s.PowerOff(north...)
			restores := []func(){s.snapshot(s.Dir(north[0])), s.snapshot(s.Dir(north[1]))}
			s.PowerOn(north...)
			s.Settle()

			s.PowerOff(north...)
			s.site("lose", "north")
			for _, restore := range restores {
				restore()
			}
			s.PowerOn(north...)
			s.site("return", "north")
			s.wantAsDeployed()
		})
	})
}

func TestADrainedZoneLeadsNothingUntilItReturns(t *testing.T) {
	play(t, 3, sixHosts, func(s *scene) {
		s.withoutOutage(func() {
			leads := func() error {
				if s.costOf("east").Leaders.Groups == 0 {
					return fmt.Errorf("east leads no group")
				}
				return nil
			}
			s.Await("east leads", leads)
			s.site("drain", "east")
			s.site("drain", "west")
			s.MustFail("no voter in service", "site", "drain", "north")
			s.MustRun("restart", "--watch", "0s", s.In("east")[0])
			s.Await("north leads all", func() error {
				if led := s.costOf("north").Leaders; led != (sites.Count{Groups: 3, Witnesses: 2}) {
					return fmt.Errorf("it leads %v", led)
				}
				return nil
			})
			s.Settle()
			s.site("return", "east")
			s.site("drain", "north")
			s.Await("east leads", leads)
		})
	})
}

func TestAZonesLossRestartsNoGroupOnAWitnessWithThreeDisks(t *testing.T) {
	deploy(t, 1, fiveHosts, func(s *scene) {
		s.PowerOff(s.Outside()...)
		s.PowerOn(s.Outside(s.In("east")...)...)
		s.MustFail("muster recover --all", "site", "lose", "east")
		s.AwaitStatus("0 of 1 group serving", "its record is in doubt")
	})
}

func TestAWitnessWithTwoCurrentDisksIsNotRestarted(t *testing.T) {
	deploy(t, 2, fiveHosts, func(s *scene) {
		s.PowerOff(s.Outside()...)
		s.must(os.Rename(filepath.Join(s.Dir(s.In("north")[0]), "witness"), filepath.Join(s.EmptyDir(), "witness")))
		s.PowerOn(s.Outside(s.In("east")...)...)
		s.MustFail("cannot restart with its records", "site", "lose", "east")
		for _, g := range s.look() {
			if g.Health.Serving() {
				t.Errorf("%s serves", fleet.GroupLabel(g.Number))
			}
		}
		s.PowerOn(s.In("east")...)
		s.site("return", "east")
		s.wantAsDeployed()
	})
}

func TestAZoneThatIsGoneForGoodIsReplacedByAnother(t *testing.T) {
	play(t, 2, sixHosts, func(s *scene) {
		east := s.In("east")
		s.PowerOff(s.Outside()...)
		s.PowerOn(s.Outside(east...)...)
		s.must(s.LoseAfterPowerCut("east"))
		s.withoutOutage(func() {
			for _, host := range s.Network.Hosts[6:8] {
				s.MustRun("host", "add", host+"@south")
				s.Install(host)
				s.Up(host, "--join", s.Config.JoinPath(host))
			}
			s.MustRun("host", "remove", "--gone", east[0], east[1])
			s.MustRun("rebalance")
			s.wantAsDeployed()
			s.Await("every zone can be spared", func() error {
				out, err := s.Run("site", "status")
				return errors.Join(err, rig.Says(out, "Without south, nothing", "Without west, nothing", "Without north, nothing"))
			})
		})
	})
}

func TestAZoneThatIsGoneForGoodIsRebuiltWithNewHosts(t *testing.T) {
	deploy(t, 1, fiveHosts, func(s *scene) {
		old, host := s.In("north")[0], s.Network.Hosts[5]
		s.PowerOff(old)
		s.site("lose", "north")
		s.MustRun("host", "add", host+"@north")
		s.Install(host)
		s.Up(host, "--join", s.Config.JoinPath(host))
		s.MustRun("host", "remove", "--gone", old)
		s.wantAsDeployed()
	})
}

func TestNoStatusPassesALayoutInWhichOneZoneHasAMajority(t *testing.T) {
	deployBy(t, 1, func(f *rig.Fleet) *rig.Zones { return f.Deploy(fiveHosts, "--second-site", "async") }, func(s *scene) {
		s.MustRun("host", "remove", "--allow-crowding", s.In("north")[0])
		s.MustFail("has a majority of the voters of 1", "site", "status")
		s.MustFail("third zone", "status", "--wait", "1ms", "--only", "placement")
	})
}

func TestALeaderSaysWhichVotersItHears(t *testing.T) {
	deploy(t, 1, fiveHosts, func(s *scene) {
		hears := func(want int) func() error {
			return func() error {
				if leader := s.look()[0].Leader(); leader == nil || len(leader.Status.Hears) != want {
					return fmt.Errorf("no leader hears just %d", want)
				}
				return nil
			}
		}
		s.Await("the leader hears all", hears(4))
		north := s.In("north")
		s.must(s.Network.Partition(north, s.Outside(north...)))
		s.Await("the leader misses one", hears(3))
	})
}
