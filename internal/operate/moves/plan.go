package moves

import (
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// A Plan is what one run of a resize, or of a move of chosen hash slots, is to bring about.
type Plan struct {
	// Goal is the number of groups that a resize leaves, and zero for a move.
	Goal int
	// Bar is the one under which the command works. It gives up if another resize has set a greater.
	Bar keyspace.Bar
	// Unfinished were frozen earlier. They come first, and the transfers allow for them.
	Unfinished []keyspace.Move
	Transfers  []keyspace.Transfer
	// Before and After are the maps on either side of the transfers.
	Before, After keyspace.Map
	// KeepsOpen ends a shrink before it closes the emptied groups, so that they can go on redirecting clients.
	KeepsOpen bool

	// reports are the groups' own, and only size the orders and show which hash slots are large.
	reports Reports
}

// Reports has what each group's leader says of its parcels, its deed and its sessions. A group that is silent has none.
type Reports map[int]*keyspace.Holding

// PlanFrom has choose pick transfers from the map of a census. A goal other than zero makes the plan a resize.
func PlanFrom(c *owners.Census, goal int, choose func(keyspace.Map) []keyspace.Transfer) (*Plan, error) {
	p := &Plan{Goal: goal, Bar: c.Bar, Unfinished: c.Frozen, Before: c.Map, Transfers: choose(c.Map)}
	p.After = p.Before.After(p.Transfers)
	for _, group := range p.Groups() {
		if ranges := p.After.RangesOf(group); !routes.ClaimsOf(ranges).Fit() {
			return nil, fmt.Errorf("group %d would have %d separate ranges of hash slots, which is too many for its route to fit in a datagram: "+
				"move longer ranges, or resize in smaller steps", group, len(ranges))
		}
	}
	resumes := c.Bar.From == goal && (!c.Bar.Ended || len(p.Transfers) == 0)
	needless := c.Bar == keyspace.Bar{} && goal == c.InService && len(p.Transfers) == 0
	if goal != 0 && !resumes && !needless {
		p.Bar = keyspace.Bar{Serial: c.Bar.Serial + 1, From: goal}
	}
	return p, p.checkStands(c)
}

// HashSlots counts those that the transfers move.
func (p *Plan) HashSlots() (n int) {
	for _, t := range p.Transfers {
		n += keyspace.Count(t.HashSlots)
	}
	return n
}

// Groups returns the sources and targets of the transfers, in order.
func (p *Plan) Groups() (groups []int) {
	for _, t := range p.Transfers {
		groups = append(groups, t.Source, t.Target)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// ErrOvertaken means that another operator has changed what a plan was made from.
var ErrOvertaken = errors.New("another operator has moved hash slots or resized the fleet meanwhile")

// checkStands returns an error if the plan cannot be carried out any more.
func (p *Plan) checkStands(c *owners.Census) error {
	bar, known := c.Bar.Max(p.Bar), max(c.InService, p.Goal)
	if p.Goal != 0 && bar.From != p.Bar.From {
		return ErrOvertaken
	}
	if last := c.LastInUse(); last >= known {
		return fmt.Errorf("group %d is in use, and is not in service in this fleet.toml: fetch the latest with `muster pull`. "+
			"If that has retired it, keep its voters and their disks, and run `muster resize --groups %d`", last, last+1)
	}
	stranded := func(hashSlot int) bool {
		return p.Goal != 0 && c.Map.Owner(hashSlot) >= p.Goal && !c.Map.Agrees(p.Before, hashSlot)
	}
	if len(keyspace.Select(c.Map.Ranges(), stranded)) > 0 {
		return ErrOvertaken
	}
	for _, t := range p.Transfers {
		if bar.Bars(t.Target) {
			return fmt.Errorf("a resize to %d groups has barred moves to group %d: to use that group, run `muster resize --groups %d`",
				bar.From, t.Target, known)
		}
		elsewhere := func(hashSlot int) bool { return !c.Map.Agrees(p.Before, hashSlot) && c.Map.Owner(hashSlot) != t.Target }
		if len(keyspace.Select(t.HashSlots, elsewhere)) > 0 {
			return ErrOvertaken
		}
	}
	return nil
}
