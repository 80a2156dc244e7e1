package sites

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/store/witness"
)

// inPods returns a fleet of two groups, and a reply in which slot S of each is on the node dS, and of each witness on wS.
func inPods(t *testing.T) (*fleet.Config, reply) {
	f, err := fleet.Options{
		Groups: 2, Settings: fleet.Settings{Witnesses: 2}, Unbundled: true,
		Voters: kube.Addresses(2, "core", 7000), WitnessVoters: kube.WitnessAddresses(2, "core", 7000),
	}.Draft(t.TempDir())
	require.NoError(t, err)
	r := reply{Cluster: fleet.Cluster{Zones: map[string][]string{}, Nodes: map[string]string{}}}
	for v := range f.Everyone() {
		ofWitness := witness.Is(v.Group)
		h := fleet.Host{Name: fmt.Sprintf("%c%d", "dw"[oneIf(ofWitness)], v.Slot), Zone: fmt.Sprint("z", v.Slot%3)}
		r.Cluster.Nodes[fleet.HostOf(f.Addr(v.Group, v.Slot))] = h.Name
		if !slices.Contains(r.Cluster.Zones[h.Zone], h.Name) {
			r.Cluster.Zones[h.Zone] = append(r.Cluster.Zones[h.Zone], h.Name)
			r.Nodes = append(r.Nodes, kube.Node{Host: h, BarsGroups: ofWitness, BarsWitnesses: !ofWitness})
		}
	}
	return f, r
}

// answered returns a platform whose relay gives one reply twice, the layout from the first, and what it asks from then on.
func answered(t *testing.T, f *fleet.Config, r reply) (*Pods, *Layout, *bytes.Buffer) {
	text, err := json.Marshal(r)
	require.NoError(t, err)
	var requests bytes.Buffer
	_, p := NewPods(t.Context(), f, bytes.NewReader(bytes.Repeat(text, 2)), &requests)
	l, _, err := p.Layout(t.Context())
	require.NoError(t, err)
	t.Cleanup(func() { _ = p.replies.Decode(new(reply)) })
	requests.Reset()
	return p, l, &requests
}

func TestAStandInIsPlannedOnlyForANodeThatTakesItsKind(t *testing.T) {
	f, r := inPods(t)
	spare := kube.Node{Host: fleet.Host{Name: "w6", Zone: "z2"}, BarsGroups: true, Spare: true}
	for _, hasSpare := range []bool{false, true} {
		if hasSpare {
			r.Nodes = append(r.Nodes, spare)
		}
		_, l, _ := answered(t, f, r)
		planned := l.without("w2", "w5").StandIns()
		isOnSpare := slices.ContainsFunc(planned, func(s StandIn) bool { return s.Place == spare.Host })
		if len(planned) == 0 || isOnSpare != hasSpare || slices.ContainsFunc(planned, func(s StandIn) bool { return s.Place.Name[0] != 'w' }) {
			t.Errorf("with a spare node: %v, the stand-ins are %v", hasSpare, planned)
		}
	}
}

// On a node that has a voter already, one stand-in would not be enough, and two would give a zone a majority.
func TestAStandInTakesASpareNodeBeforeItSharesOne(t *testing.T) {
	f, r := inPods(t)
	spare := kube.Node{Host: fleet.Host{Name: "d5", Zone: "z2"}, BarsWitnesses: true, Spare: true}
	r.Nodes = append(r.Nodes, spare)
	_, l, _ := answered(t, f, r)
	l.each(func(_ *Group, _ int, s *Slot) { s.Home.Activity = Following })
	planned := slices.DeleteFunc(l.without("z0").StandIns(), func(s StandIn) bool { return s.Group != 0 })
	if len(planned) != 1 || planned[0].Place != spare.Host {
		t.Errorf("the stand-ins are %v", planned)
	}
}

func TestTheNextChangeStopsTheStandInsOfARetiredGroup(t *testing.T) {
	f, r := inPods(t)
	shrunk, err := f.Resized(f.Voters[:1], nil)
	require.NoError(t, err)
	r.Cluster.Sites, r.Cluster.SecondHomes = fleet.Sites{"z0": fleet.Lost}, map[string]string{"g1-s0": "g1-s0-abcde-0.stand-ins.core.svc:7003"}
	r.Record = r.Cluster
	p, _, requests := answered(t, shrunk, r)
	var q request
	require.NoError(t, p.Apply(t.Context(), Change{}))
	require.NoError(t, json.Unmarshal(requests.Bytes()[len(requestMark):], &q))
	if !slices.Equal(q.Change.Stop, []fleet.Voter{{Group: 1}}) {
		t.Errorf("it stops %v", q.Change.Stop)
	}
}

func TestASilentHolderThatIsNoHomeIsInTheZoneOfItsNode(t *testing.T) {
	const host = "g0-s0-abcde-0.stand-ins.core.svc"
	f, r := inPods(t)
	r.Cluster.Nodes[host] = "d1"
	_, l, _ := answered(t, f, r)
	var seen admin.Group
	seen.Roster.Seats[0].Voter.Addr = host + ":7000"
	s := &l.group(0).Slots[0]
	if s.findHolder(l.config, &seen, 0); !s.Holder.In("z1") {
		t.Errorf("it is at %v", s.Holder.Host)
	}
}

// besideADeadSpare returns a fleet whose first group has stopped, and has a stand-in on d5 that has never run.
func besideADeadSpare(t *testing.T) (*Layout, *Group) {
	f, r := inPods(t)
	_, l, _ := answered(t, f, r)
	l.each(func(_ *Group, _ int, s *Slot) { s.Home.Activity = Following })
	l = l.darken("d3", false).darken("d4", false).without("d3", "d4")
	g := l.group(0)
	g.Slots[3].Second = Post{Host: fleet.Host{Name: "d5", Zone: "z2"}, Addr: "g0-s3-abcde-0.stand-ins.core.svc:7009"}
	return l, g
}

func TestALossThatWaitsForAStandInNamesItsNode(t *testing.T) {
	l, g := besideADeadSpare(t)
	_, err := l.NextAfterLoss(g)
	wantError(t, err, "`muster site lose d5`")
}

func TestOpenBugAStandInOnADeadSpareNodeIsNotMoved(t *testing.T) {
	l, g := besideADeadSpare(t)
	isMoved := slices.ContainsFunc(l.StandIns(), func(s StandIn) bool { return s.Voter == g.voter(3) })
	openbug.Shows(t, !isMoved, "a second run leaves the stand-in on a node where nothing answers")
}
