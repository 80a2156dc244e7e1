package owners

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// A pledge may be from disks that lacked a move, which better ones then show. It cannot be taken back, since its order may yet arrive.
// So the move's source sends the hash slots again, empty if need be. A target whose log has them only confirms that parcel,
// and one that has been founded without them installs it. Either way they have one owner. spec/pledge.pml models this.

// HoldingsOnLog is [Census.HoldingsFor], with the later moves that a pledged group's log shows of the pledge's hash slots.
// The group claims the same ones. The result must not be pledged, or a target could serve beside the earlier order's era.
func (c *Census) HoldingsOnLog(group int, logs map[int]*witness.Holdings) *witness.Holdings {
	h := c.HoldingsFor(group, logs)
	if logs[group] == nil || !c.pledged.Groups[group].isPledged {
		return h
	}
	o, log := h.Ownership(c.Fleet, c.FirstGroups, group), logs[group].Ownership(c.Fleet, c.FirstGroups, group).Map
	later := slices.DeleteFunc(keyspace.Select(c.pledged.Map.Newer(log.Moved()), o.Serves), func(r keyspace.Range) bool {
		return r.Group >= c.InService || c.Groups[r.Group].Closed || c.Groups[r.Group].IsRecorded()
	})
	o.Map = o.Map.With(later...)
	return witness.HoldingsOf(sendingAgain(o, later))
}

// sendAgainToPledged has a group send again what only its log shows as delivered to one that has a pledge.
func (c *Census) sendAgainToPledged(known []*keyspace.Ownership) {
	sent := c.Map
	for _, o := range known {
		for i := 0; o != nil && i < len(o.Frozen); i++ {
			sent = sent.With(o.Frozen[i].HashSlots...)
		}
	}
	for group, o := range known {
		if o != nil {
			delivered := slices.DeleteFunc(sent.Newer(o.Map.Moved()), func(r keyspace.Range) bool { return r.Group >= len(c.Groups) || !c.Groups[r.Group].isPledged })
			known[group], sent = sendingAgain(o, delivered), sent.With(delivered...)
		}
	}
}

// keepAwaitedFrozen has a group keep each parcel that its surviving record shows, and that a decided target lacks, though its log has dropped that.
// The target may have been recovered on that record, and so await the parcel. One that has the hash slots only confirms it.
func (c *Census) keepAwaitedFrozen(known []*keyspace.Ownership) {
	for _, m := range c.Frozen {
		o := known[m.Source]
		if m.Target < len(c.Groups) && c.Groups[m.Target].isCertain() {
			dropped := keyspace.Select(o.Map.Agreed(c.awaited(&m)), func(hashSlot int) bool { return !o.IsFrozen(hashSlot) })
			known[m.Source] = sendingAgain(o, dropped)
		}
	}
}

// sendingAgain returns an ownership with parcels for those of some ranges of its map that are other groups'.
func sendingAgain(o *keyspace.Ownership, ranges []keyspace.Range) *keyspace.Ownership {
	next := *o
	for _, r := range ranges {
		if r.Group != o.Group {
			next.Frozen = append(slices.Clip(next.Frozen), keyspace.Move{Source: o.Group, Target: r.Group, HashSlots: []keyspace.Range{r}})
		}
	}
	return &next
}
