package session

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A recovery that loses writes breaks the invariant of alias.go, until the operator's command has repaired
// it (internal/operate/aliases). So its founding closes the group to aliases: the group resolves, reserves and revokes
// none, finds no session by one, gives none to a session, and lists none as a session's, since a session that
// has come back may carry one that has passed to another. Only the repair's own ops are let through.
// A parcel takes that state along, so hash slots cannot escape it by moving.
//
// The repair ends by telling every group that the recovery is repaired, and the closed ones last. No alias of a lost
// session is freed before then, so a group that has freed one can say that its session's group has lost writes.

// RecoveriesLevel is the feature level of a store that knows of such a recovery.
const RecoveriesLevel = 4

// A Recovery is a group's latest that may have lost writes.
type Recovery struct {
	Group int `json:"group"`
	// Era is the one that it began. If it began none, this is a number above the group's present era.
	Era      uint64 `json:"era"`
	Repaired bool   `json:"repaired,omitzero"`
	// If it began no era, it has lost no entry that comes after this Index in the era ServedIn. Zero means that this is not known.
	ServedIn uint64 `json:"served_in,omitzero"`
	Index    uint64 `json:"index,omitzero"`
}

// MayHaveLost reports whether the recovery may have lost an entry of its group's log.
func (r Recovery) MayHaveLost(era, index uint64) bool {
	return era < r.Era && (era != r.ServedIn || index <= r.Index)
}

const greatestEra = 1<<62 - 1

// ForgedEras is the number above which no term or clock goes. Only a forged parcel leads there.
const ForgedEras = 1 << 61

// Valid reports whether a Recovery from outside can be stored.
func (r Recovery) Valid() bool {
	return r.Group >= 0 && r.Group < keyspace.HashSlots && r.Era > 0 && r.Era <= greatestEra
}

// rank orders what can be known of one group. A store keeps the greatest, so news may be repeated or come late.
func (r Recovery) rank() uint64 {
	if r.Repaired {
		return 2*r.Era + 1
	}
	return 2 * r.Era
}

func (r Recovery) appendTo(buf []byte) []byte {
	return binfmt.AppendNumbers(buf, uint64(r.Group), r.rank(), r.ServedIn, r.Index)
}

func (d *decoder) recovery() Recovery {
	group, rank := d.Number(), d.Number()
	r := Recovery{Group: int(min(group, keyspace.HashSlots)), Era: rank / 2, Repaired: rank%2 == 1}
	r.ServedIn, r.Index = d.Number(), d.Number()
	d.Require(r.Valid())
	return r
}

type recoveries struct {
	byGroup map[int]Recovery
	// closed is set while any of them is not repaired.
	closed bool
}

func (rs *recoveries) all() []Recovery {
	return slices.SortedFunc(maps.Values(rs.byGroup), func(a, b Recovery) int { return cmp.Compare(a.Group, b.Group) })
}

func (rs *recoveries) note(r Recovery) {
	if rs.byGroup == nil {
		rs.byGroup = map[int]Recovery{}
	}
	if r.rank() > rs.byGroup[r.Group].rank() {
		rs.byGroup[r.Group], rs.closed = r, false
		for _, known := range rs.byGroup {
			rs.closed = rs.closed || !known.Repaired
		}
	}
}

// bars reports whether an op must wait for the repair. A write that adds an alias by a token gets
// Revoked instead, since the repair will revoke that token. One that inherits may succeed afterwards as it is.
func (rs *recoveries) bars(op *Op) bool {
	if !rs.closed || op.Flags&Repairs != 0 {
		return false
	}
	return op.Kind == Resolve || op.Kind == Reserve || op.Kind == Revoke || !op.Kind.Writes() && op.Labels.Count(Alias) > 0 ||
		op.Kind == Atomic && op.inherits()
}

// withholds reports whether the result of a read must wait for the repair.
func (rs *recoveries) withholds(op *Op, res *Result) bool {
	if !rs.closed || op.Flags&(ListsAliases|Repairs) != ListsAliases {
		return false
	}
	carries := func(s Session) bool { return s.Labels.Count(Alias) > 0 }
	return carries(res.Session) || slices.ContainsFunc(res.Page, carries)
}

// CloseAliases is part of the founding of a recovery that may lose writes.
func (s *Store) CloseAliases(group int, era uint64) {
	s.RaiseLevel(RecoveriesLevel)
	era = min(max(era, s.LastRecovery(group).Era+1), greatestEra)
	delete(s.recoveries.byGroup, group) // a parcel may have claimed that even the greatest is repaired
	s.recoveries.note(Recovery{Group: group, Era: era})
}

