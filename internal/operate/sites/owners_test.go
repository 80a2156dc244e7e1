package sites

import (
	"slices"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
)

func TestAZoneThatHasBegunAnEraIsNotGivenUp(t *testing.T) {
	l, _ := stopped(t, "west")
	terms := &TakeOver{Forgets: true, lastEras: []uint64{7, 0}}
	disk := evidence.Current
	check := func(owners ...uint64) error {
		found := rescue.Finding{Group: &admin.Group{Number: l.Groups[0].Number}, Survey: &orders.Plan{Owners: owners}}
		for slot, s := range l.Groups[0].Slots {
			if s.Home.In("east") {
				found.Survey.Slots[slot].Condition = disk
			}
		}
		return terms.checkWitness(l, &rescue.GroupPlan{Finding: found})
	}
	if err := check(7, 9); err != nil { // the second group has no disk here, and so is not taken over
		t.Error(err)
	}
	wantError(t, check(8, 9), "group 0 has begun era 8")
	for _, s := range l.Groups[0].Slots {
		l = l.with(s.Home.Name, fleet.Lost)
	}
	if err := check(7, 9); err != nil {
		t.Errorf("with every home lost, and the log on a stand-in's disk: %v", err)
	}
	disk = evidence.Empty
	wantError(t, check(), "has no disk left")
}

func TestAWitnessThatWouldNotWaitForTheFirstZoneIsNotGivenUp(t *testing.T) {
	for _, zone := range []string{"west", "east"} { // without the first it has no majority there, and it takes the second for the east's
		l, _ := stopped(t, "west")
		w := l.Groups[0]
		w.Slots[slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In(zone) })].Home.Zone = "north"
		found := rescue.Finding{Group: &admin.Group{Number: w.Number}, Survey: new(orders.Plan)}
		found.Survey.Slots[0].Condition = evidence.Current
		err := (&TakeOver{Forgets: true}).checkWitness(l.with("north", fleet.Lost), &rescue.GroupPlan{Finding: found})
		wantError(t, err, "could go on in the lost sites")
	}
}

func TestTheSecondZoneIsNotGivenUpWhileAWitnessVoterInTheFirstIsOff(t *testing.T) {
	l, _ := stopped(t, "west")
	w := l.Groups[0]
	off := slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In("east") })
	found := rescue.Finding{Group: &admin.Group{Number: w.Number}, Survey: new(orders.Plan)}
	for slot, s := range w.Slots {
		if s.Home.In("east") && slot != off {
			found.Survey.Slots[slot].Condition = evidence.Current
		}
	}
	check := func() error { return (&TakeOver{Forgets: true}).checkWitness(l, &rescue.GroupPlan{Finding: found}) }
	s := &w.Slots[off]
	if err := check(); err != nil {
		t.Errorf("with that voter's disk replaced: %v", err)
	}
	s.Voter, s.Holder = Post{}, Post{Host: fleet.Host{Name: "heir", Zone: "east"}, Addr: "heir:9000"}
	wantError(t, check(), "would not hear")
	s.Holder, s.Second = Post{}, s.Holder // no roster is shown, and the slot has two places
	wantError(t, check(), "would not hear")
	l = l.darken(s.Home.Name, false).lose(s.Home.Name)
	s.Holder = s.Home
	wantError(t, check(), "would not hear")
	found.Survey.Slots[off].Condition = evidence.Current
	if err := check(); err != nil {
		t.Errorf("with its latest disk at a stand-in: %v", err)
	}
}

func TestNoGroupGoesOnAloneUntilTheFirstZonesWitnessVotersServe(t *testing.T) {
	l, groups := stopped(t, "west")
	follow(t, groups[0], l.NextAfterLoss)
	w := l.group(groups[0].Witnesses[0])
	w.Slots[slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Home.In("east") })].Voter = Post{}
	_, err := l.NextAfterLoss(groups[0])
	wantError(t, err, "may not have stored")
}

// besideHeirs returns a fleet that has lost the west, and a witness whose eastern slots have heirs on idle hosts, and current disks at home.
func besideHeirs(t *testing.T) (l *Layout, w *Group, eastern []*Slot, survey *orders.Plan) {
	l, survey = inTwoZones(t).darken("west", true).with("west", fleet.Lost), new(orders.Plan)
	l.Urgent, w = true, l.Groups[0]
	for slot := range w.Slots {
		if s := &w.Slots[slot]; s.Home.In("east") {
			idle := fleet.Host{Name: "heir-of-" + s.Home.Name, Zone: "east"}
			l.Places = append(l.Places, Place{Host: idle, ForWitnesses: true})
			s.Heir, survey.Slots[slot].Condition = Post{Host: idle, Addr: idle.Name + ":7000"}, evidence.Current
			eastern = append(eastern, s)
		}
	}
	return l, w, eastern, survey
}

