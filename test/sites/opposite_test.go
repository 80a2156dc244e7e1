//go:build full

package sites

import (
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
)

// dialIn returns a client that begins with the voters of one zone.
func (s *scene) dialIn(zone string) *client.Store[string] {
	trust, password, err := s.Config.ClientCredentials(s.Network.Hosts[0])
	s.must(err)
	options := client.Options{TLS: trust, Password: password}
	for _, addr := range s.Config.Voters[0] {
		if s.Config.HostAt(addr).Zone == zone {
			options.Addrs = append(options.Addrs, addr)
		}
	}
	return client.JSON[string](rigtest.Dial(s.t, options))
}

// loseFrom has an operator in one zone, with a copy of the fleet's folder, give up another.
func (s *scene) loseFrom(zone, dir, other string) error {
	plan, _ := s.RunOn(s.In(zone)[0], dir, "site", "lose", other)
	_, err := s.RunOn(s.In(zone)[0], dir, "site", "lose", other, "--confirm", rig.PlanIn(plan))
	return err
}

func TestZonesThatHaveGivenEachOtherUpStopAndAreLedOutOfTheirFork(t *testing.T) {
	const kept, dropped = "west", "east" // the west has the witnesses' older era
	deploy(t, 1, twoZones, func(s *scene) {
		ctx, othersDir := s.t.Context(), s.EmptyDir()
		rigtest.Output(s.t, exec.Command("cp", "-aT", s.Config.Dir, othersDir))
		s.must(s.Network.Partition(s.In("east"), s.In("west")))
		var other sync.WaitGroup
		var othersErr error
		other.Go(func() { othersErr = s.loseFrom(dropped, othersDir, kept) })
		err := s.loseFrom(kept, s.Config.Dir, dropped)
		other.Wait()
		s.must(err, othersErr)
		stores := map[string]*client.Store[string]{kept: s.dialIn(kept), dropped: s.dialIn(dropped)}
		for zone, store := range stores {
			_, err := store.Create(ctx, zone, "test", "value")
			s.must(err)
		}

		s.must(s.Network.Heal())
		s.AwaitStatus("0 of 1 group serving", "The fleet has forked")
		s.Await("the witnesses have latched in both zones", func() error {
			for _, g := range s.look() {
				if g.IsWitness() && slices.ContainsFunc(g.Running(), admin.Process.Serves) {
					return fmt.Errorf("%s is %s", admin.Title(g.Number), g.Health)
				}
			}
			return nil
		})
		s.PowerOff(s.In(dropped)...)
		var plans string
		s.Await("no latch is left", func() error {
			if !slices.ContainsFunc(s.look(), func(g *admin.Group) bool { return !g.Health.Serving() }) {
				return nil
			}
			out, _ := s.RunNamingTheDead("recover", "--all")
			if id := rig.PlanIn(out); id != "" {
				plans += out
				out, _ = s.RunNamingTheDead("recover", "--all", "--confirm", id)
			}
			return errors.New(out)
		})
		s.must(rig.Says(plans, "a group that may lose writes"))
		s.PowerOn(s.In(dropped)...)
		s.Await("the files are merged", func() error {
			out, err := s.Run("apply", "--keep", "mine")
			return errors.Join(err, rig.Says(out, "6 of 6 hosts"))
		})
		s.bringBack(dropped)

		if _, err := stores[kept].Get(ctx, kept); err != nil {
			s.t.Errorf("the zone that was kept has lost its write: %v", err)
		}
		if _, err := stores[dropped].Get(ctx, dropped); !errors.Is(err, client.ErrLost) {
			s.t.Errorf("the other's client gets %v, and is not told of its loss", err)
		}
	})
}
