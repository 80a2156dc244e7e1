package keyspace

import "slices"

// An Ownership is what one group's replicated state says about hash slots. It never
// changes once made, so a new pointer means news, and any goroutine may read it.
type Ownership struct {
	Group int
	// Map is the truth about which hash slots Group serves. Of the others it
	// knows only where they went from here, or where they once were.
	Map Map
	// Frozen are the moves from here that have yet to be dropped. Map already gives their hash slots to the target.
	Frozen []Move
	// Deed is the latest that the group has been given, or nil.
	Deed *Deed
	Bar  Bar
}

// FirstOwnership returns that of a group which no move has touched, in a fleet that began with so many.
func FirstOwnership(firstGroups, group int) *Ownership {
	return &Ownership{Group: group, Map: Even(firstGroups)}
}

// Losses foretells what a store would lose by adopting this ownership, if its log has another.
func (o *Ownership) Losses(log *Ownership) Losses {
	return Losses{Deleted: log.claimsBeyond(o), Missing: o.claimsBeyond(log)}
}

// claimsBeyond returns the claims that another ownership lacks, or has at another epoch.
func (o *Ownership) claimsBeyond(other *Ownership) []Range {
	theirs := Even(1).Replace([]Range{{Last: HashSlots - 1, Group: o.Group + 1}}).Replace(other.Claims())
	return theirs.where(o.Claims(), func(their, own Range) bool { return their.Group != own.Group || their.Epoch != own.Epoch })
}

// CaughtUpWith returns the ownership in which each hash slot is as another has it, unless this one has the same step or a later.
// It returns o itself if that changes nothing.
func (o *Ownership) CaughtUpWith(other *Ownership) *Ownership {
	news := o.Map.overruled(other.Map.ranges)
	if len(news) == 0 && o.Bar.Compare(other.Bar) >= 0 {
		return o
	}
	next := &Ownership{Group: o.Group, Map: o.Map.Replace(news), Deed: other.Deed, Bar: o.Bar.Max(other.Bar)}
	unseen := slices.DeleteFunc(slices.Clone(other.Frozen), func(m Move) bool { return len(o.Map.overruled(m.HashSlots)) == 0 })
	for _, m := range append(unseen, o.Frozen...) {
		// If this cuts the move, an operator must sign it again.
		m.HashSlots = Select(next.Map.Agreed(m.HashSlots), func(hashSlot int) bool { return !next.IsFrozen(hashSlot) })
		if len(m.HashSlots) > 0 {
			next.Frozen = append(next.Frozen, m)
		}
	}
	return next
}

// Serves reports whether the group answers for a hash slot.
func (o *Ownership) Serves(hashSlot int) bool { return o.Map.Owner(hashSlot) == o.Group }

// IsFrozen reports whether a hash slot has left the group, and may not have arrived.
func (o *Ownership) IsFrozen(hashSlot int) bool {
	return !o.Serves(hashSlot) && slices.ContainsFunc(o.Frozen, func(m Move) bool { return m.Has(hashSlot) })
}

// Claims returns the hash slots for which clients should come to this group, in rising
// order: those that it serves, and the frozen ones at the epochs at which it served them.
func (o *Ownership) Claims() (claims []Range) {
	ranges := o.Map.RangesOf(o.Group)
	for _, m := range o.Frozen {
		for _, frozen := range m.HashSlots {
			for _, r := range o.Map.Within(frozen) {
				if r.Epoch == frozen.Epoch {
					ranges = append(ranges, Range{r.First, r.Last, o.Group, r.Epoch - 1})
				}
			}
		}
	}
	slices.SortFunc(ranges, func(a, b Range) int { return a.First - b.First })
	for _, r := range ranges {
		claims = appendRange(claims, r)
	}
	return claims
}

// HasDropped reports whether a move from this group has been frozen, and none of it is still in a parcel.
//
// It goes by hash slots and epochs. Records do not say where one move ends, so a
// founding may have joined the moves of several parcels.
func (o *Ownership) HasDropped(m *Move) bool {
	return !o.Map.IsBehind(m.HashSlots...) && !slices.ContainsFunc(o.Frozen, m.sharesAnEpochWith)
}

// sharesAnEpochWith reports whether two moves take some hash slot to the same epoch.
func (m *Move) sharesAnEpochWith(other Move) bool {
	return slices.ContainsFunc(other.HashSlots, func(r Range) bool {
		return slices.ContainsFunc(m.HashSlots, func(own Range) bool {
			return own.Epoch == r.Epoch && own.First <= r.Last && r.First <= own.Last
		})
	})
}

// Losses are what it costs to give a log the hash slots that its group's records show.
type Losses struct {
	// Deleted are hash slots whose contents the group would set aside, since they date from before a move.
	Deleted []Range
	// Missing are those that the records show and the log lacks. They would start empty.
	Missing []Range
}

// None reports whether the log has just those hash slots already.
func (l Losses) None() bool { return len(l.Deleted)+len(l.Missing) == 0 }

// Without returns the losses if the contents of some hash slots are kept, whatever their epochs.
func (l Losses) Without(kept []Range) Losses {
	isLost := func(hashSlot int) bool { return !Contains(kept, hashSlot) }
	return Losses{Deleted: Select(l.Deleted, isLost), Missing: Select(l.Missing, isLost)}
}
