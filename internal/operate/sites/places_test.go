package sites

import (
	"context"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

func onHosts(t *testing.T, hosts, witnessHosts string) *Layout {
	forGroups, err := fleet.ParseHosts(strings.Fields(hosts))
	forWitnesses, witnessErr := fleet.ParseHosts(strings.Fields(witnessHosts))
	require.NoError(t, err, witnessErr)
	return servingOn(t, forGroups, forWitnesses)
}

const eastAndWest = "e1@east e2@east e3@east w1@west w2@west"

// backWithout returns a fleet that has gone on without a zone, whose hosts but some have now been given their slots back.
func backWithout(t *testing.T, zone string, hosts ...string) *Layout {
	l := onHosts(t, eastAndWest, "v1@east v2@east v3@west v4@west v5@west").darken(zone, true).lose(zone).without(hosts...)
	after := l.with(zone, fleet.InService)
	l.each(func(g *Group, _ int, s *Slot) {
		post := &s.Home
		if after.isLost(s.Home) {
			post = &s.Second
		}
		g.Condition, post.Activity = Serving, Following
		s.Voter = *post
	})
	return l
}

func TestAZoneThatReturnsWithoutAHostGetsThatHostsStandIns(t *testing.T) {
	for host, zone := range map[string]string{"e1": "east", "w1": "west", "v1": "east", "v3": "west"} {
		l := backWithout(t, zone, host)
		recalls := l.Recalls(zone)
		for _, in := range recalls {
			l.group(in.Group).Slots[in.Slot].Second = Post{Host: in.Place, Addr: in.Place.Name + ":9003", Activity: StandingBy}
		}
		if again := l.Recalls(zone); len(recalls) == 0 || len(again) > 0 {
			t.Errorf("[recall] without %s, it plans %v and then %v", host, recalls, again)
		}
		for _, g := range l.Groups {
			follow(t, g, func(g *Group) (Step, error) { return l.NextToReturn(g, zone) })
		}
		require.NoError(t, l.CheckWritesSafe(zone), l.with(zone, fleet.InService).CheckSpread())
	}
}

func TestARecalledStandInIsStoppedOnlyOnceItsSuccessorServes(t *testing.T) {
	l := backWithout(t, "west", "w1")
	recall := l.Recalls("west")[0]
	second := &l.group(recall.Group).Slots[recall.Slot].Second
	for _, activity := range []Activity{Silent, StandingBy, Claiming, Following} {
		*second = Post{Host: recall.Place, Addr: recall.Place.Name + ":9003", Activity: activity}
		if settled := l.settled("west"); slices.Equal(settled, []fleet.Voter{recall.Voter}) != (activity == Following) {
			t.Errorf("with the activity %v, these are settled: %v", activity, settled)
		}
	}
}

// A changeList is a platform that only notes what it is told.
type changeList struct {
	Platform
	changes []Change
}

func (p *changeList) Apply(_ context.Context, change Change) error {
	p.changes = append(p.changes, change)
	return nil
}

func TestARecallFirstStopsEarlierStandInsUnlessOneMayHoldTheSlot(t *testing.T) {
	for name, c := range map[string]struct {
		edit  func(*Group, *Slot)
		stops bool
	}{
		"the present one serves":   {func(*Group, *Slot) {}, true},
		"the present one has died": {func(_ *Group, s *Slot) { s.Voter, s.Holder = Post{}, s.Second }, true},
		"an earlier one serves":    {func(_ *Group, s *Slot) { s.Voter.Addr = "w2:9003" }, false},
		"the group has no leader":  {func(g *Group, _ *Slot) { g.Condition = Electing }, false},
	} {
		l, p := backWithout(t, "west", "w1"), new(changeList)
		recalls := l.Recalls("west")[:1]
		g := l.group(recalls[0].Group)
		c.edit(g, &g.Slots[recalls[0].Slot])
		require.NoError(t, (&Operator{Platform: p}).recall(t.Context(), l, "west", recalls))
		first, last := p.changes[0], p.changes[len(p.changes)-1]
		if slices.Contains(first.Settled, recalls[0].Voter) != c.stops || len(last.Settled) > 0 || !slices.Equal(last.Start, recalls) {
			t.Errorf("if %s, the changes are %+v", name, p.changes)
		}
	}
}

func TestNoZoneReturnsWhileTheOtherCanSaveWritesAlone(t *testing.T) {
	for _, sites := range [][]string{{"east", "e1"}, {"west", "v3"}, {"west", "w1", "w2"}} {
		l := backWithout(t, sites[0], sites[1:]...)
		wantError(t, l.CheckWritesSafe(sites[0]), "could lose saved writes")
		wantError(t, l.with(sites[0], fleet.InService).CheckSpread(), "not crossed")
	}
}

func TestTheLossOfEveryFarVoterCountsAsAStop(t *testing.T) {
	l := onHosts(t, eastAndWest, "v1@east v2@east v3@west v4@west v5@north v6@north")
	if west, north := l.CostOf("west"), l.CostOf("north"); west.Stopped != (Count{Groups: 6}) || north.Stopped != (Count{}) {
		t.Errorf("%s %s", west.Loss(), north.Loss())
	}
}

func TestAWitnessOfSixWithThreeSlotsLeftGetsStandIns(t *testing.T) {
	l := serving(t, 6, 6).darken("z0", true).darken("w1", true).with("w1", fleet.Lost).lose("z0")
	if steps := follow(t, l.Groups[0], l.NextAfterLoss); len(l.Groups[0].Slots) != 6 || steps[len(steps)-1].Action != Recover {
		t.Errorf("the steps are %+v", steps)
	}
}

func TestAnHeirCountsWhileItsGroupIsDown(t *testing.T) {
	for _, showsRoster := range []bool{true, false} {
		l := inTwoZones(t).darken("west", true)
		g := l.group(0)
		slot := slices.IndexFunc(g.Slots, func(s Slot) bool { return s.Home.Zone == "east" })
		g.Slots[slot].Home.Activity = Silent
		l.config.Heirs = map[string][]string{"g0": make([]string, fleet.Slots)}
		l.config.Heirs["g0"][slot] = "e3:9000"
		heir := admintest.Healthy()[slot]
		heir.Addr, heir.Status.State, heir.Status.Role = "e3:9000", voter.NoQuorum, voter.NoRole
		if showsRoster {
			heir.Status.Roster.Seats[slot].Voter.Addr = heir.Addr
		} else {
			heir.Status.Roster = nil
		}
		g.Slots[slot].findHolder(l.config, admin.GroupFromAnswers(0, l.config.Peers(0), []admin.Answer{heir}), slot)
		if l := l.with("west", fleet.Lost); l.awake(g) != 3 || l.checkRunning(g) != nil {
			t.Errorf("with a roster: %v, %d are awake, and %v", showsRoster, l.awake(g), l.checkRunning(g))
		}
	}
}

func TestASlotThatAnHeirTookInMidMoveReturns(t *testing.T) {
	l := serving(t, 9, 0)
	g := l.group(0)
	s := &g.Slots[0]
	s.Second = Post{Host: fleet.Host{Name: "target"}, Addr: "target:7000", Activity: StandingBy}
	moving := l.Returning(g, s.Home.Name)
	s.Voter = Post{Host: fleet.Host{Name: "heir"}, Addr: "heir:7000", Activity: Following}
	if inherited := l.Returning(g, s.Home.Name); len(moving) > 0 || len(inherited) != 1 {
		t.Errorf("slots %v return from the move, and %v from the heir", moving, inherited)
	}
}

func TestThePlansOfTwoOutagesHaveDifferentNames(t *testing.T) {
	l := inTwoZones(t).darken("east", false).with("east", fleet.Lost)
	o := &Operator{client: admin.NewClient(l.config)}
	first := o.planTakeOver(t.Context(), l).ID
	if again := o.planTakeOver(t.Context(), l.lose("east")).ID; again != first {
		t.Errorf("its stand-ins change the name from %s to %s", first, again)
	}
	l.Revision = "after a return"
	second := o.planTakeOver(t.Context(), l).ID
	l.Revision = ""
	l.each(func(g *Group, _ int, s *Slot) {
		s.Home.Started += int64(oneIf(!witness.Is(g.Number)))
		s.Voter = Post{}
	})
	if restored := o.planTakeOver(t.Context(), l).ID; second == first || restored == first {
		t.Errorf("[take-over] the names are %s, %s and %s", first, second, restored)
	}
}

func TestOnlyLostSitesAreSaidToAddARisk(t *testing.T) {
	l := onHosts(t, eastAndWest, "v1@east v2@east v3@west v4@west v5@west").darken("w1", false)
	if unmarked, marked := l.Warning(), l.without("w1").Warning(); unmarked != "" || !strings.Contains(marked, "stop with host w2") {
		t.Errorf("it says %q, and once the host is lost, %q", unmarked, marked)
	}
}

func TestAPlansNameEndsOnceTheZoneHasBeenBack(t *testing.T) {
	for _, zone := range []string{"east", "west"} {
		l := inTwoZones(t).darken(zone, false).with(zone, fleet.Lost)
		first := l.occasion()
		apply := func(ofWitnesses bool) {
			l.each(func(g *Group, _ int, s *Slot) {
				s.Voter.Applied += uint64(oneIf(witness.Is(g.Number) == ofWitnesses && s.Voter.exists()))
			})
		}
		if apply(zone == "east"); l.occasion() != first {
			t.Errorf("without %s, the name changes with what the other zone commits alone", zone)
		}
		if apply(zone == "west"); l.occasion() == first {
			t.Errorf("[take-over] the name stays, though %s has been back", zone)
		}
	}
}

func TestAVoterByHandCountsWhileItsGroupShowsNoRoster(t *testing.T) {
	l := inTwoZones(t).darken("west", true).with("west", fleet.Lost)
	g := l.group(0)
	slot := slices.IndexFunc(g.Slots, func(s Slot) bool { return s.Home.Zone == "east" })
	g.Slots[slot].Home.Activity = Silent
	moved := admintest.Healthy()[slot]
	moved.Addr, moved.Status.State, moved.Status.Role, moved.Status.Roster = "x1:7000", voter.NoQuorum, voter.NoRole, nil
	g.Slots[slot].findHolder(l.config, admin.GroupFromAnswers(0, l.config.Peers(0), []admin.Answer{moved}), slot)
	if l.awake(g) != 3 || l.checkRunning(g) != nil {
		t.Errorf("%d are awake, and %v", l.awake(g), l.checkRunning(g))
	}
}
