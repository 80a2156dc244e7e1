package owners

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// HoldingsFor returns the hash slots with which an operator's order is to found an era of a group.
//
// If the group's set of records is whole, they are the records'. Otherwise it is new, was retired, or has lost a record.
// It then gets its pledge or, with none, what all the other groups' holdings leave to it. logs has the holdings of the best logs of groups
// whose sets are not whole, where those are known. A retired group's are ignored. What is inferred after a loss needs a [Pledger].
//
// Whatever it is left of the hash slots that another group awaits is frozen, since their parcel may be on its way.
func (c *Census) HoldingsFor(group int, logs map[int]*witness.Holdings) *witness.Holdings {
	if c.IsDecided(group) {
		return c.pledged.withArrivals(c.pledged.Groups[group], logs[group])
	}
	return c.pledged.infer(group, logs)
}

func (c *Census) infer(group int, logs map[int]*witness.Holdings) *witness.Holdings {
	known := c.withLogs(logs)
	c.sendAgainToPledged(known)
	c.keepAwaitedFrozen(known)
	latest := c.yieldToRecords(c.latest(known))
	latest = latest.After(append(c.returns(latest, known), c.inheritance(group, latest, known)))
	o := &keyspace.Ownership{Group: group, Map: latest, Bar: c.Bar}
	own := keyspace.FirstOwnership(c.FirstGroups, group)
	if group < len(known) {
		own = cmp.Or(known[group], own)
	}
	for _, other := range known {
		for i := 0; other != nil && i < len(other.Frozen); i++ {
			if m := other.Frozen[i]; m.Target == group { // it would otherwise confirm the parcel without unpacking it
				m.HashSlots = own.Map.Newer(m.HashSlots)
				o.Map = o.Map.Before(&m)
			} else if other.Group != group && !c.Groups[other.Group].isCertain() { // the source may yet be recovered without the parcel
				o.Map = o.Map.Before(&m)
			}
		}
	}
	// Of these, HoldingsOf keeps what has not moved on.
	o.Frozen = slices.DeleteFunc(slices.Clone(own.Frozen), func(m keyspace.Move) bool { return c.hasVanished(m.Target) })
	for target, awaited := range c.announced {
		m := keyspace.Move{Source: group, Target: target, HashSlots: keyspace.Select(o.Map.Newer(awaited), o.Serves)}
		if target != group && len(m.HashSlots) > 0 && !c.Groups[target].Closed {
			o.Map, o.Frozen = o.Map.With(m.HashSlots...), append(o.Frozen, m)
		}
	}
	return witness.HoldingsOf(o)
}

// IsRecorded reports whether the group's own records decide its hash slots.
func (g *Group) IsRecorded() bool { return g.Set.Whole() && g.Set.Served }

func (g *Group) isCertain() bool { return g.isPledged || g.IsRecorded() }

// yieldToRecords gives each group whose set is whole what that shows, even if some log has a later epoch.
// It may have been recovered without that log, when both had lost their records, and it serves those hash slots now.
func (c *Census) yieldToRecords(m keyspace.Map) keyspace.Map {
	for _, frozen := range c.Frozen {
		if c.Groups[frozen.Source].isCertain() && frozen.Target < len(c.Groups) && c.Groups[frozen.Target].isCertain() {
			m = m.Replace(c.awaited(&frozen))
		}
	}
	for _, g := range c.Groups {
		if g.isCertain() {
			m = m.Replace(g.Ownership.Map.RangesOf(g.Number))
		}
	}
	return m
}

// withLogs returns each group's ownership, by its records and its log, or nil if it has neither.
func (c *Census) withLogs(logs map[int]*witness.Holdings) (known []*keyspace.Ownership) {
	for _, g := range c.Groups {
		o := g.Ownership
		if log := logs[g.Number]; log != nil && !g.Closed && !g.isCertain() {
			logged := log.Ownership(c.Fleet, c.FirstGroups, g.Number)
			o = logged.CaughtUpWith(cmp.Or(o, logged))
		}
		known = append(known, o)
	}
	return known
}

// latest returns the latest epoch of each hash slot that any group knows of. If none knows anything, they are spread evenly.
func (c *Census) latest(known []*keyspace.Ownership) keyspace.Map {
	m, blank := c.Map, true
	for _, o := range known {
		if o != nil {
			m, blank = m.With(o.Map.Moved()...), false
		}
	}
	if blank {
		return m.After(m.Balance(c.InService))
	}
	return m
}

// hasVanished reports whether a group is out of service, and no record of it is left.
func (c *Census) hasVanished(group int) bool { return group >= c.InService && c.Of(group) == nil }

// inheritance returns a group's share of the hash slots that a map leaves to vanished groups. They have most likely moved on
// to groups of which nothing is known. If there are none, all that have yet to be recovered share them, so the last takes the rest.
//
// The others' shares are left out. A guess that got into a record would outrank a log that has yet to be read.
func (c *Census) inheritance(group int, m keyspace.Map, known []*keyspace.Ownership) keyspace.Transfer {
	heirs := slices.DeleteFunc(slices.Clone(c.Groups[:c.InService]), func(g *Group) bool { return g.Closed || g.isCertain() })
	if unknown := slices.DeleteFunc(slices.Clone(heirs), func(g *Group) bool { return known[g.Number] != nil }); len(unknown) > 0 {
		heirs = unknown
	}
	share := keyspace.Transfer{Target: group}
	rest := slices.DeleteFunc(m.Ranges(), func(r keyspace.Range) bool { return !c.hasVanished(r.Group) })
	for i := range 1 + slices.IndexFunc(heirs, func(g *Group) bool { return g.Number == group }) {
		share.HashSlots, rest = keyspace.Split(rest, keyspace.Count(rest)/(len(heirs)-i))
	}
	return share
}

// returns give a log back the hash slots that it alone shows as delivered, to a group that has since been recovered without them.
// What a record shows is never doubted, since the target's may only have been read too early.
func (c *Census) returns(m keyspace.Map, known []*keyspace.Ownership) (transfers []keyspace.Transfer) {
	isInParcel := func(hashSlot int) bool {
		return slices.ContainsFunc(known, func(o *keyspace.Ownership) bool { return o != nil && o.Map.Agrees(m, hashSlot) && o.IsFrozen(hashSlot) })
	}
	lost := keyspace.Select(c.Map.Newer(m.Moved()), func(hashSlot int) bool {
		return c.Of(m.Owner(hashSlot)) != nil && c.Groups[m.Owner(hashSlot)].isCertain() && !isInParcel(hashSlot)
	})
	for group, o := range known {
		if o != nil {
			shown := keyspace.Select(lost, func(hashSlot int) bool { return o.Map.Epoch(hashSlot) >= m.Epoch(hashSlot) })
			transfers, lost = append(transfers, keyspace.Transfer{Target: group, HashSlots: shown}), o.Map.Newer(lost)
		}
	}
	return transfers
}

// CheckKnown returns an error if one of some groups has no record. [Census.HoldingsFor] could give its hash slots to another.
func (c *Census) CheckKnown(groups ...int) error {
	for _, group := range groups {
		if c.Of(group) == nil {
			return fmt.Errorf("no witness shows a record of group %d, so it is not known which hash slots that owns", group)
		}
	}
	return nil
}
