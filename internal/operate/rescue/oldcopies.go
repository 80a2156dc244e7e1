package rescue

import (
	"slices"

	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/store/keyspace"
)

// A log may have a hash slot from before several of its moves. If no later copy can be had, a founding carries that one forward to
// the records' epoch: to serve it, if the hash slot has come back to that group, and otherwise to send it straight to its owner.

// copies is what a plan knows of the groups that could send each hash slot again.
type copies struct {
	// best has the group whose log has the latest copy, at the epoch that follows that copy's. Epoch 0 means none.
	best keyspace.Map
	// unread has the latest epoch known to any group that neither serves nor has shown its log.
	unread keyspace.Map
	// sent has the latest epoch for which some record shows a parcel.
	sent keyspace.Map
	// isUnsure means that some group in service could have anything, since it has lost a record.
	isUnsure bool
}

func (p *Plan) findCopies() copies {
	c, none := p.Census, keyspace.Even(1)
	found := copies{best: none, unread: none, sent: none}
	for _, f := range slices.Concat(p.Found, p.Others) {
		if f.Log != nil {
			claims := f.Log.Ownership(c.FirstGroups).Claims()
			for i := range claims {
				claims[i].Epoch++
			}
			found.best = found.best.With(claims...)
		}
	}
	for _, g := range p.Fleet {
		if o := c.Of(g.Number); o != nil && !g.Health.Serving() && !p.hasRead(g.Number) && !p.findingOf(g.Number).isSound() && !c.Groups[g.Number].Closed {
			found.unread = found.unread.With(o.Map.Moved()...)
		}
	}
	for _, m := range c.Frozen {
		found.sent = found.sent.With(m.HashSlots...)
	}
	found.isUnsure = slices.ContainsFunc(c.Groups[:c.InService], func(g *owners.Group) bool { return !g.IsRecorded() && !g.Closed })
	return found
}

// isLatest reports whether no group can have a later copy of a hash slot than this one's log.
func (c copies) isLatest(group, hashSlot int) bool {
	return !c.isUnsure && c.best.Owner(hashSlot) == group && c.unread.Epoch(hashSlot) < c.best.Epoch(hashSlot)
}

// Concerned returns the groups whose logs a plan needs, to find the latest copy of each hash slot on which a group's log and records differ.
func (e Evidence) Concerned(f *Finding) []int {
	if f.Log == nil {
		return nil
	}
	c := e.Census
	had := f.Log.Ownership(c.FirstGroups).Claims()
	own := keyspace.Even(1).Replace(had)
	moved := keyspace.Select(had, func(hashSlot int) bool { return own.Epoch(hashSlot) < c.Map.Epoch(hashSlot) })
	return append(e.stoppedHolders(f, f.Log.Map(c.FirstGroups).Newer(e.claimsOf(f.Group.Number))), e.stoppedHolders(f, moved)...)
}

// claimsOf returns the hash slots that a group's records give it or, if it has none, that the others' do.
func (e Evidence) claimsOf(group int) []keyspace.Range {
	if o := e.Census.Of(group); o != nil {
		return o.Claims()
	}
	return e.Census.Map.RangesOf(group)
}

// stoppedHolders returns the other groups that do not serve, and whose records know of a move of any of some hash slots.
func (e Evidence) stoppedHolders(f *Finding, hashSlots []keyspace.Range) (groups []int) {
	c := e.Census
	for _, other := range e.Fleet {
		if o := c.Of(other.Number); o != nil && o.Group != f.Group.Number && !other.Health.Serving() && !c.Groups[o.Group].Closed &&
			len(keyspace.Select(hashSlots, func(hashSlot int) bool { return o.Map.Epoch(hashSlot) > 0 })) > 0 {
			groups = append(groups, o.Group)
		}
	}
	return groups
}
