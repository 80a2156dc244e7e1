package session

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// Builds of feature levels 3 and 4 logged an Align to bring a serving group into line with the operator's list of moves.
// Nothing makes one now, but their logs must go on applying alike.

// A ledger is the Value of an Align.
type ledger struct {
	Finished   keyspace.Map    `json:"finished"`
	Unfinished []keyspace.Move `json:"unfinished"`
	Deed       *keyspace.Deed  `json:"deed"`
	// Kept are hash slots whose contents the group keeps, though their epochs advance.
	Kept []keyspace.Range `json:"kept"`
}

func (l *ledger) keeps(hashSlot int) bool { return keyspace.Contains(l.Kept, hashSlot) }

// unpacks reports whether a parcel is of no more use to its target, and has something to keep.
func (l *ledger) unpacks(p *parcel) bool {
	hashSlots := p.move.HashSlots
	return keyspace.Count(l.Finished.Newer(hashSlots)) < keyspace.Count(hashSlots) && len(keyspace.Select(hashSlots, l.keeps)) > 0
}

func (op *Op) checkAlign() error {
	var l ledger
	err := json.Unmarshal(op.Value, &l)
	for _, m := range l.Unfinished {
		err = cmp.Or(err, m.Check(), checkDeeds(m.Deed))
	}
	return cmp.Or(err, keyspace.CheckRanges(l.Kept), checkDeeds(l.Deed), need(isGroup(op.Limit) && l.Finished.FirstGroups() > 0, errArguments))
}

func (s *Store) align(op *Op) keyspace.Stage {
	var l ledger
	if err := json.Unmarshal(op.Value, &l); err != nil {
		panic(fmt.Sprintf("session: an op of kind %d has no ledger: %v", op.Kind, err))
	}
	ms, group := &s.moves, op.Limit
	known := s.OwnershipIn(l.Finished.FirstGroups(), group).Map
	if known.Digest(group) != op.Fence || ms.working() || !ms.hasCopies(group, known, l.Kept) {
		return keyspace.Conflicting
	}
	next := known.AlignedWith(l.Finished)
	if next.Digest(group) != op.Fence {
		ms.tenures.setbacks++
	}
	onward := slices.DeleteFunc(l.Unfinished, func(m keyspace.Move) bool {
		return m.Source != group || !slices.ContainsFunc(ms.outgoing, func(p *parcel) bool { return l.unpacks(p) && p.move.Overlaps(&m) })
	})
	for _, p := range ms.outgoing {
		if l.unpacks(p) {
			s.takeBack(p, l.keeps)
		}
	}
	ms.outgoing, ms.incoming, s.absences = slices.DeleteFunc(ms.outgoing, l.unpacks), nil, absences{}
	advances := func(hashSlot int) bool { return !next.Agrees(known, hashSlot) }
	s.removeRows(func(hashSlot int) bool { return advances(hashSlot) && !l.keeps(hashSlot) })
	ms.tenures.restart(keyspace.Select(next.RangesOf(group), advances))
	if ms.deed == nil || !l.Finished.IsBehind(ms.deed.HashSlots...) {
		ms.deed = l.Deed
	}
	ms.publish(group, next)
	for i := range onward {
		s.freeze(&onward[i], true)
	}
	return keyspace.Installed
}

// hasCopies reports whether the group serves each of some hash slots, or has it in a parcel.
func (ms *moves) hasCopies(group int, known keyspace.Map, hashSlots []keyspace.Range) bool {
	for _, r := range hashSlots {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			if known.Owner(hashSlot) != group && (ms.ownership == nil || !ms.ownership.IsFrozen(hashSlot)) {
				return false
			}
		}
	}
	return true
}
