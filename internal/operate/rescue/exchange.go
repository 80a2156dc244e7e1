package rescue

import (
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// If groups await each other's parcels, one must be founded before its source has frozen anything. It may not go without those hash
// slots, since that source might restart on better disks, and nobody would own them. So they make a round trip, by two moves:
//
//  1. The owner is founded with them frozen for the source. That parcel is empty, and it skips an epoch, as no ordered move does.
//  2. The source is fenced, and the owner is seen to have that parcel still, as in step 2 of redo.go.
//  3. The source is founded as if it had installed the parcel and frozen it for the owner, but with its own copy.
//
// If the command ends before step 3, the next plan knows the parcel by its epoch, and goes on from step 2. A source that restarts
// on better disks instead installs the empty parcel, and is their only owner.

// lendingStep is by how much step 1 raises an epoch.
const lendingStep = 2

// lendToSources plans that for all that a group awaits from some later parts of the plan.
func (p *Plan) lendToSources(g *GroupPlan, sources []*GroupPlan) {
	for _, source := range sources {
		hashSlots := p.parcelFor(g, source.Group.Number)
		if len(hashSlots) == 0 {
			continue
		}
		lent := p.freezeLater(g, source.Group.Number, hashSlots, lendingStep)
		p.sendBack(source, g.Group.Number, lent)
		g.Lent = append(g.Lent, keyspace.Move{Source: g.Group.Number, Target: source.Group.Number, HashSlots: lent})
	}
}

// resumeRoundTrips plans the rest of those that an earlier command has begun, and of which a group's log has the sessions.
func (p *Plan) resumeRoundTrips(g *GroupPlan) {
	if len(g.Deleted) == 0 || !p.mayRedo(&g.Finding) {
		return
	}
	c := p.Census
	given := c.Of(g.Group.Number).Map
	for _, owner := range p.Fleet {
		recorded := c.Groups[owner.Number]
		if !owner.Health.Serving() || !recorded.IsRecorded() || c.Bar.Bars(owner.Number) || admin.LowestLevel([]*admin.Group{owner}) < session.RedoLevel {
			continue
		}
		lent := keyspace.Select(recorded.Ownership.Map.RangesOf(g.Group.Number), func(hashSlot int) bool {
			return keyspace.Contains(g.Deleted, hashSlot) && given.Owner(hashSlot) == owner.Number
		})
		for _, r := range recorded.Set.Records {
			o := r.Holdings.Ownership(c.Fleet, c.FirstGroups, owner.Number)
			lent = keyspace.Select(lent, func(hashSlot int) bool {
				return o.IsFrozen(hashSlot) && o.Map.Epoch(hashSlot) == given.Epoch(hashSlot)+lendingStep
			})
		}
		if len(lent) > 0 {
			p.sendBack(g, owner.Number, lent)
		}
	}
}

// sendBack plans steps 2 and 3.
func (p *Plan) sendBack(source *GroupPlan, owner int, lent []keyspace.Range) {
	p.keepFor(source, owner, lent)
	p.freezeLater(source, owner, lent, 1)
}

// freezeLater has a group founded with some hash slots frozen for another, so many epochs on. It returns them as they are then.
func (p *Plan) freezeLater(from *GroupPlan, target int, hashSlots []keyspace.Range, step uint32) []keyspace.Range {
	m, o := keyspace.Move{Source: from.Group.Number, Target: target}, *from.Ownership
	for _, r := range hashSlots {
		m.HashSlots = append(m.HashSlots, keyspace.Range{First: r.First, Last: r.Last, Group: target, Epoch: r.Epoch + step})
	}
	o.Map, o.Frozen, from.sendsAgain = o.Map.With(m.HashSlots...), append(slices.Clip(o.Frozen), m), true
	p.give(from, witness.HoldingsOf(&o))
	return m.HashSlots
}
