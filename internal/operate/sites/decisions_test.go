package sites

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/admintest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

func zoned(prefix string, count int) (hosts []fleet.Host) {
	for i := range count {
		hosts = append(hosts, fleet.Host{Name: fmt.Sprint(prefix, i), Zone: fmt.Sprint("z", i%3)})
	}
	return hosts
}

// serving returns a healthy fleet of six groups.
func serving(t *testing.T, hosts, witnessHosts int) *Layout {
	return servingOn(t, zoned("h", hosts), zoned("w", witnessHosts))
}

func servingOn(t *testing.T, hosts, witnessHosts []fleet.Host) *Layout {
	c, err := fleet.Options{Groups: 6, Hosts: hosts, WitnessHosts: witnessHosts}.Draft(t.TempDir())
	require.NoError(t, err)
	l, _, _ := (&Hosts{Config: c}).Layout(t.Context())
	l.each(func(g *Group, slot int, s *Slot) {
		g.Condition, s.Home.Activity = Serving, Following
		if slot == c.Preference(g.Number)[0] {
			s.Home.Activity = Leading
		}
		s.Voter = s.Home
	})
	return l
}

func (l *Layout) each(do func(*Group, int, *Slot)) {
	for _, g := range l.Groups {
		for slot := range g.Slots {
			do(g, slot, &g.Slots[slot])
		}
	}
}

// darken silences a site. With powerCut, all other voters have restarted.
func (l *Layout) darken(site string, powerCut bool) *Layout {
	l.each(func(g *Group, _ int, s *Slot) {
		if powerCut {
			g.Condition, s.Home.Activity, s.Voter = Latched, min(s.Home.Activity, Claiming), Post{}
		}
		if s.Home.In(site) {
			s.Home.Activity, s.Voter = Silent, Post{}
		}
	})
	return l
}

// lose marks a site as lost, and starts its stand-ins.
func (l *Layout) lose(site string) *Layout {
	l = l.with(site, fleet.Lost)
	for _, in := range l.StandIns() {
		l.each(func(g *Group, slot int, s *Slot) {
			if g.voter(slot) == in.Voter {
				s.Second = Post{Host: in.Place, Addr: in.Place.Name + ":9000", Activity: StandingBy}
			}
		})
	}
	return l
}

// follow takes a group's steps as a fleet would, and returns them.
func follow(t *testing.T, g *Group, next func(*Group) (Step, error)) (steps []Step) {
	for {
		step, err := next(g)
		require.NoError(t, err)
		s := &g.Slots[step.Slot]
		switch {
		case step.Action == Nothing:
			return steps
		case step.Action == Wake:
			s.Second.Activity = Claiming
		case step.Action == Recover:
			return append(steps, step)
		case step.Post == s.Home:
			s.Home.Activity = Following
			s.Voter, s.Second.Activity = s.Home, min(s.Second.Activity, Refused)
		default:
			s.Second.Activity = Following
			s.Voter = s.Second
		}
		steps = append(steps, step)
	}
}

func wantError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("[refusal] got %v, want an error with %q", err, want)
	}
}

func TestAfterAnyZoneIsLostEveryGroupCanSpareAnyHost(t *testing.T) {
	for hosts := 5; hosts <= 12; hosts++ {
		for _, zone := range []string{"z0", "z1", "z2"} {
			l := serving(t, hosts, 0).darken(zone, false)
			require.NoError(t, l.CheckLoss(zone))
			l = l.lose(zone)
			for _, g := range l.Groups {
				follow(t, g, l.NextAfterLoss)
				voters := g.count(func(s Slot) bool { return s.Voter.exists() })
				third := slices.ContainsFunc(l.sites(), func(z string) bool { return g.count(func(s Slot) bool { return s.Voter.In(z) }) > 2 })
				if hosts > 5 && (voters != 4 || third) {
					t.Errorf("%d hosts without %s: %v has %+v", hosts, zone, g, g.Slots)
				}
			}
			for _, p := range l.Places {
				if stopped := l.CostOf(p.Name).Stopped; stopped != (Count{}) {
					t.Errorf("[spare] %d hosts without %s: %v would stop with %s", hosts, zone, stopped, p.Name)
				}
			}
			if again := l.StandIns(); len(again) > 0 {
				t.Errorf("%d hosts without %s: a second run starts %v", hosts, zone, again)
			}
		}
	}
}

