// Package owners works out who owns each hash slot from the witnesses' records, which are the only authority on that.
// It does no I/O, so the simulator runs it unchanged.
package owners

import (
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A Table is one witness's records, by data group. It is nil if the witness is silent.
type Table = map[int]*witness.Reply

// A Census is what all the witnesses' records say. They are not read at one instant, so while hash slots
// move, one may seem to have two owners or none. A step that any record shows is never taken back, though.
type Census struct {
	Fleet                  string
	FirstGroups, InService int
	// Heard and Silent are the witnesses that did and did not answer.
	Heard, Silent []int
	// Unread, if set, is why some of the Silent could not be read, though they answered.
	Unread error
	// Groups has those in service, and all others up to the last that has a record.
	Groups []*Group

	// Map has the latest epoch of each hash slot that any record shows. It gives a frozen one to its target.
	Map keyspace.Map
	// Frozen are the moves whose parcels have yet to be dropped. They are unsigned.
	Frozen []keyspace.Move
	// Bar is the greatest that any group has.
	Bar keyspace.Bar
	// Disputed are the hash slots for which several groups answer, or one that is behind Map. No group answers for the Unclaimed.
	Disputed, Unclaimed []keyspace.Range

	// announced has, for each group, what [Group.awaited] was before any pledge.
	announced [][]keyspace.Range
	// pledged is what hash slots are inferred from. See afterPledges.
	pledged *Census
}

// A Group is one data group's part of a census.
type Group struct {
	Number   int
	Readings evidence.Readings
	Set      *evidence.RecordSet
	// Closed means that it has been retired: it has a closed record, and no set.
	Closed bool
	// Holdings and Ownership are those of the record with the latest base, or nil if it has none.
	Holdings  *witness.Holdings
	Ownership *keyspace.Ownership

	// awaited are the hash slots whose move to it has been announced. A parcel of theirs may be in the network.
	awaited   []keyspace.Range
	isPledged bool
}

// Take makes a census from each witness's table, for a fleet that began with so many groups and now has so many.
func Take(fleet string, firstGroups, inService int, tables []Table) *Census {
	c := &Census{Fleet: fleet, FirstGroups: firstGroups, InService: inService}
	count := inService
	for w, table := range tables {
		if table == nil {
			c.Silent = append(c.Silent, w)
		} else {
			c.Heard = append(c.Heard, w)
		}
		for group := range table {
			count = max(count, min(group+1, keyspace.HashSlots))
		}
	}
	for number := range count {
		g := newGroup(number, tables)
		c.Groups = append(c.Groups, g)
		if g.Holdings != nil {
			g.Ownership = g.Holdings.Ownership(fleet, firstGroups, number)
			g.findAwaited()
		}
		c.announced = append(c.announced, g.awaited)
	}
	c.sumUp()
	c.countClaims()
	c.pledged = c.afterPledges()
	return c
}

func (g *Group) findAwaited() {
	announced := g.Ownership.Map
	for _, r := range g.Set.Records {
		announced = announced.With(r.Holdings.Awaited(g.Number)...)
	}
	g.awaited = g.Ownership.Map.Newer(announced.Moved())
}

// moved returns the hash slots that the group knows to have moved. An announcement may be from a past that a recover has given up.
func (g *Group) moved() []keyspace.Range {
	if len(g.awaited) == 0 {
		return g.Ownership.Map.Moved()
	}
	return keyspace.Select(g.Ownership.Map.Moved(), func(hashSlot int) bool { return !keyspace.Contains(g.awaited, hashSlot) })
}

// sumUp sets Map, Bar and Frozen.
func (c *Census) sumUp() {
	c.Map = keyspace.Even(c.FirstGroups).WithGroups(c.InService)
	for _, g := range c.Groups {
		if g.Holdings != nil {
			c.Map, c.Bar = c.Map.With(g.moved()...), c.Bar.Max(g.Holdings.Bar)
		}
	}
	for _, g := range c.Groups {
		if c.hasMissedAShrink(g) {
			g.Closed, g.Set = true, &evidence.RecordSet{Silent: g.Set.Silent, Term: g.Set.Term, RetiredAt: g.Set.RetiredAt}
		} else if g.Ownership != nil {
			c.Frozen = append(c.Frozen, g.Ownership.Frozen...)
		}
	}
}

// hasMissedAShrink reports whether all that is seen of an emptied and retired group is a record that it had dropped.
// A shrink cannot close one at a silent witness, and the record that it did close can be lost later.
func (c *Census) hasMissedAShrink(g *Group) bool {
	return g.Number >= c.InService && c.isEmptyAndLacksARecord(g)
}

// HasNothingToLose reports whether a group lacks a record, and whole records of other groups show that they have every hash slot.
// It can gain none without a new list of records, since it must settle a move's announcement first.
func (c *Census) HasNothingToLose(group int) bool {
	g := c.Groups[group]
	return c.Check() == nil && c.isEmptyAndLacksARecord(g) && len(c.pledged.Map.RangesOf(group)) == 0 &&
		!slices.ContainsFunc(g.Set.Lost, func(r witness.Ref) bool { return slices.Contains(c.Silent, r.Witness) }) &&
		!slices.ContainsFunc(c.Groups, func(other *Group) bool { return !other.IsRecorded() && len(c.Map.RangesOf(other.Number)) > 0 })
}

func (c *Census) isEmptyAndLacksARecord(g *Group) bool {
	return len(g.Set.Lost) > 0 && len(c.Map.RangesOf(g.Number)) == 0 &&
		!slices.ContainsFunc(g.Ownership.Frozen, func(m keyspace.Move) bool { return !c.HasArrived(&m) })
}

func newGroup(number int, tables []Table) *Group {
	g := &Group{Number: number, Readings: evidence.Readings{}}
	for w, table := range tables {
		g.Readings[w] = table[number]
		if table != nil && table[number] == nil {
			g.Readings[w] = &witness.Reply{Op: witness.Read, Status: witness.OK, Quiet: witness.Never}
		}
	}
	g.Set = g.Readings.Set()
	g.Holdings = g.Set.Holdings()
	closed := slices.DeleteFunc(g.Records(), func(r evidence.Record) bool { return !r.Closed() })
	if g.Holdings == nil && len(closed) > 0 {
		g.Closed, g.Holdings = true, &slices.MaxFunc(closed, func(a, b evidence.Record) int { return a.Base.Compare(b.Base) }).Holdings
	}
	return g
}

// Records returns all of the group's, with those that are closed or in no set.
func (g *Group) Records() (all []evidence.Record) {
	for _, w := range slices.Sorted(maps.Keys(g.Readings)) {
		for i := 0; g.Readings[w] != nil && i < len(g.Readings[w].Records); i++ {
			all = append(all, evidence.Record{Witness: w, Record: &g.Readings[w].Records[i]})
		}
	}
	return all
}

// Exists reports whether an era of the group has had a receipt from its present records.
func (g *Group) Exists() bool {
	return slices.ContainsFunc(g.Set.Records, func(r evidence.Record) bool { return r.Noted })
}

// HasSettled reports whether every listed record that is still open has a bar, or a greater.
func (g *Group) HasSettled(bar keyspace.Bar) bool {
	unseen := func(ref witness.Ref) bool {
		return !slices.ContainsFunc(g.Records(), func(r evidence.Record) bool { return r.Ref() == ref && r.Closed() })
	}
	lacks := func(r evidence.Record) bool { return r.Holdings.Bar.Compare(bar) < 0 }
	return g.Exists() && !slices.ContainsFunc(g.Set.Lost, unseen) && !slices.ContainsFunc(g.Set.Records, lacks)
}

// Finished is Map, except that it leaves a frozen hash slot with its source.
func (c *Census) Finished() keyspace.Map {
	m := c.Map
	for _, frozen := range c.Frozen {
		m = m.Before(&frozen)
	}
	return m
}

// Goal returns the number of groups to which a resize has begun and not ended, or zero.
func (c *Census) Goal() int {
	if c.Bar.Ended && (c.Bar.From >= c.InService || !c.Groups[c.Bar.From].Closed) {
		return 0
	}
	return c.Bar.From
}

// LastInUse returns the highest number of a group that exists, or for which a parcel is frozen.
func (c *Census) LastInUse() (last int) {
	for _, g := range c.Groups {
		if g.Exists() {
			last = g.Number
		}
	}
	for _, m := range c.Frozen {
		last = max(last, m.Target)
	}
	return last
}

// Shows reports whether the records have a move as frozen, as far as its target still lacks it.
func (c *Census) Shows(m *keyspace.Move) bool {
	return slices.ContainsFunc(c.Frozen, func(frozen keyspace.Move) bool {
		awaited := c.awaited(m)
		shown, claimed := keyspace.Even(1).With(frozen.HashSlots...), keyspace.Even(1).With(awaited...)
		return frozen.Source == m.Source && len(keyspace.Select(awaited, func(hashSlot int) bool { return !shown.Agrees(claimed, hashSlot) })) == 0
	})
}

// Formations returns those that the witnesses show of any group. One of an earlier release shows none.
func (c *Census) Formations() (all []witness.Formation) {
	for _, g := range c.Groups {
		for _, w := range c.Heard {
			if formation := witness.Formation(g.Readings[w].Pass); formation != (witness.Formation{}) && !slices.Contains(all, formation) {
				all = append(all, formation)
			}
		}
	}
	return all
}

// Of returns a group's ownership, or nil if it has no record.
func (c *Census) Of(group int) *keyspace.Ownership {
	if group >= len(c.Groups) {
		return nil
	}
	return c.Groups[group].Ownership
}

// HasArrived reports whether a record of a move's target shows all of it installed.
func (c *Census) HasArrived(m *keyspace.Move) bool { return len(c.awaited(m)) == 0 }

// awaited returns the hash slots of a move that no record of its target shows as installed.
func (c *Census) awaited(m *keyspace.Move) []keyspace.Range {
	if target := c.Of(m.Target); target != nil {
		return target.Map.Newer(m.HashSlots)
	}
	return m.HashSlots
}

// countClaims finds the hash slots for which not exactly one group answers, by serving it or by having a parcel that is awaited.
func (c *Census) countClaims() {
	var claims [keyspace.HashSlots]int
	add := func(ranges []keyspace.Range) {
		for _, r := range ranges {
			for _, latest := range c.Map.Within(r) {
				for hashSlot := latest.First; hashSlot <= latest.Last; hashSlot++ {
					claims[hashSlot]++
					if latest.Group != r.Group || latest.Epoch != r.Epoch {
						claims[hashSlot]++ // for the owner of that epoch
					}
				}
			}
		}
	}
	for _, g := range c.Groups {
		if g.Ownership == nil || g.Closed {
			continue
		}
		owned := g.Ownership.Map.RangesOf(g.Number)
		if len(g.Set.Lost) > 0 { // the survivor may have been dropped, and so be behind its group
			owned = keyspace.Select(owned, func(hashSlot int) bool { return c.Map.Epoch(hashSlot) <= g.Ownership.Map.Epoch(hashSlot) })
		}
		add(owned)
	}
	for i, m := range c.Frozen {
		// Two recovers may each have frozen a hash slot for the same owner and epoch. That owner installs only one of the parcels.
		awaited := c.awaited(&m)
		for _, earlier := range c.Frozen[:i] {
			if earlier.Target == m.Target && earlier.Overlaps(&m) {
				own, other := keyspace.Even(1).With(m.HashSlots...), keyspace.Even(1).With(earlier.HashSlots...)
				awaited = keyspace.Select(awaited, func(hashSlot int) bool { return !own.Agrees(other, hashSlot) })
			}
		}
		add(awaited)
	}
	c.Disputed = keyspace.Select(c.Map.Ranges(), func(hashSlot int) bool { return claims[hashSlot] > 1 })
	c.Unclaimed = keyspace.Select(c.Map.Ranges(), func(hashSlot int) bool { return claims[hashSlot] == 0 })
}

// Check returns an error unless each hash slot has exactly one owner. Take another census before believing that.
func (c *Census) Check() error {
	switch {
	case c.Unread != nil:
		return c.Unread
	case len(c.Disputed) > 0:
		r := c.Disputed[0]
		return fmt.Errorf("the witnesses' records disagree on who owns %d hash slots, such as %d-%d, which last moved to group %d",
			keyspace.Count(c.Disputed), r.First, r.Last, r.Group)
	case len(c.Unclaimed) > 0 && len(c.Silent) > 0:
		return fmt.Errorf("no record shows what group %d owns, and witnesses %v do not answer", c.Unclaimed[0].Group, c.Silent)
	case len(c.Unclaimed) > 0:
		r := c.Unclaimed[0]
		return fmt.Errorf("hash slots %d-%d belong to group %d, and no record of that group shows them", r.First, r.Last, r.Group)
	}
	return nil
}
