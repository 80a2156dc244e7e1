package upkeep

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
)

// crossedWith returns a fleet of two zones that has been given some idle hosts.
func crossedWith(t *testing.T, idle ...fleet.Host) *fleet.Config {
	hosts, err := fleet.ParseHosts(strings.Fields("e1@east e2@east e3@east w1@west w2@west"))
	witnessHosts, witnessErr := fleet.ParseHosts(strings.Fields("u1@east u2@east v1@west v2@west v3@west"))
	require.NoError(t, err, witnessErr)
	f, err := fleet.Init(t.TempDir(), fleet.Options{Groups: 1, Hosts: hosts, WitnessHosts: witnessHosts})
	for _, h := range idle {
		require.NoError(t, err, f.AddHost(t.Context(), h))
		f, err = fleet.Load(f.Dir)
	}
	require.NoError(t, err)
	return f
}

// removal plans one of dead hosts, whose slots have stand-ins on the host that a table gives.
func removal(t *testing.T, f *fleet.Config, standIns map[string]string, leaving ...string) (*fleet.Config, error) {
	var arrived []fleet.Voter
	for home, to := range standIns {
		v := f.VotersOn(home)[0]
		f = f.WithSecondHomeAt(v, fleet.JoinAddr(to, 8000+3*v.Slot))
		if slices.Contains(leaving, home) {
			arrived = append(arrived, v)
		}
	}
	r := &Relocator{Mover: &moves.Mover{Client: admin.NewClient(f)}, Leaving: leaving, Gone: true}
	from, plan, err := r.planEvacuation(f.Arrived(arrived...), nil, false)
	if err != nil {
		return nil, err
	}
	return from.Relocated(plan...), nil
}

func TestARemovalIsJudgedByTheFleetThatItLeaves(t *testing.T) {
	east := func(name string) fleet.Host { return fleet.Host{Name: name, Zone: "east"} }
	_, err := removal(t, crossedWith(t).WithSites(fleet.Sites{"w2": fleet.Lost}), map[string]string{"w2": "w1"}, "w2")
	require.ErrorSays(t, err, "stop with host w1")
	_, err = removal(t, crossedWith(t, east("e4"), east("e5")), nil, "w1", "w2")
	require.ErrorSays(t, err, "lose saved writes with zone east")

	f := crossedWith(t, east("e4"), east("e5"), east("e6"))
	after, err := removal(t, f.WithSites(fleet.Sites{"east": fleet.Lost}), map[string]string{"e1": "w1", "e2": "w2", "e3": "w1"}, "e1", "e2", "e3")
	require.NoError(t, err)
	if hosts := after.Placement()[0].Hosts(); after.Sites["east"] != fleet.InService || !slices.Equal(hosts, []string{"e4", "e5", "e6", "w1", "w2"}) {
		t.Errorf("the rebuilt zone leaves the group on %v, and the sites as %v", hosts, after.Sites)
	}
}

func TestARemovalLeavesTheStandInsOfOtherHosts(t *testing.T) {
	f := crossedWith(t, fleet.Host{Name: "e4", Zone: "east"}).WithSites(fleet.Sites{"w2": fleet.Lost})
	after, err := removal(t, f, map[string]string{"w2": "w1"}, "e1")
	require.NoError(t, err)
	if left := after.Relocations(); len(left) != 1 || left[0].From != "w2" {
		t.Errorf("the stand-ins are %v", left)
	}
}

func TestNoChangeDropsAnHeirThatHoldsItsSlot(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		const heir = "127.0.0.2:7000"
		f.Config.Heirs = map[string][]string{"g0": {"127.0.0.3:7000", heir}}
		f.Edit = func(s *adminapi.Status) bool {
			s.Roster.Seats[1].Voter.Addr = heir
			return s.Slot != 1
		}
		require.NoError(f.T, checkHeirsIdle(f.T.Context(), m.Client, []fleet.Voter{{Slot: 0}}))
		require.ErrorSays(f.T, checkHeirsIdle(f.T.Context(), m.Client, []fleet.Voter{{Slot: 0}, {Slot: 1}}), "g0-s1 has passed")
	})
}
