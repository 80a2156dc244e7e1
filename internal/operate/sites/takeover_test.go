package sites

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// stopped returns a fleet in two zones whose groups have stopped with some sites, and have the stand-ins for a take-over.
func stopped(t *testing.T, zone string, hosts ...string) (*Layout, []*Group) {
	l := inTwoZones(t).darken(zone, false)
	for _, host := range hosts {
		l.darken(host, false)
	}
	groups := slices.DeleteFunc(slices.Clone(l.Groups), func(g *Group) bool { return witness.Is(g.Number) })
	for _, g := range groups {
		g.Condition, g.Stuck, g.LacksRecord = Stopped, true, zone == "west"
	}
	if !l.with(zone, fleet.Lost).lacksMajority() {
		t.Fatalf("the loss of %s needs no plan", zone)
	}
	l.Urgent = true
	return l.lose(zone), groups
}

func TestATakeOverWakesOnlyTheStandInsThatItNeeds(t *testing.T) {
	for _, sites := range [][]string{{"east"}, {"west"}, {"east", "w0"}, {"west", "e0"}} {
		l, groups := stopped(t, sites[0], sites[1:]...)
		l.each(func(g *Group, _ int, s *Slot) {
			if witness.Is(g.Number) && s.Home.Name == "e0" && sites[0] == "west" { // only its data voters are down
				s.Voter = s.Home
			}
		})
		for _, g := range groups {
			lacking := roster.Five.Quorum() - l.awake(g)
			steps := follow(t, g, l.NextAfterLoss)
			if len(steps) != lacking+1 || !steps[lacking].isTakeOver() || g.count(func(s Slot) bool { return s.Second.exists() }) != lacking {
				t.Errorf("without %v, %v lacks %d slots, and has the steps %+v", sites, g, lacking, steps)
			}
		}
	}
}

func TestAGroupThatATakeOverLeavesOutIsLedToRecover(t *testing.T) {
	l, groups := stopped(t, "east")
	g := groups[0]
	g.LeftOut = true
	l = l.lose("east")
	for range roster.Five.Quorum() { // it latches only once other processes answer for all its lost voters
		step, err := l.NextAfterLoss(g)
		if err != nil || step.Action != Wake {
			t.Fatalf("got %+v and %v", step, err)
		}
		g.Slots[step.Slot].Second.Activity = Claiming
	}
	g.Condition = Latched
	_, err := l.NextAfterLoss(g)
	wantError(t, err, "muster recover --all")
}

func TestATakeOverLosesNoMoreThanItsPlanSaid(t *testing.T) {
	part := func(lossy bool, disks int, edit func(*rescue.GroupPlan)) *rescue.GroupPlan {
		survey := &orders.Plan{Records: new(orders.RecordTerms)}
		for slot := range disks {
			survey.Slots[slot].Condition = evidence.Current
		}
		g := &rescue.GroupPlan{Finding: rescue.Finding{Group: new(admin.Group), Survey: survey}, Lossy: lossy, Ownership: new(keyspace.Ownership)}
		g.Log = new(keyspace.Holding)
		edit(g)
		return g
	}
	asItIs := func(*rescue.GroupPlan) {}
	first, second, doubting := &TakeOver{}, &TakeOver{Forgets: true}, &TakeOver{Forgets: true, Doubted: []int{0}}
	for name, c := range map[string]struct {
		terms *TakeOver
		part  *rescue.GroupPlan
		want  error
	}{
		"a log that fits":          {first, part(false, 2, asItIs), nil},
		"a log that does not":      {first, part(true, 3, asItIs), couldLose(0)},
		"a doubt that was shown":   {doubting, part(true, 3, asItIs), nil},
		"a doubt that was not":     {second, part(true, 3, asItIs), errUnconfirmed},
		"two disks and no record":  {doubting, part(true, 2, asItIs), couldLose(0)},
		"hash slots that it lacks": {doubting, part(true, 3, func(g *rescue.GroupPlan) { g.Missing = []keyspace.Range{{}} }), couldLose(0)},
		"voters that may be alive": {second, part(false, 3, func(g *rescue.GroupPlan) { g.MustBeDead = rescue.Dead{"g0-s1"} }), couldLose(0)},
	} {
		if err := c.terms.checkGroup(c.part); !errors.Is(err, c.want) {
			t.Errorf("[take-over] %s gave %v, want %v", name, err, c.want)
		}
	}
}

func TestOnlyAConfirmedLossOfTheSecondZoneDeletesRecords(t *testing.T) {
	for zone, terms := range map[string]*TakeOver{"east": {}, "west": {Forgets: true}} {
		l, _ := stopped(t, zone)
		w := l.Groups[0]
		part := &rescue.GroupPlan{Finding: rescue.Finding{Group: &admin.Group{Number: w.Number}, Survey: new(orders.Plan)}}
		part.Survey.Slots[0].Condition = evidence.Current
		if (terms.checkWitness(l, part) == nil) != terms.Forgets || (*TakeOver)(nil).checkWitness(l, part) == nil {
			t.Errorf("[records] without %s, the plan's check gave %v", zone, terms.checkWitness(l, part))
		}
		part.MustBeDead = rescue.Dead{w.voter(slices.IndexFunc(w.Slots, func(s Slot) bool { return !l.isStricken(s) })).String()}
		wantError(t, terms.checkWitness(l, part), "cannot restart with its records")
	}
}

func TestAPlanSaysThatItsTakeOverWillBeRefused(t *testing.T) {
	l := inTwoZones(t).darken("west", false).with("west", fleet.Lost)
	l.Groups = slices.DeleteFunc(l.Groups, func(g *Group) bool { return !witness.Is(g.Number) }) // so there is nothing to survey
	o := &Operator{client: admin.NewClient(l.config)}
	plan := func() (id, text string) {
		var out strings.Builder
		p := o.planTakeOver(t.Context(), l)
		p.Print(admin.Printer{Writer: &out})
		return p.ID, out.String()
	}
	l.each(func(g *Group, _ int, _ *Slot) { g.Condition = Stopped })
	first, text := plan()
	if !strings.Contains(text, "Could be lost: nothing") {
		t.Errorf("with every host told, the plan is:\n%s", text)
	}
	l.each(func(_ *Group, _ int, s *Slot) { l.untold = append(l.untold, s.Home.Name) })
	second, text := plan()
	if second == first || strings.Contains(text, "Could be lost") || !strings.Contains(text, "may never have got the files") {
		t.Errorf("after plan %s, plan %s is:\n%s", first, second, text)
	}
}
