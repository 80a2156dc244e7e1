package upkeep

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
)

// PlanRebalance returns what to give Relocate to even out the hosts, or if a voter is named, to move just that. It changes nothing.
func (r *Relocator) PlanRebalance(ctx context.Context, voter, to string) (from *fleet.Config, plan []fleet.Relocation, err error) {
	from, _, err = r.Assess(ctx)
	isTarget := func(h fleet.Host) bool { return h.Name == to }
	switch {
	case err != nil:
	case voter == "":
		plan = from.Rebalance(from.Destinations())
	case slices.ContainsFunc(from.Members(), isTarget) && !slices.ContainsFunc(from.Destinations(), isTarget):
		err = fmt.Errorf("%s was named as gone. Finish its removal with `%s`; or if it is back, run `%s`",
			to, r.Command("host remove", "%s --gone", to), r.Command("host add", "%s", to))
	default:
		plan, err = from.MoveOne(voter, to, from.Members())
	}
	if err != nil {
		return nil, nil, err
	} else if err := checkAsSafe(from, from, plan); err != nil {
		return nil, nil, fmt.Errorf("%w, so nothing has been changed: add hosts first, with `muster host add`", err)
	}
	return from, plan, nil
}

// checkAsSafe judges a plan by the fleet that it leaves once every site has returned, and by each step on the way there.
func checkAsSafe(before, from *fleet.Config, plan []fleet.Relocation) error {
	_, unsafe := from.Rounds(plan)
	return cmp.Or(before.WithSites(nil).CheckAsSafe(from.Relocated(plan...).WithSites(nil)), unsafe)
}

// PlanRemoval is like PlanRebalance, for emptying the hosts that are leaving.
func (r *Relocator) PlanRemoval(ctx context.Context, allowCrowding bool) (*fleet.Config, []fleet.Relocation, error) {
	if !r.Gone { // a dead host's voters are rebuilt whatever else is wrong
		if err := moves.CheckRetiredEmpty(ctx, r.Client); err != nil {
			return nil, nil, err
		}
	}
	from, unfit, err := r.Assess(ctx)
	if err != nil {
		return nil, nil, err
	}
	return r.planEvacuation(from, unfit, allowCrowding)
}

// planEvacuation goes on from what Assess has returned.
func (r *Relocator) planEvacuation(from *fleet.Config, unfit map[string]bool, allowCrowding bool) (*fleet.Config, []fleet.Relocation, error) {
	if _, err := r.evacuate(from, unfit, false); err != nil { // a lost zone's idle hosts come last, since they may have died with it
		from = from.WithZonesRebuilt(r.Leaving)
	}
	plan, err := r.evacuate(from, unfit, allowCrowding)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: add a host first, with `muster host add`; or pass --allow-crowding", err)
	}
	return from, plan, nil
}

// evacuate plans the moves off the leaving hosts, and any more that keep the fleet as safe as it was.
func (r *Relocator) evacuate(from *fleet.Config, unfit map[string]bool, allowCrowding bool) ([]fleet.Relocation, error) {
	staying := slices.DeleteFunc(from.Destinations(), func(h fleet.Host) bool { return slices.Contains(r.Leaving, h.Name) || unfit[h.Name] })
	var kept []fleet.Voter
	for _, m := range from.Relocations() {
		if r.keepsStandIn(m) {
			kept = append(kept, m.Voter)
		}
	}
	from = from.Stayed(kept...)
	plan, err := from.Evacuate(r.Leaving, staying, allowCrowding)
	if err != nil || checkAsSafe(r.Config, from, plan) == nil {
		return plan, err
	}
	plan = append(plan, from.Relocated(plan...).Spread(staying)...) // as when stand-ins have just become homes
	if allowCrowding {
		return plan, nil
	}
	return plan, checkAsSafe(r.Config, from, plan)
}

// PrintRelocations shows the first few moves of a plan, and what it makes of each host that it changes.
func PrintRelocations(p admin.Printer, f *fleet.Config, moves []fleet.Relocation) {
	const shown = 10
	if len(moves) == 0 {
		p.Printf("  No voter needs to move.\n")
		return
	}
	type share struct{ voters, leaders int }
	now, change := map[string]share{}, map[string]share{}
	count := func(shares map[string]share, host string, v fleet.Voter, n int) {
		s := shares[host]
		s.voters += n
		if f.Preference(v.Group)[0] == v.Slot {
			s.leaders += n
		}
		shares[host] = s
	}
	for v := range f.Everyone() {
		count(now, fleet.HostOf(f.Addr(v.Group, v.Slot)), v, +1)
	}
	for i, m := range moves {
		count(change, m.From, m.Voter, -1)
		count(change, m.To, m.Voter, +1)
		if i < shown {
			p.Printf("  move %v from %s to %s\n", m.Voter, m.From, m.To)
		} else if i == shown {
			p.Printf("  and %d more\n", len(moves)-shown)
		}
	}
	p.Table(func(p admin.Printer) {
		p.Printf("  HOST\tZONE\tVOTERS\tPREFERRED LEADERS\n")
		for _, host := range slices.Sorted(maps.Keys(change)) {
			was, by := now[host], change[host]
			p.Printf("  %s\t%s\t%d to %d\t%d to %d\n", host, f.ZoneOf(host), was.voters, was.voters+by.voters, was.leaders, was.leaders+by.leaders)
		}
	})
}
