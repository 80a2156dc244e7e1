package keyspace

import "slices"

// A Lineage lists the parts of groups' logs whose writes a hash slot's contents include, oldest
// first. It travels with the hash slot, so the present owner can tell a client whether a write
// has survived, even if the group that took the write is gone. A hash slot that arrives
// empty, because its contents were lost, has no lineage. A Lineage never changes once made.
type Lineage []Span

// MaxSpans bounds a lineage. A hash slot needs one span for each era of each group that has served it.
const MaxSpans = 128

// A Span is a run of committed entries in one era of one group.
type Span struct {
	Group    int     `json:"group"`
	Era      uint64  `json:"era"`
	Founding [8]byte `json:"founding"` // zero if it was made by a build without IDs, and then it matches any
	// First is the index of the first entry. Last and LastTerm name the last.
	First    uint64 `json:"first"`
	Last     uint64 `json:"last"`
	LastTerm uint64 `json:"last_term"`
	// Accounted is set if, when the hash slot last left the group, no recover since this era could have lost writes
	// without a note of it, as one below feature level 4 does. An older build drops it.
	Accounted bool `json:"accounted,omitzero"`
}

func (s Span) sameEra(other Span) bool {
	return s.Group == other.Group && s.Era == other.Era &&
		(s.Founding == other.Founding || s.Founding == [8]byte{} || other.Founding == [8]byte{})
}

// Includes reports whether a span lies within the lineage.
func (l Lineage) Includes(inner Span) bool {
	return slices.ContainsFunc(l, func(s Span) bool {
		return s.sameEra(inner) && s.First <= inner.First && inner.Last <= s.Last && inner.LastTerm <= s.LastTerm
	})
}

// Reaches reports whether the lineage goes back to that era of a group. If so, whatever
// it does not include of that era was lost, and has not merely been forgotten.
func (l Lineage) Reaches(group int, era uint64) bool {
	return slices.ContainsFunc(l, func(s Span) bool { return s.Group == group && s.Era <= era })
}

// MayHideLoss reports whether the hash slot went through a later era of a group, which a recover may have begun that left no note of its loss.
func (l Lineage) MayHideLoss(era Span) bool {
	return !l.accountsFor(era) && slices.ContainsFunc(l, func(s Span) bool { return s.Group == era.Group && s.Era > era.Era })
}

func (l Lineage) accountsFor(era Span) bool {
	return slices.ContainsFunc(l, func(s Span) bool { return s.sameEra(era) && s.Accounted })
}

// Then returns the lineage after a stay in a group with that log, which began at an index.
// Two stays in one era become one span, since the group took no write to the hash slot between them.
func (l Lineage) Then(log Lineage, since uint64) Lineage {
	l = slices.Clone(l)
	for i, s := range l {
		if len(log) > 0 && s.Group == log[0].Group { // it may have been recovered since that stay
			l[i].Accounted = log.accountsFor(s)
		}
	}
	for _, s := range log {
		if s.Last < since {
			continue
		}
		s.First = max(s.First, since)
		if i := slices.IndexFunc(l, s.sameEra); i >= 0 {
			s.First = l[i].First
			l = slices.Delete(l, i, i+1)
		}
		l = append(l, s)
	}
	return l[max(0, len(l)-MaxSpans):]
}
