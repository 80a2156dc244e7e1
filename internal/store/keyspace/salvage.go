package keyspace

import (
	"cmp"
	"maps"
	"slices"
)

// After a rollback past several moves, the owner on record may lack some hash slots while a group still has them from
// an earlier epoch. That copy is old, but it is the only one, so a recovery goes on from it as from any old log.

// Reopen returns a merged record in which each move is unfinished whose target still waits for it, and whose source
// has lost it and is about to be founded. That founding then sends a parcel, if only an empty one, and its plan lists the loss.
//
// A folder that had the move as unfinished would do the same. Any other has only the target's proof of who had the epoch before.
func (e *Evidence) Reopen(l Ledger, isFounded func(group int) bool) Ledger {
	first := l.Finished.firstGroups
	m := merger{Evidence: e, Ledger: Ledger{Finished: l.Finished, Unfinished: slices.Clone(l.Unfinished)}, latest: l.Finished}
	for _, move := range l.Unfinished {
		m.moving.add(move.HashSlots...)
	}
	for _, target := range slices.Sorted(maps.Keys(e.Holdings)) {
		h := e.Holdings[target]
		if isFounded(target) {
			continue // its own plan lists the loss
		}
		var awaited selection
		awaited.add(h.Map(first).where(l.Finished.RangesOf(target), func(own, r Range) bool { return own.Epoch+1 == r.Epoch })...)
		bySource := map[int][]Range{}
		for _, before := range e.provenOf(h, awaited.of(h.Map(first).ranges), first) {
			next := []Range{{before.First, before.Last, target, before.Epoch + 1}}
			if source := e.Holdings[before.Group]; source != nil && isFounded(before.Group) {
				bySource[before.Group] = append(bySource[before.Group], source.Map(first).Newer(next)...)
			}
		}
		var staged selection // it could take no other parcel of those
		for _, move := range h.Moves {
			staged.add(move.HashSlots...)
		}
		for _, source := range slices.Sorted(maps.Keys(bySource)) {
			m.leaveUnfinished(source, staged.except(bySource[source]))
		}
	}
	return m.Ledger
}

// Salvage returns a merged record in which each such copy that another group has is on its way to the owner. The
// record gives that group the epoch before the latest, which it must take up with [Ledger.OldCopies] kept.
// Of several copies only the latest is ever taken. may reports whether a move may be made between two groups.
func (e *Evidence) Salvage(l Ledger, may func(source, target int) bool) Ledger {
	var missing selection
	var copies []Range
	for _, group := range slices.Sorted(maps.Keys(e.Holdings)) {
		h := e.Holdings[group]
		if losses := l.Losses(h); !losses.None() || len(h.Moves) > 0 {
			missing.add(losses.Missing...)
			copies = append(copies, e.provenCopies(&l, h)...)
		}
	}
	slices.SortStableFunc(copies, func(a, b Range) int { return cmp.Compare(b.Epoch, a.Epoch) })

	// If the owner was to pass hash slots on, the copy goes straight to that move's target, which must be heard too.
	m, ordered := merger{Evidence: e, Ledger: Ledger{Finished: l.Finished}, latest: l.Finished}, l.Ordered()
	for _, move := range l.Unfinished {
		if e.Holdings[move.Target] == nil {
			m.moving.add(move.HashSlots...)
		}
	}
	var taken selection
	refused := e.refused(ordered)
	for _, old := range copies {
		inAParcel := len(e.Holdings[old.Group].Map(l.Finished.firstGroups).agreed([]Range{old})) == 0
		for _, now := range m.moving.except(missing.of(ordered.Within(old))) {
			before := l.Finished.Within(now)
			for _, owned := range slices.Concat(refused.except(before), refused.of(before)) {
				part := Range{owned.First, owned.Last, now.Group, now.Epoch}
				// The move is made with the next epoch if its source has given up the one before, or its target has given this one to another.
				if inAParcel && owned.Epoch == old.Epoch+1 && now.Epoch == owned.Epoch || refused[part.First] {
					part.Epoch++
				}
				switch {
				case owned.Group == old.Group:
					m.moving.add(part) // the owner's own copy is the latest
				case part.Epoch <= old.Epoch+1: // Merge has judged that
				case !may(old.Group, now.Group) && !may(old.Group, owned.Group):
					m.moving.add(part) // another plan will go on from this copy, so no older one may take its place
				case now.Group == old.Group:
					taken.add(part)
					m.moving.add(part)
					m.Finished = m.Finished.With(part)
				default:
					taken.add(part)
					m.leaveUnfinished(old.Group, []Range{part})
				}
			}
		}
	}
	var others []Move
	for _, move := range l.Unfinished {
		move.HashSlots = taken.except(move.HashSlots)
		if len(move.HashSlots) > 0 {
			others = append(others, move)
		}
	}
	return Ledger{Finished: m.Finished, Unfinished: append(others, m.Unfinished...)}
}

// refused returns the hash slots that their owners in a map could not install, since they have other owners at those epochs.
func (e *Evidence) refused(owners Map) *selection {
	var refused selection
	for group, h := range e.Holdings {
		refused.add(h.Map(owners.firstGroups).where(owners.RangesOf(group), areRivals)...)
	}
	return &refused
}

// areRivals reports whether two ranges give one epoch to different groups.
func areRivals(a, b Range) bool { return a.Epoch == b.Epoch && a.Group != b.Group }

