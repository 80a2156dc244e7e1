package rescue

import (
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// If both groups of a finished move have gone back to before it, the source's log has the only copy of the sessions. A plan
// for both then makes the move again, at the same epoch. spec/ownership.pml models this, as REDO.
//
//  1. The source is founded with the hash slots frozen. That alone is harmless: a target that has them confirms the parcel.
//  2. Once the source's records show that, the target is founded without them, and so installs the parcel.
//
// They would have no owner if the target confirmed the parcel in between. So its last voters must be accounted for. Any new era
// of the target changes its records, and the order of step 2 is then refused.

// redoMoves changes the plan accordingly. No group is both a source and a target, since each step is one founding.
func (p *Plan) redoMoves() {
	parts := slices.DeleteFunc(p.Feasible(), func(g *GroupPlan) bool {
		return g.Ownership == nil || g.homes != nil || admin.LowestLevel([]*admin.Group{g.Group}) < session.RedoLevel
	})
	for _, source := range parts {
		for _, target := range parts {
			if source != target && !source.AwaitsParcel && !target.sendsAgain && target.Survey.Stopped {
				p.redoMove(source, target)
			}
		}
	}
}

func (p *Plan) redoMove(source, target *GroupPlan) {
	c := p.Census
	if len(source.Deleted) == 0 || len(target.Missing) == 0 || c.Bar.Bars(target.Group.Number) { // a shrink would close it while it waits
		return
	}
	m := keyspace.Move{Fleet: c.Fleet, FirstGroups: c.FirstGroups, Source: source.Group.Number, Target: target.Group.Number}
	had, from, to := source.Log.Ownership(c.FirstGroups), *source.Ownership, *target.Ownership
	m.HashSlots = keyspace.Select(target.Missing, func(hashSlot int) bool {
		return keyspace.Contains(source.Deleted, hashSlot) && had.Serves(hashSlot) && to.Serves(hashSlot) &&
			had.Map.Epoch(hashSlot)+1 == to.Map.Epoch(hashSlot) && from.Map.Agrees(to.Map, hashSlot)
	})
	if len(m.HashSlots) == 0 {
		return
	}
	from.Frozen, to.Map = append(slices.Clip(from.Frozen), m), to.Map.Before(&m)
	source.sendsAgain, target.AwaitsParcel, p.redone = true, true, append(p.redone, m)
	p.give(source, witness.HoldingsOf(&from))
	p.give(target, witness.HoldingsOf(&to))
}

// Stages returns the feasible parts. The last may begin once the first are done, and [Plan.CheckFrozen] has passed.
func (p *Plan) Stages() (first, last []*GroupPlan) {
	for _, g := range p.Feasible() {
		if g.AwaitsParcel {
			last = append(last, g)
		} else {
			first = append(first, g)
		}
	}
	return first, last
}

// CheckFrozen returns an error unless a census shows step 1. A source may instead have restarted on better disks, or by another plan.
func (p *Plan) CheckFrozen(c *owners.Census) error {
	for _, m := range p.redone {
		source := c.Groups[m.Source]
		if !source.Set.Whole() || !slices.Equal(keyspace.Select(m.HashSlots, source.Ownership.IsFrozen), m.HashSlots) {
			return ErrEvidenceChanged
		}
	}
	return nil
}