func TestStandInsKeepToTheirKindOfHost(t *testing.T) {
	planned := serving(t, 6, 6).darken("z0", true).with("z0", fleet.Lost).StandIns()
	mixes := func(s StandIn) bool { return witness.Is(s.Group) != strings.HasPrefix(s.Place.Name, "w") }
	if len(planned) == 0 || slices.ContainsFunc(planned, mixes) {
		t.Errorf("the stand-ins are %v", planned)
	}
}

func TestAStoppedWitnessIsGivenEverySlotAndThenRecovered(t *testing.T) {
	l := serving(t, 5, 0).darken("z0", true).lose("z0")
	w := l.Groups[0]
	survivor := &w.Slots[slices.IndexFunc(w.Slots[:], func(s Slot) bool { return s.Home.runs() })].Home
	survivor.Activity = Silent
	_, err := l.NextAfterLoss(w)
	wantError(t, err, "does not answer")

	survivor.Activity = Claiming
	steps := follow(t, w, l.NextAfterLoss)
	if !slices.EqualFunc(steps, []Action{Wake, Wake, Recover}, func(s Step, a Action) bool { return s.Action == a }) {
		t.Errorf("the steps are %+v", steps)
	}
	_, err = l.NextAfterLoss(l.Groups[2])
	wantError(t, err, "group 0 is not serving") // a data group restarts by itself, or not at all
}

func TestAGroupThatHasLostItsMajorityGetsNoStandIn(t *testing.T) {
	l := serving(t, 5, 0).darken("z0", true).darken("z2", true).with("z0", fleet.Lost).with("z2", fleet.Lost)
	if _, err := l.NextAfterLoss(l.Groups[0]); len(l.StandIns()) > 0 || !isPermanent(err) {
		t.Errorf("[majority] the stand-ins are %v, and the error is %v", l.StandIns(), err)
	}
}

func TestTheWrongZoneIsNotLost(t *testing.T) {
	wantError(t, serving(t, 6, 0).darken("z0", false).CheckLoss("z1"), "z1 is not lost")
	wantError(t, serving(t, 6, 0).darken("z0", true).CheckLoss("z1"), "check the name")
	wantError(t, serving(t, 6, 0).darken("z0", true).darken("z1", true).CheckLoss("z1"), "start the other hosts")
}

func TestAReturnFillsTheVacantSlotBeforeItRelievesAStandIn(t *testing.T) {
	l := serving(t, 6, 0).darken("z0", false).lose("z0")
	for _, g := range l.Groups {
		seated := follow(t, g, l.NextAfterLoss)
		_, err := l.NextToReturn(g, "z0")
		wantError(t, err, "does not answer")
		for _, slot := range l.Returning(g, "z0") {
			g.Slots[slot].Home.Activity = Refused
		}
		steps := follow(t, g, func(g *Group) (Step, error) { return l.NextToReturn(g, "z0") })
		if len(steps) != len(seated)+1 || len(seated) > 0 && steps[1].Voter != seated[0].Voter {
			t.Errorf("[order] %v returns by %+v, after %+v", g, steps, seated)
		}
	}
}

func TestAReturnRelievesNoStandInBesideAVoterThatIsBehind(t *testing.T) {
	l, waits := serving(t, 6, 0).darken("z0", false).lose("z0"), 0
	for _, g := range l.Groups {
		standIns := len(follow(t, g, l.NextAfterLoss))
		for _, slot := range l.Returning(g, "z0") {
			g.Slots[slot].Home.Activity = Refused
		}
		g.Behind = admin.ErrBehind
		steps := follow(t, g, func(g *Group) (Step, error) {
			step, err := l.NextToReturn(g, "z0")
			if errors.Is(err, admin.ErrBehind) {
				waits, err = waits+1, nil
			}
			return step, err
		})
		if len(steps) != 1 {
			t.Errorf("%v has %d stand-ins and one vacant slot, and takes the steps %+v", g, standIns, steps)
		}
	}
	if waits == 0 {
		t.Error("no group waited")
	}
}

