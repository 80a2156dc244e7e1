package rescue

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// The code that chooses a copy leaves some out, so it cannot be trusted to say what is lost. The audit comes last, and reads only
// what the plan will do. Each known copy of a hash slot, in a file or a log, is kept, is contained in one that is kept, or is named.

// An Unkept is the hash slots of one copy that may have writes which the fleet will serve them without.
type Unkept struct {
	From      *Copy
	HashSlots []keyspace.Range
}

// audit sets each part's GivenUp, and the plan's Unused.
func (p *Plan) audit() {
	parts := slices.DeleteFunc(p.Feasible(), func(g *GroupPlan) bool { return g.Group.IsWitness() })
	for _, g := range parts {
		if g.Ownership == nil {
			p.auditOwnFiles(g)
		}
	}
	parts = slices.DeleteFunc(parts, func(g *GroupPlan) bool { return g.Ownership == nil })
	for _, c := range p.known {
		lostBy := map[*GroupPlan][]keyspace.Range{}
		for _, r := range keyspace.Select(c.HashSlots, c.mayHaveSessions) {
			for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
				if g, isLost := p.judgeFate(parts, c, hashSlot); isLost {
					lostBy[g] = append(lostBy[g], keyspace.Range{First: hashSlot, Last: hashSlot})
				}
			}
		}
		for g := range lostBy {
			lost := Unkept{c, keyspace.Select(c.HashSlots, func(hashSlot int) bool { return keyspace.Contains(lostBy[g], hashSlot) })}
			if g == nil {
				p.Unused = append(p.Unused, lost)
			} else {
				g.GivenUp = append(g.GivenUp, lost)
			}
		}
	}
}

// Unneeded returns the saved logs of which the plan says nothing else: it takes nothing from them, and has found nothing that only they have.
func (p *Plan) Unneeded() (idle []*Copy) {
	named := slices.Clone(p.Unused)
	for _, g := range p.Feasible() {
		named = append(named, g.GivenUp...)
		for _, s := range g.Salvaged {
			named = append(named, Unkept(s))
		}
	}
	for _, c := range p.Saved {
		isNamed := slices.ContainsFunc(named, func(u Unkept) bool { return u.From.Saved == c.Saved && u.From.Group == c.Group })
		if !isNamed && len(p.Forks()) == 0 { // until the operator has chosen, nothing is settled
			idle = append(idle, &c)
		}
	}
	return idle
}

// auditOwnFiles is for a group that goes on with its whole log, which the plan has not read.
func (p *Plan) auditOwnFiles(g *GroupPlan) {
	for _, c := range p.Saved {
		hashSlots := keyspace.Select(c.HashSlots, c.mayHaveSessions)
		if g.Lossy && c.Group == g.Group.Number && len(hashSlots) > 0 && !g.Survey.Lineage.Continues(c.Descent.Log) {
			g.GivenUp = append(g.GivenUp, Unkept{&c, hashSlots})
		}
	}
}

func (c *Copy) mayHaveSessions(hashSlot int) bool {
	return c.Contents == nil || c.Contents.Sessions[hashSlot] > 0
}

// judgeFate reports whether a copy of a hash slot may be lost, and by which part of the plan. That is nil if the hash slot is served already.
func (p *Plan) judgeFate(parts []*GroupPlan, c *Copy, hashSlot int) (by *GroupPlan, isLost bool) {
	if by, kept := p.keepers(parts, hashSlot); by != nil {
		lacksIt := func(k *Copy) bool { return k == nil || !k.contains(c, hashSlot) }
		return by, !c.overruled[hashSlot] && slices.ContainsFunc(kept, lacksIt)
	}
	// A group outside the plan has the hash slot. If that has lost writes, its own plan accounts for files, and [Plan.neededBy] for logs.
	owner, epoch := p.Census.Map.Owner(hashSlot), p.Census.Map.Epoch(hashSlot)
	isFinal := owner < len(p.Fleet) && p.Fleet[owner].Health.Serving() || p.findingOf(owner).isSound()
	isEarlier := c.epochs.Epoch(hashSlot) < epoch || c.epochs.Epoch(hashSlot) == epoch && c.Group == owner
	if !isFinal || isEarlier {
		return nil, false
	}
	if c.Saved != "" {
		return nil, true
	}
	holder := p.partOf(c.Group)
	return holder, holder != nil && keyspace.Contains(holder.Deleted, hashSlot)
}

// keepers returns the part that decides what a hash slot will hold, or nil, and the copies of which it will hold one. A nil copy is an empty one.
func (p *Plan) keepers(parts []*GroupPlan, hashSlot int) (by *GroupPlan, kept []*Copy) {
	for _, g := range parts {
		if g.Ownership.Serves(hashSlot) {
			return g, []*Copy{p.keptBy(g, hashSlot)}
		}
	}
	for _, g := range parts {
		if g.Ownership.IsFrozen(hashSlot) && p.willInstall(g.Ownership.Map, hashSlot) {
			by, kept = g, append(kept, p.keptBy(g, hashSlot))
		}
	}
	for _, g := range parts {
		if by == nil && slices.ContainsFunc(g.Keeps, func(a *keyspace.Amendment) bool { return keyspace.Contains(a.Keep.HashSlots, hashSlot) }) {
			by = g
		}
	}
	for _, c := range p.known {
		part := p.partOf(c.Group)
		if by != nil && c.isVouchedFor && keyspace.Contains(c.HashSlots, hashSlot) && (part == nil || part.Ownership == nil) {
			kept = append(kept, c)
		}
	}
	return by, kept
}

// willInstall reports whether the group to which a source's map gives a hash slot lacks it, and so would install a parcel.
func (p *Plan) willInstall(from keyspace.Map, hashSlot int) bool {
	target := from.Owner(hashSlot)
	to := p.Census.Of(target)
	if part := p.partOf(target); part != nil && part.Ownership != nil {
		to = part.Ownership
	}
	return to == nil || to.Map.Epoch(hashSlot) < from.Epoch(hashSlot)
}

// keptBy returns the copy with which a group's founding leaves a hash slot that it claims, or nil.
func (p *Plan) keptBy(g *GroupPlan, hashSlot int) *Copy {
	for _, s := range g.Salvaged {
		if keyspace.Contains(s.HashSlots, hashSlot) {
			return s.From
		}
	}
	for _, c := range p.known {
		if c.Saved == "" && c.Group == g.Group.Number && keyspace.Contains(c.HashSlots, hashSlot) && !keyspace.Contains(g.Missing, hashSlot) {
			return c
		}
	}
	return nil
}
