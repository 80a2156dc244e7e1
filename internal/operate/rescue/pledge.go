package rescue

import (
	"fmt"
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
)

// Pledger returns what must finish before any part of the plan begins, or nil if every group's records are whole.
func (p *Plan) Pledger() *owners.Pledger {
	parts := slices.DeleteFunc(p.Feasible(), func(g *GroupPlan) bool { return g.homes == nil })
	if len(parts) == 0 {
		return nil
	}
	pledger := &owners.Pledger{Witnesses: p.Census.Heard, Homes: map[int][]int{}, Logs: p.logs()}
	for _, g := range parts {
		pledger.Homes[g.Group.Number] = g.homes
	}
	pledger.Accept = func(c *owners.Census) error {
		for _, g := range parts {
			g.holdings = c.HoldingsOnLog(g.Group.Number, pledger.Logs) // they may know more of the other groups' hash slots
			if !slices.Equal(g.holdings.Ownership(c.Fleet, c.FirstGroups, g.Group.Number).Claims(), g.claims()) {
				return ErrEvidenceChanged
			}
		}
		return nil
	}
	return pledger
}

// checkPledges returns an error if a group would delete hash slots only because of a pledge, and could keep them
// once another group has been founded. Until then the pledged order may yet arrive.
func (p *Plan) checkPledges(g *GroupPlan) error {
	c := p.Census
	for _, f := range slices.Concat(p.Found, p.Others) {
		source := f.Group.Number
		isLeftOut := slices.ContainsFunc(p.Groups, func(part *GroupPlan) bool { return part.Group.Number == source && part.Obstacle != nil })
		if g.homes == nil || len(g.Deleted) == 0 || f.Log == nil || isLeftOut || f.obstacle(p.operator) != nil || c.Groups[source].IsRecorded() {
			continue
		}
		from, log := c.HoldingsOnLog(source, p.logs()).Ownership(c.Fleet, c.FirstGroups, source), g.Log.Ownership(c.FirstGroups)
		if len(keyspace.Select(g.Deleted, func(hashSlot int) bool {
			return log.Serves(hashSlot) && from.IsFrozen(hashSlot) && from.Map.Agrees(log.Map, hashSlot)
		})) > 0 {
			return fmt.Errorf("an earlier plan was confirmed on disks from before a move to group %d, which would now lose those hash slots: %s",
				g.Group.Number, p.recoverFirst(source))
		}
	}
	return nil
}

// homesOf returns the witnesses at which a recovered group will have records.
func (p *Plan) homesOf(g *GroupPlan) (homes []int) {
	terms := g.Survey.Records
	for _, r := range terms.Take {
		homes = append(homes, r.Witness)
	}
	if len(homes) > 0 {
		return homes
	}
	return slices.DeleteFunc(slices.Clone(p.operator.WitnessesOf(g.Group.Number)), func(w int) bool { return slices.Contains(terms.Silent, w) })
}

// Pledger returns what must finish before the restore begins, or nil if every group's records are whole.
func (p *RestorePlan) Pledger() *owners.Pledger {
	homes := map[int][]int{}
	for _, g := range p.Census.Groups[:p.Census.InService] {
		if !g.Set.Whole() || !g.Set.Served {
			homes[g.Number] = p.operator.WitnessesOf(g.Number)
		}
	}
	if len(homes) == 0 {
		return nil
	}
	return &owners.Pledger{Witnesses: slices.Concat(p.Census.Heard, p.Census.Silent), Homes: homes, Logs: p.logs(), Accept: p.checkOwners}
}