func TestAZoneReturnsWithoutAHostThatIsLostInItsOwnRight(t *testing.T) {
	l := serving(t, 5, 0).darken("z0", false).lose("z0")
	wantError(t, l.CheckReturn("h0"), "return that zone")
	g := l.Groups[0]
	if slots := l.lose("h0").Returning(g, "z0"); len(slots) != 1 || g.Slots[slots[0]].Home.Name != "h3" {
		t.Errorf("slots %v of %+v return", slots, g.Slots)
	}
}

func TestTheCostOfAZoneAllowsForVotersThatAreDown(t *testing.T) {
	l := serving(t, 5, 5)
	want := Cost{Site: "z0", Places: 4, Slots: 16, Serving: 16, Leaders: Count{3, 1}, Bare: Count{6, 2}}
	if got := l.CostOf("z0"); got != want || l.CheckSpread() != nil {
		t.Errorf("got %+v, want %+v", got, want)
	}
	if got := l.darken("w2", false).CostOf("z0"); got.Stopped != (Count{6, 2}) || got.Bare != (Count{}) {
		t.Errorf("with a voter of both witnesses down, the cost is %+v", got)
	}
}

func TestAReturnWaitsForAStandInThatMayYetTakeItsSlot(t *testing.T) {
	l, standIns := serving(t, 6, 0).darken("z0", false).lose("z0"), 0
	for _, g := range l.Groups {
		for _, slot := range l.Returning(g, "z0") {
			g.Slots[slot].Home.Activity = Following
		}
		for _, slot := range l.Returning(g, "z0") {
			if second := &g.Slots[slot].Second; second.exists() {
				second.Activity = Claiming
				_, err := l.NextToReturn(g, "z0")
				wantError(t, err, "still asks for its slot")
				standIns++
			}
		}
	}
	if standIns == 0 {
		t.Error("the loss made no stand-in")
	}
}

func TestALostHostThatIsBackAfterAPowerCutCountsTowardARestart(t *testing.T) {
	l := serving(t, 6, 0).darken("h0", false).lose("h0").darken("z1", true)
	l.each(func(_ *Group, _ int, s *Slot) {
		if s.Home.In("h0") {
			s.Home.Activity = Claiming
		}
	})
	require.NoError(t, l.CheckLoss("z1"))
	l = l.lose("z1")
	for _, w := range l.Groups[:2] {
		if steps := follow(t, w, l.NextAfterLoss); steps[len(steps)-1].Action != Recover {
			t.Errorf("the steps of %v are %+v", w, steps)
		}
	}
}

func TestASiteThatOnlyTheCommandCannotReachIsNotLost(t *testing.T) {
	admintest.WithFleet(t, 1, func(f *admintest.Fleet, m *moves.Mover) {
		f.Edit = func(s *adminapi.Status) bool {
			s.Hears = []int{1, 2, 3}
			return s.Slot < 3
		}
		l := &Layout{Groups: []*Group{GroupIn(f.Config, 0, func(addr string) fleet.Host { return fleet.Host{Name: addr} })}}
		l.observe(f.T.Context(), m.Client)
		wantError(t, l.CheckLoss(f.Config.Addr(0, 3)), "still hears")
		require.NoError(f.T, l.CheckLoss(f.Config.Addr(0, 4)))
	})
}

