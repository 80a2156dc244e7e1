package rescue

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/orders"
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
	Descent   keyspace.Descent
	// Level is the feature level of the log, or zero if that is not known.
	Level int
	// Path is where the file is, for people.
	Path string
	// Contents counts their sessions and bytes, unless it is nil.
	Contents *keyspace.Holding
	// Saved names the file that has it. If that is empty, the winner of Survey has it or, if that is nil too, the group's leader.
	Saved  string
	Survey *orders.Plan
	// Unproved means that nothing shows its last era to have been the fleet's, and not a trial's. A plan sets it.
	Unproved bool

	// isVouchedFor means that it is the parcels of a group that has lost nothing, whose log the plan has not read.
	isVouchedFor bool
	frozen       []keyspace.Range // those of HashSlots that are known to take no more writes

	epochs    keyspace.Map
	wins      map[int]bool // the hash slots that should have this copy, or an equal one
	overruled map[int]bool // those for which the operator has named another
	outdone   bool         // for some hash slot, another goes beyond it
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
	return slices.IndexFunc(g.Survey.Slots.All(), func(s orders.PlanSlot) bool { return s.Present }) // none has a log
}

// listCopies returns all that are known. Of two that are equal, a plan takes the earlier in the list.
func (p *Plan) listCopies() (all []*Copy) {
	c := p.Census
	add := func(found Copy) {
		first := keyspace.Even(c.FirstGroups) // see [session.Store.Claims]
		found.epochs, found.wins = keyspace.Even(1).Replace(found.HashSlots), map[int]bool{}
		found.overruled = map[int]bool{}
		if found.Saved == "" && found.Group < len(p.Fleet) {
			found.Level = p.Fleet[found.Group].Roster.Level
		}
		found.HashSlots = keyspace.Select(found.HashSlots, func(hashSlot int) bool {
			return found.epochs.Epoch(hashSlot) > 0 || first.Owner(hashSlot) == found.Group
		})
		all = append(all, &found)
	}
	for _, saved := range p.Saved {
		add(saved)
	}
	for _, f := range slices.Concat(p.Found, p.Others) {
		if f.hasEntries() && !f.IsHalfRestored() {
			o := f.Log.Ownership(c.FirstGroups)
			descent := keyspace.Descent{Log: f.Survey.Lineage, Arrivals: f.Arrivals}
			add(Copy{
				Group: f.Group.Number, HashSlots: o.Claims(), Last: f.last(), Descent: descent, Contents: f.Log, Survey: f.Survey,
				frozen: keyspace.Select(o.Claims(), o.IsFrozen),
			})
		}
	}
	slices.SortStableFunc(all, func(a, b *Copy) int { return b.Last.Compare(a.Last) })
	for _, g := range slices.Backward(p.Fleet) { // a group that has lost nothing has the parcels that its records show
		f := p.findingOf(g.Number)
		if o := c.Of(g.Number); o != nil && len(o.Frozen) > 0 && (g.Health.Serving() || f.isSound()) {
			frozen := keyspace.Select(o.Claims(), o.IsFrozen)
			parcels := Copy{Group: g.Number, HashSlots: frozen, frozen: frozen, isVouchedFor: true}
			parcels.Descent.Log = servingLog(g)
			if !g.Health.Serving() {
				parcels.Survey, parcels.Descent.Log = f.Survey, f.Survey.Lineage
			}
			add(parcels)
			all = slices.Insert(all[:len(all)-1], 0, all[len(all)-1])
		}
	}
	return all
}

// servingLog returns the eras of a group that serves, of which the last has no end, or else nil.
func servingLog(g *admin.Group) keyspace.Lineage {
	leader := g.Leader()
	if leader == nil || !g.Health.Serving() {
		return nil
	}
	return history.Lineage(leader.Status.Roster, g.Number, storage.EntryID{Term: math.MaxUint64, Index: math.MaxUint64})
}

// justRecovered returns the era by whose founding a group has lost writes in this outage, or zero. Its aliases show that, since they wait for every group to serve.
func justRecovered(g *admin.Group) uint64 {
	for _, r := range g.Unrepaired() {
		if r.Group == g.Number {
			return r.Era
		}
	}
	return 0
}

// has reports whether a copy can fill a hash slot at some epoch. A log with a later epoch belongs to the hash slot's next owner.
// A file can fill it at any, since the moves that the file shows may have been lost with the records.
func (c *Copy) has(hashSlot int, epoch uint32) bool {
	return keyspace.Contains(c.HashSlots, hashSlot) && (c.Saved != "" || c.epochs.Epoch(hashSlot) <= epoch)
}

