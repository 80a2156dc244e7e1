//go:build full

package sites

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
)

// playApart is play for a fleet whose witnesses have hosts of their own, which are the network's next after the groups'.
func playApart(t *testing.T, zones, witnessZones []string, body func(*scene)) {
	deployBy(t, 2, func(f *rig.Fleet) *rig.Zones {
		var hosts []string
		for i, zone := range witnessZones {
			hosts = append(hosts, f.Network.Hosts[len(zones)+i]+"@"+zone)
		}
		return f.Deploy(zones, "--witness-hosts", strings.Join(hosts, ","))
	}, func(s *scene) { drilltest.UnderLoad(t, s.Fleet, func() { body(s) }) })
}

// cutPowerLeavingDark gives no command until the fleet serves again.
func (s *scene) cutPowerLeavingDark(host string) {
	s.t.Helper()
	s.PowerOff(s.Outside()...)
	s.PowerOn(s.Outside(host)...)
	s.awaitVoters(5)
	s.PowerOn(host)
	s.wantAsDeployed()
}

func TestTheFleetComesBackUnaidedWhileAWitnessHostStaysDark(t *testing.T) {
	playApart(t, fiveHosts, sixHosts, func(s *scene) {
		s.cutPowerLeavingDark(s.Config.WitnessHosts[0])
		s.cutPowerLeavingDark(s.Config.WitnessHosts[5])
	})
}

func TestADarkZoneCostsWitnessesOfSixNoRecords(t *testing.T) {
	playApart(t, sixHosts, sixHosts, func(s *scene) {
		s.PowerOff(s.Outside()...)
		s.PowerOn(s.Outside(s.In("west")...)...)
		s.site("lose", "west")
		s.awaitVoters(4)
		s.PowerOn(s.In("west")...)
		s.bringBack("west")
	})
}

func TestEachOfTwoZonesIsLostBesideWitnessesOfSix(t *testing.T) {
	playApart(t, twoZones, []string{"east", "east", "west", "west", "west", "west"}, func(s *scene) {
		for _, zone := range []string{"east", "west"} {
			s.PowerOff(s.In(zone)...)
			s.wantNoLoss(s.doWithout(zone))
			s.PowerOn(s.In(zone)...)
			s.bringBack(zone)
		}
	})
}

func TestOneCommandWidensTheWitnessesWithNoOutage(t *testing.T) {
	playApart(t, fiveHosts, fiveHosts, func(s *scene) {
		sixth := s.Network.Hosts[10]
		s.MustFail("needs six hosts", "widen")
		s.MustFail("two hosts in each of three zones", "widen", "--host", sixth+"@east")
		s.withoutOutage(func() {
			s.MustFail("nothing answers at "+sixth, "widen", "--host", sixth+"@north", "--timeout", "1s")
			s.Install(sixth)
			s.Up(sixth, "--join", s.Config.JoinPath(sixth))
			s.must(rig.Says(s.MustRun("widen", "--host", sixth+"@north"), "every witness has six slots"))
			s.Reload()
			s.wantAsDeployed()
			s.must(rig.Says(s.MustRun("restart", "--watch", "0s"), "11 of 11"))
		})
		s.Await("each witness has six voters", func() error {
			for _, g := range s.look() {
				if serving := g.CountSlots(admin.Process.Serves); g.IsWitness() && (serving != 6 || g.Roster.Shape() != roster.Six) {
					return fmt.Errorf("witness %d has %d", *g.Witness, serving)
				}
			}
			return nil
		})
		s.cutPowerLeavingDark(s.Config.WitnessHosts[0])
	})
}
