package health

import (
	"fmt"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
)

func crossedFleet(t *testing.T) *fleet.Config {
	hosts, err := fleet.ParseHosts(strings.Fields("e0@east e1@east e2@east w0@west w1@west w2@west"))
	require.NoError(t, err)
	f, err := fleet.Options{Groups: 1, Hosts: hosts}.Draft(t.TempDir())
	require.NoError(t, err)
	return f
}

// seatedAt returns a group that serves from some addresses.
func seatedAt(addrs ...string) *admin.Group {
	answers := admintest.Healthy()
	for slot, addr := range addrs {
		answers[slot].Addr, answers[slot].Status.Self.Addr = addr, addr
		for _, a := range answers {
			a.Status.Roster.Seats[slot].Voter.Addr = addr
		}
	}
	return admin.GroupFromAnswers(0, addrs, answers)
}

func TestPlacementGoesByWhereTheVotersRunThoughAHostIsLost(t *testing.T) {
	for want, c := range map[string]struct {
		sites fleet.Sites
		addrs string
	}{
		"host w1 has all its voters in the second zone": {nil, "e0:7000 e1:7000 e2:7000 w1:7003 w1:7000"},
		"it should have 3 voters in zone east":          {fleet.Sites{"e0": fleet.Lost}, "w2:7000 e1:7000 e2:7000 w0:7000 w1:7000"},
	} {
		g := seatedAt(strings.Fields(c.addrs)...)
		in := &inspection{Client: admin.NewClient(crossedFleet(t).WithSites(c.sites)), Report: &Report{Groups: []*admin.Group{g}}}
		if result, problems := in.placement(); result != Failed || !strings.Contains(fmt.Sprint(problems), want) {
			t.Errorf("on %s, got %v and %v", c.addrs, result, problems)
		}
	}
}

func TestAHostThatIsUpIsNotSaidToHaveFallenSilent(t *testing.T) {
	f := crossedFleet(t)
	addrs := f.Peers(0)
	home := fleet.HostOf(addrs[0])
	addrs[0], f.Heirs = "spare:7000", map[string][]string{"g0": {"spare:7000"}}
	r := &Report{Groups: []*admin.Group{seatedAt(addrs...)}}
	if p := heirProblem(admin.NewClient(f), r.Groups[0], r, 0); !strings.Contains(p.What, home+" fell silent") {
		t.Errorf("got %+v", p)
	}
	r.Groups = append(r.Groups, seatedAt(home+":7003"))
	if p := heirProblem(admin.NewClient(f), r.Groups[0], r, 0); strings.Contains(fmt.Sprint(p), "--gone") || !strings.Contains(p.What, home+" is up") {
		t.Errorf("got %+v", p)
	}
}

func TestAVoterThatItsHostWouldNotStartAgainFailsPlacement(t *testing.T) {
	f := crossedFleet(t)
	addrs := f.Peers(0)
	addrs[0] = "spare:7000"
	g := seatedAt(addrs...)
	g.Slots[0].Status.Supervised = true
	in := &inspection{Client: admin.NewClient(f), Report: &Report{Groups: []*admin.Group{g}}}
	if _, problems := in.placement(); !strings.Contains(fmt.Sprint(problems), "would not start it again") {
		t.Errorf("got %v", problems)
	}
	f.Heirs = map[string][]string{"g0": {addrs[0]}}
	if problems := in.unlisted(g); len(problems) > 0 {
		t.Errorf("for an heir, got %v", problems)
	}
}
