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
// It then gets what all the other groups' holdings leave to it. logs has the holdings of the best logs of groups
// whose sets are not whole, where those are known. A retired group's are ignored.
func (c *Census) HoldingsFor(group int, logs map[int]*witness.Holdings) *witness.Holdings {
	if group < len(c.Groups) && c.Groups[group].isCertain() {
		return c.Groups[group].Holdings
	}
	known := c.withLogs(logs)
	o := &keyspace.Ownership{Group: group, Map: c.yieldToRecords(c.latest(known)), Bar: c.Bar}
	own := keyspace.FirstOwnership(c.FirstGroups, group)
	if group < len(known) {
		own = cmp.Or(known[group], own)
	}
	for _, other := range known {
		for i := 0; other != nil && i < len(other.Frozen); i++ {
			if m := other.Frozen[i]; m.Target == group { // it would otherwise confirm the parcel without unpacking it
				m.HashSlots = own.Map.Newer(m.HashSlots)
				o.Map = o.Map.Before(&m)
			}
		}
	}
	o.Frozen = own.Frozen // of which HoldingsOf keeps what has not moved on
	return witness.HoldingsOf(o)
}

func (g *Group) isCertain() bool { return g.Set.Whole() && g.Set.Served }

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

// latest returns the latest epoch of each hash slot that any group knows of. If that leaves a hash slot to a retired
// group, it has moved on to one of those of which nothing is known, so they share such hash slots.
func (c *Census) latest(known []*keyspace.Ownership) keyspace.Map {
	m := c.Map
	var unknown []int
	for group, o := range known {
		if o != nil {
			m = m.With(o.Map.Moved()...)
		} else if group < c.InService {
			unknown = append(unknown, group)
		}
	}
	if len(unknown) == len(known) {
		return m.After(m.Balance(c.InService))
	}
	orphans := slices.DeleteFunc(m.Ranges(), func(r keyspace.Range) bool { return r.Group < c.InService || c.Of(r.Group) != nil })
	var transfers []keyspace.Transfer
	for i, heir := range unknown {
		t := keyspace.Transfer{Target: heir}
		t.HashSlots, orphans = keyspace.Split(orphans, keyspace.Count(orphans)/(len(unknown)-i))
		transfers = append(transfers, t)
	}
	return m.After(transfers)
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
