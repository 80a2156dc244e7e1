package admin

import (
	"slices"
	"strings"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// AwaitedWitnesses names those whose records the group uses, as in "w0,w1", if its leader gets no receipts. Otherwise it is empty.
func (g *Group) AwaitedWitnesses() string {
	if leader := g.Leader(); leader == nil || leader.Status.State != voter.NoQuorum {
		return ""
	}
	var names []string
	for _, record := range g.Roster.Records {
		if g.Roster.Uses(record) {
			names = append(names, GroupName(witness.Group(record.Witness)))
		}
	}
	return strings.Join(names, ",")
}

// RestartAwaitsWitness reports whether the group has no leader, and cannot restart while one of its witnesses is silent.
func (g *Group) RestartAwaitsWitness() bool {
	return !g.Health.Serving() && g.DeadEnd == "" &&
		slices.ContainsFunc(g.Running(), func(p Process) bool { return slices.Contains(p.Status.Doubts, evidence.WitnessSilent) })
}

// WitnessesAskedBy returns those that must answer before a group restarts: its own, and any other at which it lists a record.
func (c *Client) WitnessesAskedBy(g *Group) []int {
	asked := slices.Clone(c.Config.WitnessesOf(g.Number))
	for _, record := range g.Roster.Records {
		asked = append(asked, record.Witness)
	}
	slices.Sort(asked)
	return slices.Compact(asked)
}

// LacksRecord reports whether the group has stopped, and a record of it is lost or in doubt.
func (g *Group) LacksRecord() bool {
	return !g.Health.Serving() && !g.IsElecting() &&
		slices.ContainsFunc(g.Running(), func(p Process) bool { return slices.Contains(p.Status.Doubts, evidence.RecordLost) })
}
