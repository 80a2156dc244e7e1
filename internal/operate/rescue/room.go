package rescue

import (
	"fmt"
	"slices"

	"example.com/muster/internal/operate/admin"
)

// checkRoom leaves out each group that its parcels and salvages would fill past its limit, and all later stages, which may await its parcels.
func (p *Plan) checkRoom() {
	var waits error
	for i, stage := range p.Stages {
		for _, g := range stage {
			g.Obstacle = waits
		}
		for _, g := range stage {
			if limit := p.operator.StoreLimit; limit > 0 && len(g.Keeps)+len(g.Salvaged) > 0 && p.bytesAfter(g) > limit {
				g.Obstacle = fmt.Errorf("with the hash slots that it gets again it would hold about %s, and its limit is %s: "+
					"see that its hosts have the memory, raise max_store_mib, and run this again", admin.Size(p.bytesAfter(g)), admin.Size(limit))
				waits = fmt.Errorf("it comes after group %d, which has too little room", g.Group.Number)
			}
		}
		p.Stages[i] = slices.DeleteFunc(stage, func(g *GroupPlan) bool { return g.Obstacle != nil })
	}
}

// bytesAfter estimates a group's store once it has both.
func (p *Plan) bytesAfter(g *GroupPlan) int64 {
	number, bytes := g.Group.Number, g.Log.BytesIn(g.Ownership.Map.RangesOf(g.Group.Number)...)
	for _, s := range g.Salvaged {
		bytes += s.From.Contents.BytesIn(s.HashSlots...)
	}
	for _, source := range p.Feasible() {
		for i := 0; source.Ownership != nil && i < len(source.Ownership.Frozen); i++ {
			if m := source.Ownership.Frozen[i]; m.Target == number {
				bytes += source.Log.BytesIn(g.Ownership.Map.Newer(m.HashSlots)...)
			}
		}
	}
	for _, source := range p.Fleet {
		if leader := source.Leader(); leader != nil {
			for _, m := range leader.Status.Moves {
				if m.Move.Target == number && g.Ownership.Map.IsBehind(m.Move.HashSlots...) {
					bytes += m.Bytes
				}
			}
		}
	}
	return bytes
}