// latest returns the best copy that can fill a hash slot at some epoch, or nil. If no winner is among them, it goes by their epochs.
func latest(copies []*Copy, hashSlot int, epoch uint32) (best *Copy) {
	for _, c := range copies {
		if !c.has(hashSlot, epoch) {
			continue
		}
		if best == nil || c.wins[hashSlot] && !best.wins[hashSlot] || c.wins[hashSlot] == best.wins[hashSlot] && c.rank(hashSlot) > best.rank(hashSlot) {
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

// hasBetter reports whether a group should take a copy of a hash slot in place of what a source would send to some epoch.
func (p *Plan) hasBetter(source, hashSlot int, epoch uint32) bool {
	best := latest(p.known, hashSlot, epoch)
	if best == nil || best.rank(hashSlot) > epoch {
		return best != nil
	}
	own := latest(p.inServiceAt(source), hashSlot, epoch)
	if best.Saved == "" && best.rank(hashSlot) > own.rank(hashSlot) { // the source gets that first
		return false
	}
	return own == nil || own.overruled[hashSlot] || !own.contains(best, hashSlot)
}

// inServiceAt returns the copies that a group's processes have.
func (p *Plan) inServiceAt(group int) []*Copy {
	return slices.DeleteFunc(slices.Clone(p.known), func(c *Copy) bool { return c.Saved != "" || c.Group != group })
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
		return isGone || !g.canTake(c)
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
		return !slices.Contains(usable, s.From) && !g.canTake(s.From)
	})
	g.Forgone = p.mayHaveLater(g, lacking, usable)
}

// canTake reports whether all of a group's processes have the feature level of a copy.
func (g *GroupPlan) canTake(c *Copy) bool {
	return admin.CheckUpgraded([]*admin.Group{g.Group}, c.Level) == nil
}

// salvagedLevel returns the highest feature level of the copies that a group takes.
func (g *GroupPlan) salvagedLevel() (level int) {
	for _, s := range g.Salvaged {
		level = max(level, s.From.Level)
	}
	return level
}

// RaisesLevelTo returns the feature level that the plan's copies need, if the fleet has yet to use it, or else zero.
func (p *Plan) RaisesLevelTo() (level int) {
	for _, g := range p.Feasible() {
		if needed := g.salvagedLevel(); needed > p.foundingLevel(p.operator, g.Group) {
			level = max(level, needed)
		}
	}
	return level
}

// mayHaveLater returns the groups whose unread disks may have a later copy of some hash slots than any that a group can use.
func (p *Plan) mayHaveLater(g *GroupPlan, lacking []keyspace.Range, usable []*Copy) []int {
	unread := slices.DeleteFunc(slices.Clone(p.Census.Groups), func(other *owners.Group) bool {
		return other.Number == g.Group.Number || !p.mayHideCopies(other)
	})
	found := map[int]bool{}
	for _, r := range lacking {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			has := latest(usable, hashSlot, r.Epoch).rank(hashSlot)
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
		return slices.ContainsFunc(p.known, func(c *Copy) bool {
			return c.Saved != "" && c.Group == g.Number && c.Last.Term < era && (!c.Unproved || p.isNamed(c))
		})
	}
	switch {
	case f.isSound(), p.hasRead(g.Number):
		return false
	case g.Number >= len(p.Fleet) || g.Closed:
		return g.Ownership != nil && !isSavedBefore(math.MaxUint64)
	}
	seen := p.Fleet[g.Number]
	if era := justRecovered(seen); era != 0 { // which may have set copies aside
		return !isSavedBefore(era)
	}
	return !seen.Health.Serving() && seen.Health != admin.Unformed && !isSavedBefore(math.MaxUint64)
}

// neededBy returns the stopped groups outside the plan that may lack sessions which a group would set aside, and which no file has.
func (p *Plan) neededBy(g *GroupPlan) (groups []int) {
	logs := p.inServiceAt(g.Group.Number)
	unsaved := keyspace.Select(g.Deleted, func(hashSlot int) bool {
		own := latest(logs, hashSlot, math.MaxUint32)
		return g.Log.Sessions[hashSlot] > 0 && !slices.ContainsFunc(p.known, func(c *Copy) bool {
			return own != nil && c != own && c.has(hashSlot, math.MaxUint32) && c.standsFor(own, hashSlot)
		})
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
	return slices.ContainsFunc(p.Feasible(), func(g *GroupPlan) bool { return len(g.GivenUp)+len(g.Forgone)+len(g.NeededBy) > 0 })
}

// salvages describes what a group takes, for the plan's ID.
func (g *GroupPlan) salvages() (confirmed []any) {
	for _, s := range g.Salvaged {
		confirmed = append(confirmed, s.From.Group, cmp.Or(s.From.Saved, "its log"), s.From.Last, s.HashSlots)
	}
	for _, u := range g.GivenUp {
		confirmed = append(confirmed, u.From.Name(), u.HashSlots)
	}
	return append(confirmed, g.Forgone, g.NeededBy, len(g.Forks))
}
