package rescue

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// Wherever no move can be made again, the command itself brings a group the latest copy of each hash slot that its log lacks, and the
// founding loads that. No owner, epoch or pledge changes, so this works whatever the records show. spec/salvage.pml models it.
//
// A founding sets aside the copies that its log has for others. So a group is founded after all that take from it. If that cannot
// be, or a copy cannot be read, the plan gives it up only on the operator's word. `muster salvage` saves it from that.

// A Copy is some hash slots as one log has them, or had them when it was saved.
type Copy struct {
	Group int
	// HashSlots have the epochs at which the group served them, and Last is where the log ends.
	HashSlots []keyspace.Range
	Last      storage.EntryID
	// Contents counts their sessions and bytes, unless it is nil.
	Contents *keyspace.Holding
	// Saved names the file that has it. If that is empty, the winner of Survey has it or, if that is nil too, the group's leader.
	Saved  string
	Survey *orders.Plan

	epochs keyspace.Map
}

// A Salvage is the hash slots that a group takes from one copy.
type Salvage struct {
	From      *Copy
	HashSlots []keyspace.Range
}

// Takes reports whether an item of the copy goes to the group.
func (s Salvage) Takes(it *session.Item) bool {
	return it.Kind.OfEveryGroup() || keyspace.Contains(s.HashSlots, it.HashSlot())
}

// IsIn reports whether a process that has some hash slots still has the copy that was planned for.
func (s Salvage) IsIn(has []keyspace.Range) bool {
	epochs := keyspace.Even(1).Replace(has)
	return len(keyspace.Select(s.HashSlots, func(hashSlot int) bool {
		return !keyspace.Contains(has, hashSlot) || epochs.Epoch(hashSlot) != s.From.epochs.Epoch(hashSlot)
	})) == 0
}

// Founder returns the process that must be sent a group's salvages: one with the winning log.
func (g *GroupPlan) Founder() int {
	if g.Survey.Slots[g.Survey.Winner].Present {
		return g.Survey.Winner
	}
	return slices.IndexFunc(g.Survey.Slots[:], func(s orders.PlanSlot) bool { return s.Present }) // none has a log
}

// listCopies returns all that are known. Of two at one epoch, the earlier in the list is as good or better.
func (p *Plan) listCopies() (all []*Copy) {
	c := p.Census
	add := func(found Copy) {
		first := keyspace.Even(c.FirstGroups) // see [session.Store.Claims]
		found.epochs = keyspace.Even(1).Replace(found.HashSlots)
		found.HashSlots = keyspace.Select(found.HashSlots, func(hashSlot int) bool {
			return found.epochs.Epoch(hashSlot) > 0 || first.Owner(hashSlot) == found.Group
		})
		all = append(all, &found)
	}
	for _, saved := range p.Saved {
		add(saved)
	}
	for _, f := range slices.Concat(p.Found, p.Others) {
		if f.hasEntries() {
			claims := f.Log.Ownership(c.FirstGroups).Claims()
			add(Copy{Group: f.Group.Number, HashSlots: claims, Last: f.last(), Contents: f.Log, Survey: f.Survey})
		}
	}
	slices.SortStableFunc(all, func(a, b *Copy) int { return b.Last.Compare(a.Last) })
	for _, g := range slices.Backward(p.Fleet) { // a group that has lost nothing has the parcels that its records show
		f := p.findingOf(g.Number)
		if o := c.Of(g.Number); o != nil && len(o.Frozen) > 0 && (g.Health.Serving() || f.isSound()) {
			parcels := Copy{Group: g.Number, HashSlots: keyspace.Select(o.Claims(), o.IsFrozen)}
			if !g.Health.Serving() {
				parcels.Survey = f.Survey
			}
			at := 0
			if r := justRecovered(g); r != nil { // it has packed them from the log that it went on from
				parcels.Last = storage.EntryID{Term: r.LastTerm, Index: r.Index - 1}
				at = slices.IndexFunc(append(all, &parcels), func(c *Copy) bool { return c.Last.Compare(parcels.Last) <= 0 })
			}
			add(parcels)
			all = slices.Insert(all[:len(all)-1], at, all[len(all)-1])
		}
	}
	return all
}

// justRecovered returns the founding by which a group has lost writes in this outage, or nil. Its aliases show that, since they wait for every group to serve.
func justRecovered(g *admin.Group) *roster.Founding {
	for _, r := range g.Unrepaired() {
		if r.Group != g.Number {
			continue
		}
		if known := g.Leader().Status.Roster; known != nil {
			if i := slices.IndexFunc(known.Foundings, func(f roster.Founding) bool { return f.Era == r.Era }); i >= 0 {
				return &known.Foundings[i]
			}
		}
		return &roster.Founding{Era: r.Era, Index: math.MaxUint64, LastTerm: math.MaxUint64} // no copy is known to be later
	}
	return nil
}

