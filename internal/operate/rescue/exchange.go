package rescue

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// If groups await each other's parcels, one must be founded before its source has frozen anything. It may not go without those hash
// slots, since that source might restart on better disks, and nobody would own them. So they make a round trip, by two ordinary moves:
//
//  1. The owner is founded with them frozen for the source, at the next epoch. That parcel is empty.
//  2. The source is fenced, and the owner is seen to have that parcel still, as in step 2 of redo.go.
//  3. The source is founded as if it had installed the parcel and frozen it for the owner, but with its own copy.
//
// If the command ends before step 3, the source installs the empty parcel, and is their only owner.

// lendToSources plans that for all that a group awaits from some later parts of the plan.
func (p *Plan) lendToSources(g *GroupPlan, sources []*GroupPlan) {
	for _, source := range sources {
		hashSlots := p.parcelFor(g, source.Group.Number)
		if len(hashSlots) == 0 {
			continue
		}
		lent := p.freezeNext(g, source, hashSlots)
		p.keepFor(source, g.Group.Number, lent)
		p.owners = p.owners.With(p.freezeNext(source, g, lent)...)
		g.Lent = append(g.Lent, keyspace.Move{Source: g.Group.Number, Target: source.Group.Number, HashSlots: lent})
	}
}

// freezeNext has a group founded with some hash slots frozen for another, at their next epochs, which it returns.
func (p *Plan) freezeNext(from, to *GroupPlan, hashSlots []keyspace.Range) []keyspace.Range {
	m, o := keyspace.Move{Source: from.Group.Number, Target: to.Group.Number}, *from.Ownership
	for _, r := range hashSlots {
		m.HashSlots = append(m.HashSlots, keyspace.Range{First: r.First, Last: r.Last, Group: m.Target, Epoch: r.Epoch + 1})
	}
	o.Map, o.Frozen, from.sendsAgain = o.Map.With(m.HashSlots...), append(slices.Clip(o.Frozen), m), true
	p.give(from, witness.HoldingsOf(&o))
	return m.HashSlots
}