func TestATakeOverHearsFromEveryPlaceWhereAWitnessVoterMayBe(t *testing.T) {
	l, w, eastern, survey := besideHeirs(t)
	wantError(t, l.checkAllHear(w, survey), eastern[0].Heir.Name+" may have the latest disk")
	wantError(t, l.with(eastern[0].Heir.Name, fleet.Lost).checkAllHear(w, survey), eastern[0].Heir.Name)
	for _, s := range eastern {
		s.Heir.Activity, s.Home.Activity = Claiming, Silent // the heirs' disks may be the old ones
		s.Holder = s.Heir
	}
	wantError(t, l.checkAllHear(w, survey), eastern[0].Home.Name+" may have the latest disk")
	for _, s := range eastern {
		s.Home.Activity = Refused
	}
	require.NoError(t, l.checkAllHear(w, survey))
	eastern[0].Second = Post{Host: fleet.Host{Name: "target", Zone: "east"}, Addr: "target:7000"}
	wantError(t, l.checkAllHear(w, survey), "target may have the latest disk")
}

func TestAnIdleHeirsHostIsHeardThroughAStandIn(t *testing.T) {
	l, w, eastern, survey := besideHeirs(t)
	l = l.lose("west")
	require.NoError(t, l.checkAllHear(w, survey))
	l = l.lose(eastern[0].Heir.Name) // its stand-in moves, so that `muster recover` has enough processes
	if steps := follow(t, w, l.NextAfterLoss); steps[len(steps)-1].Action != Recover {
		t.Errorf("the steps are %+v", steps)
	}
	wantError(t, l.checkAllHear(w, survey), "would not hear")
}

func TestAnHeirsHostThatHasReturnedIsGivenAStandIn(t *testing.T) {
	l, w, eastern, survey := besideHeirs(t)
	host := eastern[0].Heir.Name
	l = l.with(host, fleet.Lost).lose("west")
	wantError(t, l.checkAllHear(w, survey), "muster site return "+host)
	l = l.with(host, fleet.InService)
	setApplied := func(entries uint64) {
		for slot := range w.Slots {
			w.Slots[slot].Second.Applied = entries
		}
	}
	setApplied(1)
	if moved := l.StandIns(); len(moved) > 0 {
		t.Errorf("stand-ins that have logs are moved: %v", moved)
	}
	setApplied(0)
	l = l.lose("west")
	require.NoError(t, l.checkAllHear(w, survey))
	if moved := l.StandIns(); len(moved) > 0 {
		t.Errorf("stand-ins are moved again: %v", moved)
	}
}

func TestAStandInThatWasMovedTakesItsSlotFromTheOneLeftBehind(t *testing.T) {
	l, w, eastern, _ := besideHeirs(t)
	l = l.lose("west")
	l.Urgent, w.Condition = false, Serving
	for slot := range w.Slots {
		if s := &w.Slots[slot]; s.Second.exists() {
			s.Second.Activity = Following
			s.Voter = s.Second
		}
	}
	moved := slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Second.Name == eastern[0].Heir.Name })
	s := &w.Slots[moved]
	s.Voter, s.Second.Activity = Post{Host: eastern[0].Home.Host, Addr: "former:9000", Activity: Following}, Refused
	if steps, want := follow(t, w, l.NextAfterLoss), w.voter(moved); len(steps) != 1 || steps[0].Action != Seat || steps[0].Voter != want {
		t.Errorf("the steps are %+v", steps)
	}
}

func TestAHostIsNotHeardWithoutItsDisksOfTheWitness(t *testing.T) {
	for name, c := range map[string]struct {
		atHome, runs, unmounted bool
		want                    string
	}{
		"an heir's disk is unmounted":  {unmounted: true, want: "Mount that disk"},
		"an heir runs without it":      {runs: true, unmounted: true, want: "Mount that disk"},
		"a home runs without its disk": {atHome: true, runs: true, unmounted: true, want: "Mount that disk"},
		"an heir cannot start":         {want: "why the heir does not run"},
	} {
		t.Run(name, func(t *testing.T) {
			l, w, _, survey := besideHeirs(t)
			l = l.lose("west")
			require.NoError(t, l.checkAllHear(w, survey))
			slot := slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Heir.In("east") })
			post, says := &w.Slots[slot].Heir, &adminapi.Status{HeirsHere: []int{slot}}
			if c.atHome {
				post, says = &w.Slots[slot].Home, &adminapi.Status{}
			}
			if c.runs {
				post.Activity, survey.Slots[slot] = Claiming, orders.PlanSlot{}
				w.Slots[slot].Holder = *post
			}
			if c.unmounted {
				says.Unmounted = []int{slot}
			}
			w.addDisks(admin.Process{Addr: post.Addr, Status: says})
			wantError(t, l.checkAllHear(w, survey), c.want)
		})
	}
}

func TestOpenBugAHostIsHeardWithoutADiskThatNothingLists(t *testing.T) {
	l, w, _, survey := besideHeirs(t)
	l = l.lose("west")
	slot := slices.IndexFunc(w.Slots, func(s Slot) bool { return s.Heir.In("east") })
	home := &w.Slots[slot].Home
	home.Activity, survey.Slots[slot] = Claiming, orders.PlanSlot{}
	w.Slots[slot].Holder = *home
	w.addDisks(admin.Process{Addr: home.Addr, Status: &adminapi.Status{}})
	openbug.Shows(t, l.checkAllHear(w, survey) == nil, "the second zone is given up, though a witness's voter in the first runs without its disk")
}
