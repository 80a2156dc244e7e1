package rescue

import (
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
)

// checkRoom leaves out each group that moves which are made again would fill past its limit, and all later stages, which may await its parcels.
func (p *Plan) checkRoom() {
	var waits error
	for i, stage := range p.Stages {
		for _, g := range stage {
			g.Obstacle = waits
		}
		for _, g := range stage {
			if limit := p.operator.StoreLimit; limit > 0 && g.AwaitsParcel() && p.bytesAfter(g) > limit {
				g.Obstacle = fmt.Errorf("with the hash slots that it gets again it would hold about %s, and its limit is %s: "+
					"see that its hosts have the memory, raise max_store_mib, and run this again", admin.Size(p.bytesAfter(g)), admin.Size(limit))
				waits = fmt.Errorf("it comes after group %d, which has too little room", g.Group.Number)
			}
		}
		p.Stages[i] = slices.DeleteFunc(stage, func(g *GroupPlan) bool { return g.Obstacle != nil })
	}
}

// bytesAfter estimates a group's store once it has its parcels.
func (p *Plan) bytesAfter(g *GroupPlan) int64 {
	bytes := g.Log.BytesIn(g.Ownership.Map.RangesOf(g.Group.Number)...)
	for _, keep := range g.Keeps {
		if source := p.partOf(keep.Group); source != nil {
			bytes += source.Log.BytesIn(keep.Keep.HashSlots...)
		}
	}
	for _, source := range p.Fleet {
		if leader := source.Leader(); leader != nil {
			for _, m := range leader.Status.Moves {
				if m.Move.Target == g.Group.Number {
					bytes += m.Bytes
				}
			}
		}
	}
	return bytes
}