func TestNoCommandWaitsForAGroupThatHasYetToBeFormed(t *testing.T) {
	admintest.WithFleet(t, 4, func(f *admintest.Fleet, m *moves.Mover) {
		require.NoError(f.T, f.Config.RecordFormed(0, 1))
		f.Edit = func(s *adminapi.Status) bool {
			s.State, s.Role, s.Era, s.Roster, s.HasServed = voter.Waiting, voter.NoRole, 0, nil, s.Group == 2
			return true
		}
		for group, wasFormed := range map[int]bool{1: true, 2: true, 3: false} {
			l := &Layout{Groups: []*Group{GroupIn(f.Config, group, f.Config.HostAt)}}
			l.observe(f.T.Context(), m.Client)
			if _, wait, _ := l.nextSteps((*Layout).NextAfterLoss); wasFormed != (wait != nil) {
				t.Errorf("for group %d, the reason to wait is %v", group, wait)
			}
		}
	})
}

func TestNoCommandWaitsForARetiredGroupThatAGrowHasYetToFormAgain(t *testing.T) {
	for _, isRetired := range []bool{true, false} {
		admintest.WithFleet(t, 3, func(f *admintest.Fleet, m *moves.Mover) {
			require.NoError(f.T, f.Config.RecordFormed(append(f.Config.WitnessGroups(), 0, 1, 2)...))
			f.Unrecorded = []int{2}
			if isRetired {
				f.Owners = f.Owners.After(f.Owners.Balance(2))
			}
			f.Edit = func(s *adminapi.Status) bool { return s.Group != 2 }
			l := &Layout{Groups: groupsIn(f.Config)}
			l.observe(f.T.Context(), m.Client)
			if _, wait, _ := l.nextSteps((*Layout).NextAfterLoss); isRetired != (wait == nil) {
				t.Errorf("retired: %v, and the reason to wait is %v", isRetired, wait)
			}
		})
	}
}

func inTwoZones(t *testing.T) *Layout {
	hosts, err := fleet.ParseHosts([]string{"e0@east", "e1@east", "e2@east", "e3@east", "w0@west", "w1@west", "w2@west"})
	require.NoError(t, err)
	return servingOn(t, hosts, nil)
}

// A witness that has stopped needs a fifth process, and the east has an idle host for it.
func TestAStandInKeepsTheCrossing(t *testing.T) {
	l := inTwoZones(t).darken("w0", true).with("w0", fleet.Lost)
	planned := l.StandIns()
	if len(planned) == 0 || l.CheckSpread() != nil || slices.ContainsFunc(planned, func(in StandIn) bool { return in.Place.Zone != "west" }) {
		t.Errorf("[uncrossed] the stand-ins are %v, and the spread gives %v", planned, l.CheckSpread())
	}
}

func TestEveryGroupAndWitnessGetsStandInsWhenOneOfTwoZonesIsLost(t *testing.T) {
	for _, zone := range []string{"east", "west"} {
		l := inTwoZones(t).darken(zone, true).lose(zone)
		for _, g := range l.Groups {
			if left := l.slotsLeft(g); left < 4 || witness.Is(g.Number) && left < fleet.Slots {
				t.Errorf("without %s, %v has %d slots", zone, g, left)
			}
		}
	}
}

func TestAGroupThatHasLostAFarVoterGetsAnother(t *testing.T) {
	l := inTwoZones(t).darken("w0", false).lose("w0")
	for _, g := range l.Groups {
		if far := g.count(func(s Slot) bool { return l.refuge(s).Zone == "west" }); far < 2 {
			t.Errorf("%v is left with %d voters in the west", g, far)
		}
	}
}

func TestTheLastZoneIsNotLost(t *testing.T) {
	l := inTwoZones(t).with("west", fleet.Lost).darken("east", true)
	wantError(t, l.CheckLoss("east"), "restore a backup")
}

func TestNoStandInIsSeatedWhileItsGroupHasNoWitness(t *testing.T) {
	l := inTwoZones(t).darken("west", false).lose("west")
	g := l.Groups[len(l.Groups)-1]
	for condition, want := range map[Condition]Action{Stopped: Nothing, Serving: Seat} {
		l.Groups[0].Condition, l.Groups[1].Condition = condition, condition
		if step, err := l.NextAfterLoss(g); step.Action != want {
			t.Errorf("with witnesses in condition %d, got %d and %v", condition, step.Action, err)
		}
	}
}