// latest returns the best copy of a hash slot that is not from after some epoch, or nil.
func latest(copies []*Copy, hashSlot int, epoch uint32) (best *Copy) {
	for _, c := range copies {
		if keyspace.Contains(c.HashSlots, hashSlot) && c.epochs.Epoch(hashSlot) <= epoch && c.rank(hashSlot) > best.rank(hashSlot) {
			best = c
		}
	}
	return best
}

// rank is the epoch that follows the copy's, or zero if there is no copy.
func (c *Copy) rank(hashSlot int) uint32 {
	if c == nil {
		return 0
	}
	return c.epochs.Epoch(hashSlot) + 1
}

// choose divides some hash slots that a group lacks among their latest copies. It leaves out those that have none.
func choose(copies []*Copy, lacking []keyspace.Range) (chosen []Salvage) {
	var best [keyspace.HashSlots]*Copy
	for _, r := range lacking {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			best[hashSlot] = latest(copies, hashSlot, r.Epoch)
		}
	}
	for _, c := range copies {
		if hashSlots := keyspace.Select(c.HashSlots, func(hashSlot int) bool { return best[hashSlot] == c }); len(hashSlots) > 0 {
			chosen = append(chosen, Salvage{c, hashSlots})
		}
	}
	return chosen
}

// hasSavedBetter reports whether a file has a later copy of a hash slot than a source would send to some epoch.
func (p *Plan) hasSavedBetter(source, hashSlot int, epoch uint32) bool {
	best := latest(p.known, hashSlot, epoch)
	if best == nil || best.Saved == "" || best.rank(hashSlot) != epoch {
		return best.rank(hashSlot) > epoch
	}
	f := p.findingOf(source)
	return f == nil || f.Log == nil || best.Last.Compare(f.last()) > 0 // or its parcel would be the best
}

// lacks returns the hash slots for which a group may take copies. With empty disks, that is all that it claims.
func (g *GroupPlan) lacks() []keyspace.Range {
	if g.hasEntries() {
		return g.Missing
	}
	return g.claims()
}

// holdersFor returns the other groups from whose processes a group would take copies, if it got every parcel that it could.
func (p *Plan) holdersFor(g *GroupPlan) (groups []int) {
	lacks := g.Losses
	for _, source := range p.Fleet {
		if len(lacks.Missing) > 0 && (source.Health.Serving() || p.partOf(source.Number) != nil) {
			lacks = lacks.Without(p.parcelFor(g, source.Number))
		}
	}
	for _, s := range choose(p.known, lacks.Missing) {
		if s.From.Saved == "" && s.From.Group != g.Group.Number {
			groups = append(groups, s.From.Group)
		}
	}
	return groups
}

// salvage fills the hash slots that no parcel will bring. The founded are the groups whose logs may have changed by then.
func (p *Plan) salvage(g *GroupPlan, founded []*GroupPlan) {
	lacking := g.Missing
	isOwn := func(c *Copy) bool { return c.Saved == "" && c.Group == g.Group.Number }
	usable := slices.DeleteFunc(slices.Clone(p.known), func(c *Copy) bool {
		if isOwn(c) && p.mayRedo(&g.Finding) {
			return false
		}
		isGone := c.Saved == "" && !isOwn(c) && slices.Contains(founded, p.partOf(c.Group))
		return isGone || !p.canSalvage(g, c)
	})
	for _, s := range choose(usable, g.lacks()) {
		if isOwn(s.From) && p.mayRedo(&g.Finding) { // the founding needs nothing brought
			g.Carried = keyspace.Select(lacking, func(hashSlot int) bool { return keyspace.Contains(s.HashSlots, hashSlot) })
		} else {
			g.Salvaged = append(g.Salvaged, s)
		}
		g.Losses = g.Without(s.HashSlots)
	}
	g.AwaitsBuild = slices.ContainsFunc(choose(p.known, g.lacks()), func(s Salvage) bool {
		return !slices.Contains(usable, s.From) && !p.canSalvage(g, s.From)
	})
	g.Forgone = p.mayHaveLater(g, lacking, usable)
}

// canSalvage reports whether all who must give a copy, take it or verify the order have a build that can.
func (p *Plan) canSalvage(g *GroupPlan, c *Copy) bool {
	groups := []*admin.Group{g.Group}
	if c.Saved == "" && c.Group < len(p.Fleet) {
		groups = append(groups, p.Fleet[c.Group])
	}
	return p.canVerify(session.SalvageLevel, groups...)
}

