package rescue

import (
	"slices"

	"example.com/muster/internal/operate/owners"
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
			g.holdings = c.HoldingsFor(g.Group.Number, pledger.Logs) // they may know more of the other groups' hash slots
			if !slices.Equal(g.holdings.Ownership(c.Fleet, c.FirstGroups, g.Group.Number).Claims(), g.claims()) {
				return ErrEvidenceChanged
			}
		}
		return nil
	}
	return pledger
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