// noteSourcesRecovery takes in a recovery that a parcel tells of. A source that has been rolled back may have
// forgotten a greater number, so what it says of its own state closes this group in any case.
func (s *Store) noteSourcesRecovery(r Recovery, source int) {
	if known := s.LastRecovery(source); r.Group == source && !r.Repaired && known.Repaired && known.Era > r.Era {
		s.CloseAliases(source, r.Era)
	}
	s.recoveries.note(r)
}

// AliasesAreClosed reports whether the group awaits a repair.
func (s *Store) AliasesAreClosed() bool { return s.recoveries.closed }

// Unrepaired returns the recoveries that keep the group closed to aliases.
func (s *Store) Unrepaired() []Recovery {
	if !s.recoveries.closed {
		return nil
	}
	return slices.DeleteFunc(s.recoveries.all(), func(r Recovery) bool { return r.Repaired })
}

// LastRecovery returns the latest Recovery of a group that this one knows of, or zero.
func (s *Store) LastRecovery(group int) Recovery { return s.recoveries.byGroup[group] }

// RecoveriesOp returns the op that tells a group of some valid recoveries.
func RecoveriesOp(news []Recovery) *Op {
	op := &Op{Kind: NoteRecoveries}
	for _, r := range news {
		op.Value = r.appendTo(op.Value)
	}
	return op
}

func (s *Store) noteRecoveries(op *Op) Status {
	for d := newDecoder(op.Value); d.More(); {
		switch r := d.recovery(); {
		case d.Failed():
		case r.Era > ForgedEras && !r.Repaired && s.LastRecovery(r.Group).Era >= r.Era:
			s.CloseAliases(r.Group, r.Era) // no valid number need outrank a forged one
		default:
			s.recoveries.note(r)
		}
	}
	return OK
}

// A Floor is the greatest token to revoke in some hash slots. It must not be above their owner's counter.
type Floor struct {
	First uint16 `json:"first"`
	Last  uint16 `json:"last"`
	Token uint64 `json:"token"`
	// InPlaceOf, if set, is a made-up token that has been revoked. The floor is lowered to Token where it is just that, and is
	// otherwise left alone. That is safe only while the owner is closed, and if Token is its counter from after it closed.
	InPlaceOf uint64 `json:"in_place_of,omitzero"`
}

// Issued returns the floor that revokes nothing, and instead raises its group's counter to a token.
func Issued(token uint64) Floor { return Floor{Token: token, InPlaceOf: token} }

// FloorsAbove returns the floor of each hash slot in which a greater token has been revoked than these.
func (s *Store) FloorsAbove(floors []Floor) (above []Floor) {
	for _, f := range floors {
		for hashSlot := f.First; hashSlot <= min(f.Last, keyspace.HashSlots-1); hashSlot++ {
			if token := s.revoked[hashSlot]; token > f.Token {
				above = append(above, Floor{First: hashSlot, Last: hashSlot, Token: token})
			}
		}
	}
	return above
}

// FloorsOp returns the op that revokes every token up to some floors.
func FloorsOp(floors []Floor) *Op {
	op := &Op{Kind: RevokeMany}
	for _, f := range floors {
		op.Value = binfmt.AppendNumbers(op.Value, uint64(f.First), uint64(f.Last), f.Token, f.InPlaceOf)
	}
	return op
}

func (s *Store) revokeMany(op *Op) Status {
	for d := newDecoder(op.Value); d.More(); {
		first, last, token, inPlaceOf := d.Number(), d.Number(), d.Number(), d.Number()
		if token == inPlaceOf {
			s.RaiseCounter(token)
			continue
		}
		for hashSlot := first; hashSlot <= min(last, keyspace.HashSlots-1); hashSlot++ {
			if inPlaceOf == 0 {
				s.raiseRevoked(uint16(hashSlot), token)
			} else if s.revoked[uint16(hashSlot)] == inPlaceOf {
				s.revoked[uint16(hashSlot)] = token
			}
		}
	}
	return OK
}

// Heirs yields each inherited alias, and its heir's key, in no order. An heir may have expired.
func (s *Store) Heirs() iter.Seq2[string, string] {
	return func(yield func(alias, key string) bool) {
		for local, key := range s.sessions.tally.heirs.keys {
			if !yield(local.name, key) {
				return
			}
		}
	}
}