// provenCopies returns the hash slots whose contents a group has, at the epochs at which an operator gave them to it.
func (e *Evidence) provenCopies(l *Ledger, h *Holding) []Range {
	copies := e.proven(h, l.Finished.firstGroups)
	for _, move := range h.Moves {
		if parked := l.parked(h, &move); len(parked) > 0 && move.SignedBy(e.Operators) {
			copies = append(copies, parked...)
		}
	}
	return copies
}

// parked returns the hash slots whose latest contents in a group are a parcel that is of no more use to its target.
// They are as they were before the freeze.
func (l *Ledger) parked(h *Holding, move *Move) (ranges []Range) {
	if move.Source == h.Group && l.HasFinished(move) {
		for _, r := range h.Map(l.Finished.firstGroups).agreed(move.HashSlots) {
			ranges = append(ranges, Range{r.First, r.Last, h.Group, r.Epoch - 1})
		}
	}
	return ranges
}

// OldCopies returns the hash slots that the record gives a group, and that it has from an earlier epoch.
func (l *Ledger) OldCopies(h *Holding) []Range {
	var old selection
	owned := l.Finished.RangesOf(h.Group)
	old.add(h.Map(l.Finished.firstGroups).where(owned, func(own, r Range) bool {
		return own.Group == r.Group && own.Epoch < r.Epoch
	})...)
	for _, move := range h.Moves {
		old.add(l.parked(h, &move)...)
	}
	return old.of(owned)
}

// MapFor returns the finished moves as a group is to be told of them. kept returns the old copies that a group is to keep.
//
// A source drops a parcel once its target has passed the parcel's epochs. So where the record counts
// on a parcel, the target learns only that its source has those epochs, and then refuses it.
func (e *Evidence) MapFor(l *Ledger, target int, kept func(group int) []Range) Map {
	told := l.Finished
	for _, source := range slices.Sorted(maps.Keys(e.Holdings)) {
		for _, move := range e.Holdings[source].Moves {
			if parked := l.parked(e.Holdings[source], &move); move.Target == target && len(parked) > 0 {
				var keeps selection
				keeps.add(kept(source)...)
				for i := range parked {
					parked[i].Epoch++
				}
				told = told.replace(keeps.of(parked))
			}
		}
	}
	return told
}

// SourcesAtRisk returns the groups that must be recovered before this one, since they could otherwise drop a parcel
// that is the only copy of some hash slots. before is the record that was given to Salvage, and kept is as for MapFor.
//
// The target of such a parcel has passed the hash slots on, and so gives a receipt whenever it is asked. So its source goes
// before the group that is to have them, and before that target. But a target whose own plan counts on the parcel refuses it.
func (e *Evidence) SourcesAtRisk(before, l *Ledger, group int, kept func(group int) []Range) (sources []int) {
	var needed selection
	needed.add(before.Finished.RangesOf(group)...)
	needed.add(l.Ordered().RangesOf(group)...)
	for _, source := range slices.Sorted(maps.Keys(e.Holdings)) {
		h := e.Holdings[source]
		atRisk := func(move Move) bool {
			if move.Target == group {
				return !e.countsOn(before, group, h, &move) && e.countsOn(before, source, h, &move)
			}
			parked := needed.of(l.parked(h, &move))
			return len(parked) > 0 && slices.ContainsFunc(kept(source), (&Move{HashSlots: parked}).overlaps)
		}
		if source != group && slices.ContainsFunc(h.Moves, atRisk) {
			sources = append(sources, source)
		}
	}
	return sources
}

// countsOn reports whether a plan for one group alone would go on from a parcel that h has.
func (e *Evidence) countsOn(before *Ledger, group int, h *Holding, move *Move) bool {
	parked := Move{HashSlots: before.parked(h, move)}
	if len(parked.HashSlots) == 0 {
		return false
	}
	l := e.Salvage(*before, func(source, target int) bool { return source == group || target == group })
	return slices.ContainsFunc(l.OldCopies(h), parked.overlaps)
}

// HasKept reports whether a group has taken up the old copies that it was to keep. It may have passed them on since.
func (h *Holding) HasKept(kept []Range, firstGroups int) bool {
	return len(h.Map(firstGroups).where(kept, func(own, r Range) bool {
		return own.Epoch < r.Epoch || own.Epoch == r.Epoch && own.Group != r.Group
	})) == 0
}

// ForAlignment returns what a serving group needs of the ledger: of the unfinished moves, only its own that have kept hash slots.
func (l *Ledger) ForAlignment(group int) Ledger {
	return Ledger{Finished: l.Finished, Kept: l.Kept, Unfinished: slices.DeleteFunc(slices.Clone(l.Unfinished), func(m Move) bool {
		return m.Source != group || !slices.ContainsFunc(l.Kept, m.overlaps)
	})}
}

// Unpacks reports whether the ledger keeps some hash slots of a move that it has as finished. Its source then gives up the parcel.
func (l *Ledger) Unpacks(m *Move) bool {
	return l.HasFinished(m) && slices.ContainsFunc(l.Kept, m.overlaps)
}

// Keeps reports whether a hash slot is among the Kept.
func (l *Ledger) Keeps(hashSlot int) bool {
	i := search(l.Kept, hashSlot)
	return i < len(l.Kept) && l.Kept[i].First <= hashSlot
}
