package rescue

import (
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
)

// canDoWithout reports whether a take-over need not read the log of another group, which a grow may have yet to form.
//
// A group gets hash slots only once their owner's log has given them away. So the other has none of this one's if this
// one keeps just what its log has, and that log is attested. Three of the other's disks that have never served show it too.
func (p *Plan) canDoWithout(g *GroupPlan, other int) bool {
	if !p.Unrivalled || !g.Losses.None() || len(g.Ownership.Frozen) > 0 {
		return false
	}
	return slices.ContainsFunc(p.Fleet, func(seen *admin.Group) bool {
		return seen.Number == other && seen.Era == 0 && seen.Health != admin.Latched && !seen.HasServed() &&
			(g.Survey.Attested || roster.Five.Commits(seen.CountSlots(admin.Process.Runs)))
	})
}
