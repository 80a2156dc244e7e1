//go:build full

package sites

import (
	"fmt"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
)

// These tests end the known outages of witnesses with just the commands that status prints.

func (s *scene) obey(words string) {
	s.t.Helper()
	_, err := s.Obey(words)
	s.must(err)
}

func TestStatusEndsTheOutageOfAWitnessOfSixWhoseThirdVoterRestarts(t *testing.T) {
	playApart(t, fiveHosts, sixHosts, func(s *scene) {
		hosts := s.Config.WitnessHosts
		s.PowerOff(hosts[:2]...)
		s.ShutDown(hosts[2])
		s.PowerOn(hosts[2])
		s.AwaitStatus("processes in five slots")
		s.obey("site lose")
		s.awaitVoters(5)
	})
}

func TestStatusEndsAPowerCutThatLeavesTwoOfFiveWitnessHostsDark(t *testing.T) {
	playApart(t, fiveHosts, fiveHosts, func(s *scene) {
		s.PowerOff(s.Outside()...)
		s.PowerOn(s.Outside(s.Config.WitnessHosts[:2]...)...)
		s.Await("the other hosts have started", func() error {
			for _, g := range s.look() {
				if runs := g.CountSlots(admin.Process.Runs); runs < 5 && !(g.IsWitness() && runs == 3 && g.Health == admin.Latched) {
					return fmt.Errorf("group %d is %s, with %d processes", g.Number, g.Health, runs)
				}
			}
			return nil
		})
		out, _ := s.Obey("site lose")
		s.must(rig.Says(out, "in doubt", "muster recover --all"))
		for range s.Groups { // status names one at a time
			s.obey("recover")
		}
		s.awaitVoters(4)
	})
}

func TestStatusEndsTheLatchOfWitnessesThatShareHosts(t *testing.T) {
	play(t, 1, fiveHosts, func(s *scene) {
		s.crashThreeSharedHosts()
		s.obey("recover")
		s.AwaitStatus("a record is lost or in doubt")
		s.obey("recover")
		s.wantAsDeployed()
	})
}