// mayHaveLater returns the groups whose disks may have a later copy of some hash slots than any that a group can use.
func (p *Plan) mayHaveLater(g *GroupPlan, lacking []keyspace.Range, usable []*Copy) []int {
	unread := slices.DeleteFunc(slices.Clone(p.Census.Groups), func(other *owners.Group) bool {
		return other.Number == g.Group.Number || !p.mayHideCopies(other)
	})
	found := map[int]bool{}
	for _, r := range lacking {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			has := latest(usable, hashSlot, r.Epoch).rank(hashSlot)
			if c := latest(p.known, hashSlot, r.Epoch); c.rank(hashSlot) > has && (c.Contents == nil || c.Contents.Sessions[hashSlot] > 0) {
				found[c.Group] = true
			}
			for _, other := range unread {
				// A record knows the epoch at which a hash slot left its group, and none of one that was never there.
				if has < r.Epoch && (other.Ownership == nil || other.Ownership.Map.Epoch(hashSlot) > has) {
					found[other.Number] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(found))
}

// mayHideCopies reports whether a group's disks may have old copies that the plan knows nothing of.
func (p *Plan) mayHideCopies(g *owners.Group) bool {
	f := p.findingOf(g.Number)
	isSavedBefore := func(era uint64) bool {
		return slices.ContainsFunc(p.Saved, func(c Copy) bool { return c.Group == g.Number && c.Last.Term < era })
	}
	switch {
	case f.isSound(), p.hasRead(g.Number):
		return false
	case g.Number >= len(p.Fleet) || g.Closed:
		return g.Ownership != nil && !isSavedBefore(math.MaxUint64)
	}
	seen := p.Fleet[g.Number]
	if r := justRecovered(seen); r != nil { // which may have set copies aside
		return !isSavedBefore(r.Era)
	}
	return !seen.Health.Serving() && seen.Health != admin.Unformed && !isSavedBefore(math.MaxUint64)
}

// LaterSaved returns the last entry of the latest file that has more of a group's own log than its disks do, or zero.
// Only empty disks take such a copy, since nothing shows that a file continues a log.
func (p *Plan) LaterSaved(g *GroupPlan) (last storage.EntryID) {
	for _, c := range p.Saved {
		if g.Lossy && g.last().Index > 0 && c.Group == g.Group.Number && c.Last.Compare(g.last()) > 0 && c.Last.Compare(last) > 0 {
			last = c.Last
		}
	}
	return last
}

// neededBy returns the stopped groups outside the plan that may lack sessions which a group would set aside, and which no file has.
func (p *Plan) neededBy(g *GroupPlan) (groups []int) {
	own := keyspace.Even(1).Replace(g.Deleted)
	saved := slices.DeleteFunc(slices.Clone(p.known), func(c *Copy) bool { return c.Saved == "" })
	unsaved := keyspace.Select(g.Deleted, func(hashSlot int) bool {
		return g.Log.Sessions[hashSlot] > 0 && latest(saved, hashSlot, math.MaxUint32).rank(hashSlot) <= own.Epoch(hashSlot) &&
			latest(p.known, hashSlot, math.MaxUint32).rank(hashSlot) <= own.Epoch(hashSlot)+1
	})
	for i := 0; len(unsaved) > 0 && i < len(p.Fleet); i++ {
		other := p.Fleet[i]
		if other.Health.Serving() || p.partOf(other.Number) != nil || p.findingOf(other.Number).isSound() {
			continue
		}
		claims := p.claimsOf(other.Number)
		if len(keyspace.Select(unsaved, func(hashSlot int) bool { return keyspace.Contains(claims, hashSlot) })) > 0 {
			groups = append(groups, other.Number)
		}
	}
	return groups
}

// GivesUpCopies reports whether the plan may lose sessions that some disk still has. Only the operator may accept that.
func (p *Plan) GivesUpCopies() bool {
	return slices.ContainsFunc(p.Feasible(), func(g *GroupPlan) bool { return len(g.Forgone)+len(g.NeededBy) > 0 })
}

// salvages describes what a group takes, for the plan's ID.
func (g *GroupPlan) salvages() (confirmed []any) {
	for _, s := range g.Salvaged {
		confirmed = append(confirmed, s.From.Group, cmp.Or(s.From.Saved, "its log"), s.From.Last, s.HashSlots)
	}
	return append(confirmed, g.Forgone, g.NeededBy)
}
