package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A later epoch, term or index does not make a copy better. A trial of some snapshots, or a recovery on older disks, goes on
// from an earlier state, and soon has higher numbers than the log that clients wrote to. So a copy wins unasked only if it
// provably contains every other. Otherwise the operator chooses. spec/forks.pml models this.

// ErrForked means that a plan is waiting for that choice.
var ErrForked = errors.New("some hash slots have several copies, and none is known to contain the others")

// A Fork is some hash slots, and the copies of them between which the operator must choose.
type Fork struct {
	HashSlots []keyspace.Range
	Copies    []*Copy
}

// Name is what the operator chooses a copy by.
func (c *Copy) Name() string { return fmt.Sprintf("g%d-%.12s", c.Group, cmp.Or(c.Saved, "voters")) }

// contains reports whether a copy has every write to a hash slot that another has.
func (c *Copy) contains(other *Copy, hashSlot int) bool {
	order := cmp.Compare(c.rank(hashSlot), other.rank(hashSlot))
	// The logs that are in service are those that the groups go on from, and there a hash slot only moves forward.
	inService := c.Saved == "" && other.Saved == ""
	return c == other || order > 0 && inService || order >= 0 && c.Descent.Contains(hashSlot, other.Descent.Log)
}

// rivals returns the copies of a hash slot, up to some epoch, that no other goes beyond. Several of them may be equal.
func rivals(copies []*Copy, hashSlot int, epoch uint32) []*Copy {
	all := slices.DeleteFunc(slices.Clone(copies), func(c *Copy) bool { return !c.has(hashSlot, epoch) })
	best := slices.DeleteFunc(slices.Clone(all), func(c *Copy) bool {
		return slices.ContainsFunc(all, func(other *Copy) bool { return other.contains(c, hashSlot) && !c.contains(other, hashSlot) })
	})
	if len(best) == 0 { // as only files that contradict each other can bring about
		return all
	}
	return best
}

// judgeCopies finds the winners among the copies of each hash slot that a group lacks, and the forks that have none.
func (p *Plan) judgeCopies(g *GroupPlan) {
	var forkOf [keyspace.HashSlots]*Fork
	for _, r := range g.lacks() {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			best := rivals(p.known, hashSlot, r.Epoch)
			distinct := withoutEquals(best, hashSlot)
			winner := p.chosenOf(best)
			if winner == nil && len(distinct) > 1 {
				forkOf[hashSlot] = g.forkOf(distinct)
				continue
			}
			for _, c := range best {
				c.wins[hashSlot] = c.wins[hashSlot] || winner == nil || c.contains(winner, hashSlot)
			}
		}
	}
	for _, f := range g.Forks {
		f.HashSlots = keyspace.Select(g.lacks(), func(hashSlot int) bool { return forkOf[hashSlot] == f })
	}
}

func withoutEquals(copies []*Copy, hashSlot int) (distinct []*Copy) {
	for _, c := range copies {
		if !slices.ContainsFunc(distinct, func(earlier *Copy) bool { return earlier.contains(c, hashSlot) }) {
			distinct = append(distinct, c)
		}
	}
	return distinct
}

// chosenOf returns the one that the operator has named first, or nil.
func (p *Plan) chosenOf(copies []*Copy) *Copy {
	for _, name := range p.Chosen {
		if i := slices.IndexFunc(copies, func(c *Copy) bool { return c.Name() == name }); i >= 0 {
			return copies[i]
		}
	}
	return nil
}

// forkOf returns the group's fork between some copies, which it adds if it is new.
func (g *GroupPlan) forkOf(copies []*Copy) *Fork {
	if i := slices.IndexFunc(g.Forks, func(f *Fork) bool { return slices.Equal(f.Copies, copies) }); i >= 0 {
		return g.Forks[i]
	}
	g.Forks = append(g.Forks, &Fork{Copies: copies})
	return g.Forks[len(g.Forks)-1]
}

// Forks returns those of every group. The plan must not be carried out while it has any.
func (p *Plan) Forks() (forks []*Fork) {
	for _, g := range p.Feasible() {
		forks = append(forks, g.Forks...)
	}
	return forks
}

// Unused returns the files that may have writes of a group's own log which its disks lack. Only empty disks take such a copy.
func (p *Plan) Unused(g *GroupPlan) []Copy {
	return slices.DeleteFunc(slices.Clone(p.Saved), func(c Copy) bool {
		return !g.Lossy || g.last().Index == 0 || c.Group != g.Group.Number || g.Survey.Lineage.Continues(c.Descent.Log)
	})
}
