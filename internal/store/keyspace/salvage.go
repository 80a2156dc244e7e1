package keyspace

import (
	"cmp"
	"maps"
	"slices"
)

// After a rollback past several moves, the owner on record may lack some hash slots while a group still has them from
// an earlier epoch. That copy is old, but it is the only one, so a recovery goes on from it as from any old log.

// Salvage returns a merged record in which each such copy that another group has is on its way to the owner. The
// record gives that group the epoch before the latest, which it must take up with [Ledger.OldCopies] kept.
// Of several copies the latest is taken. may reports whether a move may be made between two groups.
func (e *Evidence) Salvage(l Ledger, may func(source, target int) bool) Ledger {
	first := l.Finished.firstGroups
	m := merger{Evidence: e, Ledger: l, latest: l.Finished}
	m.Unfinished = slices.Clone(l.Unfinished)
	for _, move := range l.Unfinished {
		m.moving.add(move.HashSlots...)
	}
	var missing selection
	var copies []Range
	for _, group := range slices.Sorted(maps.Keys(e.Holdings)) {
		h := e.Holdings[group]
		if losses := l.Losses(h); !losses.None() {
			missing.add(losses.Missing...)
			proven := e.withDeeds(Even(first), append([]*Deed{h.Deed}, h.Proofs...)...)
			copies = append(copies, proven.agreed(h.Map(first).RangesOf(group))...)
		}
	}
	slices.SortStableFunc(copies, func(a, b Range) int { return cmp.Compare(b.Epoch, a.Epoch) })
	for _, old := range copies {
		for _, now := range missing.of(l.Finished.Within(old)) {
			switch {
			case now.Epoch <= old.Epoch+1 && now.Group != old.Group: // Merge has judged that
			case now.Group == old.Group:
				m.moving.add(now) // the owner's own copy is the latest
			case may(old.Group, now.Group):
				m.leaveUnfinished(old.Group, []Range{now})
			}
		}
	}
	return m.Ledger
}

// OldCopies returns the hash slots that the record gives a group, and that it has from an earlier epoch.
func (l *Ledger) OldCopies(h *Holding) []Range {
	return h.Map(l.Finished.firstGroups).where(l.Finished.RangesOf(h.Group), func(own, r Range) bool {
		return own.Group == r.Group && own.Epoch < r.Epoch
	})
}

// Keeps reports whether a hash slot is among the Kept.
func (l *Ledger) Keeps(hashSlot int) bool {
	i := search(l.Kept, hashSlot)
	return i < len(l.Kept) && l.Kept[i].First <= hashSlot
}
