package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A later epoch, term or index does not make a copy better. A trial of some snapshots, or a recovery on older disks, goes on
// from an earlier state, and soon has higher numbers than the log that clients wrote to. So a copy wins unasked only if it
// provably contains every other, and its last era is proved to have been the fleet's. Otherwise the operator chooses. spec/forks.pml models containment.

// ErrForked means that a plan is waiting for that choice.
var ErrForked = errors.New("some hash slots have no copy that is known to be the right one")

// A Fork is some hash slots, and the copies of them between which the operator must choose.
type Fork struct {
	HashSlots []keyspace.Range
	Copies    []*Copy
}

// Name is what the operator chooses a copy by.
func (c *Copy) Name() string { return fmt.Sprintf("g%d-%.12s", c.Group, cmp.Or(c.Saved, "voters")) }

// onlyForks, after a name, keeps the copy from winning where another would win unasked.
const onlyForks = ":forks"

// Choice is the name that settles the copy's forks, and costs no other hash slot its latest copy.
func (c *Copy) Choice() string {
	if c.outdone {
		return c.Name() + onlyForks
	}
	return c.Name()
}

// CheckChosen returns an error if the plan looks for copies, and the operator has named one that it does not know.
func (p *Plan) CheckChosen() error {
	var names []string
	for _, c := range p.known {
		names = append(names, c.Name())
	}
	slices.Sort(names)
	for _, name := range p.Chosen {
		if p.Census != nil && !slices.Contains(names, strings.TrimSuffix(name, onlyForks)) {
			return fmt.Errorf("--copy %q names none of this plan's copies, which are %v: correct it, add its --salvaged, or leave it out", name, slices.Compact(names))
		}
	}
	return nil
}

// markUnproved finds the copies whose last era may be a trial's. An era was the fleet's if a record names it, or if it
// led to a log that serves or that ends in such an era. Whatever else a copy shows, a trial could have made too.
func (p *Plan) markUnproved() {
	if len(p.known) == 0 {
		return
	}
	var proved keyspace.Lineage
	for _, g := range p.Census.Groups {
		for _, r := range g.Records() {
			for _, era := range append([]witness.Founding{r.Base.Founding, r.Owner}, r.Granted...) {
				proved = append(proved, keyspace.Span{Group: g.Number, Era: era.Era, Founding: era.ID})
			}
		}
	}
	for _, g := range p.Fleet {
		proved = append(proved, servingLog(g)...)
	}
	for _, c := range p.known {
		if proved.HasLastEraOf(c.Descent.Log) {
			proved = append(proved, c.Descent.Log...)
			for _, a := range c.Descent.Arrivals {
				proved = append(proved, a.Before...)
			}
		}
	}
	for _, c := range p.known {
		serves := c.Saved == "" && c.Survey == nil
		c.Unproved = !serves && !proved.HasLastEraOf(c.Descent.Log)
	}
}

// needsName reports whether the operator must vouch for a copy that has no rival.
// To confirm a plan without files is to choose the logs from which it recovers its own groups.
func (p *Plan) needsName(c *Copy) bool {
	isConfirmed := len(p.Saved) == 0 && p.partOf(c.Group) != nil
	return c.Unproved && !isConfirmed
}

// isNamed reports whether the operator has chosen a copy, if only for its forks.
func (p *Plan) isNamed(c *Copy) bool {
	return slices.Contains(p.Chosen, c.Name()) || slices.Contains(p.Chosen, c.Name()+onlyForks)
}

// standsFor reports whether a copy of a hash slot makes another needless. An unproved one does so only within its era.
func (c *Copy) standsFor(other *Copy, hashSlot int) bool {
	return c.contains(other, hashSlot) && (!c.Unproved || c.Descent.Log.Extends(other.Descent.Log))
}

// equals reports whether two copies have the same writes to a hash slot.
func (c *Copy) equals(other *Copy, hashSlot int) bool {
	return c.contains(other, hashSlot) && other.contains(c, hashSlot)
}

// contains reports whether a copy has every write to a hash slot that another has.
func (c *Copy) contains(other *Copy, hashSlot int) bool {
	order := cmp.Compare(c.rank(hashSlot), other.rank(hashSlot))
	switch {
	case c == other, order >= 0 && c.Descent.Contains(hashSlot, other.Descent.Log):
		return true
	case c.rank(hashSlot) == other.rank(hashSlot)+1 && c.Descent.CameFrom(hashSlot, other.Descent.Log):
		return true
	}
	// Among the logs that are in service, a later owner has passed a parcel by, and a group that has lost nothing is the fleet's own.
	inService := c.Saved == "" && other.Saved == ""
	return order > 0 && inService && (c.isVouchedFor || keyspace.Contains(other.frozen, hashSlot))
}

// rivals returns the copies of a hash slot that no better one stands for. Several of them may be equal.
func rivals(all []*Copy, hashSlot int) []*Copy {
	best := slices.DeleteFunc(slices.Clone(all), func(c *Copy) bool {
		return slices.ContainsFunc(all, func(other *Copy) bool {
			return other.standsFor(c, hashSlot) && !c.contains(other, hashSlot)
		})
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
			all := slices.DeleteFunc(slices.Clone(p.known), func(c *Copy) bool { return !c.has(hashSlot, r.Epoch) })
			best := rivals(all, hashSlot)
			distinct := withoutEquals(best, hashSlot)
			winner := p.chosenOf(all, best)
			if winner == nil && (len(distinct) > 1 || len(distinct) == 1 && p.needsName(distinct[0])) {
				forkOf[hashSlot] = g.forkOf(distinct)
				continue
			}
			for _, c := range all {
				wins := winner == nil && slices.Contains(best, c) || winner != nil && c.equals(winner, hashSlot)
				c.wins[hashSlot] = c.wins[hashSlot] || wins
				c.overruled[hashSlot] = winner != nil && !c.wins[hashSlot]
			}
		}
	}
	for _, f := range g.Forks {
		f.HashSlots = keyspace.Select(g.lacks(), func(hashSlot int) bool { return forkOf[hashSlot] == f })
		for _, c := range f.Copies {
			c.outdone = p.isOutdone(c)
		}
	}
}

// isOutdone reports whether another copy goes beyond one for any of its hash slots. The operator gives the same names to later plans, so all count.
func (p *Plan) isOutdone(c *Copy) bool {
	return slices.ContainsFunc(p.known, func(other *Copy) bool {
		return other != c && len(keyspace.Select(c.HashSlots, func(hashSlot int) bool {
			return keyspace.Contains(other.HashSlots, hashSlot) && other.standsFor(c, hashSlot) && !c.contains(other, hashSlot)
		})) > 0
	})
}

func withoutEquals(copies []*Copy, hashSlot int) (distinct []*Copy) {
	for _, c := range copies {
		if !slices.ContainsFunc(distinct, func(earlier *Copy) bool { return earlier.equals(c, hashSlot) }) {
			distinct = append(distinct, c)
		}
	}
	return distinct
}

// chosenOf returns the one that the operator has named first, or nil. A name with [onlyForks] applies only to the best.
func (p *Plan) chosenOf(all, best []*Copy) *Copy {
	for _, choice := range p.Chosen {
		copies := all
		name, limited := strings.CutSuffix(choice, onlyForks)
		if limited {
			copies = best
		}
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
