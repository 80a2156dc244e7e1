package page

import (
	"fmt"
	"math"
	"net/url"
	"slices"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

func mustView(t *testing.T, p *Page, query string) *view {
	t.Helper()
	values, _ := url.ParseQuery(query)
	v, err := p.view(values)
	if err != nil {
		t.Fatal(err)
	}
	return v
}

func TestPercentilesAreThoseOfTheChosenRange(t *testing.T) {
	// Two days, in which db3 was slow from 50 to 20 minutes before the end.
	const end, slowFrom, slowTo = 48 * 3600, 48*3600 - 3000, 48*3600 - 1200
	var p Page
	for n := 2; n <= end; n += 2 {
		slow := ""
		if n > slowFrom && n <= slowTo {
			slow = "db3"
		}
		p.history.add(load(second(n), 5, slow))
	}
	p.Update(sound(second(end), 1), nil)

	zoom := fmt.Sprintf("from=%d&to=%d", second(slowFrom+240).UnixMilli(), second(slowTo-240).UnixMilli())
	for _, c := range []struct {
		query    string
		p50, p99 float64
		db3Slow  bool
	}{
		{"last=15m", 0.5, 0.99, false},
		{"last=1h", 0.56, 39.9, true}, // a tenth of all syncs were slow
		{"last=24h", 0.5, 0.99, true}, // under a hundredth of all were, but 2% of db3's
		{zoom + "&machine=db3", 39.5, 39.99, true},
	} {
		v := mustView(t, &p, c.query)
		if got := v.Whole.Syncs; math.Abs(got.P50-c.p50) > 0.01 || math.Abs(got.P99-c.p99) > 0.01 {
			t.Errorf("%s: syncs are %+v, want p50 %v and p99 %v", c.query, got, c.p50, c.p99)
		}
		for _, m := range v.Machines {
			if slow := len(m.Troubles) > 0; slow != (c.db3Slow && m.Name == "db3") || m.Cores != 0.5 {
				t.Errorf("%s: %s has troubles %v and takes %v cores", c.query, m.Name, m.Troubles, m.Cores)
			}
		}
	}
	if v := mustView(t, &p, "last=6h"); v.Whole.Rates.Writes != 2500 || len(v.Points) < fleetPoints {
		t.Errorf("%v writes a second in %d points", v.Whole.Rates.Writes, len(v.Points))
	}
	for tier := range spans {
		if fleet, machine := len(p.history.fleet.tiers[tier]), len(p.history.machines["db0"].tiers[tier]); fleet > fleetPoints+2 || machine > machinePoints+2 {
			t.Errorf("tier %d keeps %d points of the fleet and %d of a machine", tier, fleet, machine)
		}
	}
}

func TestBadRangesAreRefused(t *testing.T) {
	for _, query := range []string{"last=0s", "last=-1h", "last=25h", "last=x", "from=1", "from=2&to=1", "from=a&to=b"} {
		values, _ := url.ParseQuery(query)
		if _, err := parseInterval(values, start); err == nil {
			t.Errorf("%s was accepted", query)
		}
	}
}

func TestEvents(t *testing.T) {
	var p Page
	now, seen := 0, 0
	step := func(change func(*admin.Group), want ...string) {
		t.Helper()
		now += 2
		r := sound(second(now), 4)
		for _, g := range r.Groups {
			g.History = []roster.Event{{Step: roster.Found, Era: 1, Index: 1}}
			change(g)
		}
		p.Update(r, nil)
		var got []string
		for _, e := range p.events.events[seen:] {
			got = append(got, fmt.Sprint(e.Groups, " ", e.What))
		}
		if seen = len(p.events.events); !slices.Equal(got, want) {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	step(func(*admin.Group) {})

	// A pod that does not answer cannot name its node.
	nodeDies := func(g *admin.Group) {
		g.Slots[0] = admin.Process{Condition: admin.Down, Machine: fmt.Sprint("pod", g.Number)}
		g.Health, g.Slots[1].Condition = admin.Degraded, admin.Leader
	}
	step(nodeDies, "[0 1 2 3] 4 voters on db0 stopped answering", "[0 1 2 3] 4 groups changed their leader")
	step(nodeDies)
	if m := mustView(t, &p, "").Machines; len(m) != 5 || m[0].Voters != 4 || m[0].Serving != 0 || m[0].Zone != "zone0" {
		t.Errorf("the machines are %+v", m)
	}
	step(func(*admin.Group) {}, "[0 1 2 3] 4 voters on db0 answered again", "[0 1 2 3] 4 groups changed their leader")

	step(func(g *admin.Group) {
		for slot := range g.Slots {
			g.Slots[slot].Condition = admin.Down
		}
	}, "[0 1 2 3] 20 voters on many machines stopped answering")
	step(func(*admin.Group) {}, "[0 1 2 3] 20 voters on many machines answered again")

	// A group without a roster for a while does not tell its old history again.
	step(func(g *admin.Group) {
		if g.Number == 2 {
			g.Health, g.History = admin.Latched, nil
		}
	}, "[2] is latched, and does not serve")
	step(func(*admin.Group) {}, "[2] began to serve")

	step(func(g *admin.Group) {
		if g.Number == 1 {
			g.Slots[3].Build, g.Slots[3].Started, g.Slots[4].Started = "v2", second(now), second(now)
			g.Slots[2].Usage.DiskFree = 1 << 30
			g.Others = []admin.Process{{Slot: 2, Addr: "copy:7000", Condition: "refused"}}
			g.History = append(g.History, roster.Event{Step: roster.Admit, Basis: roster.Rebuild, Era: 1, Index: 9, Slot: 4, Addr: "db4:7001"})
		}
	}, "[1] slot 3 on db3 started with build v2", "[1] slot 4 on db4 started", "[1] the process at copy:7000 was refused slot 2",
		"[1] slot 4, at db4:7001, is being rebuilt from the other voters", "[] db2 has little disk space")
}

func TestAResizeIsTwoEvents(t *testing.T) {
	var p Page
	for i, goal := range []int{0, 5, 5, 0, 0} {
		r := sound(second(2*i), 4)
		r.Goal = goal
		p.Update(r, nil)
	}
	if e := p.events.events; len(e) != 2 || e[0].What != "the fleet is being resized to 5 groups" || e[1].What != "the resize to 5 groups ended" {
		t.Errorf("got %+v", e)
	}
}

func TestAWitnessHasATileAMachineAndEvents(t *testing.T) {
	var p Page
	for i, state := range []admin.Health{admin.Healthy, admin.Latched} {
		r := sound(second(i), 2)
		w := r.Groups[1]
		w.Number, w.Health, w.Slots[0].Machine = witness.Group(0), state, "apart"
		r.Groups, r.Witnesses = r.Groups[:1], r.Groups[1:]
		p.Update(r, nil)
	}
	v, err := p.view(url.Values{"group": {fmt.Sprint(witness.Group(0))}})
	if err != nil || len(v.Tiles) != 2 || v.Tiles[1].Number != v.Group.Number || len(v.Events) != 1 || v.Machines[0].Name != "apart" {
		t.Errorf("the view is %+v (%v)", v, err)
	}
}
