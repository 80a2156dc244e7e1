package session

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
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
//
// One rule says when a group is open: news of a recovery closes it, until an operator says that this very recovery is
// repaired. A greater number opens nothing, since a clock, a rollback or a forged parcel may have given any number.

// RecoveriesLevel is the feature level of a store that knows of such a recovery.
const RecoveriesLevel = 4

// A Recovery is a group's latest that may have lost writes.
type Recovery struct {
	Group int `json:"group"`
	// Era is the one that it began. If it began none, this is a number above the group's present era.
	Era uint64 `json:"era"`
	// ID is random. It tells apart recoveries with one number, as a group that has been rolled back may give twice.
	ID       uint64 `json:"id,omitzero"`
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

// Valid reports whether a Recovery from outside can be stored.
func (r Recovery) Valid() bool {
	return r.Group >= 0 && r.Group < keyspace.HashSlots && r.Era > 0 && r.Era <= greatestEra
}

// is reports whether two pieces of news are about one recovery.
func (r Recovery) is(other Recovery) bool { return r.Era == other.Era && r.ID == other.ID }

// then returns a recovery with no ID that may have lost whatever either of two has, of which next became known later.
func (r Recovery) then(next Recovery) Recovery {
	both := Recovery{Group: next.Group, Era: max(r.Era, next.Era)}
	if next.Era > r.Era || next.Era == r.Era && next.ServedIn == r.ServedIn && next.Index == r.Index {
		both.ServedIn, both.Index = next.ServedIn, next.Index
	}
	return both
}

func (r Recovery) appendTo(buf []byte) []byte {
	state := 2 * r.Era
	if r.Repaired {
		state++
	}
	return binfmt.AppendNumbers(buf, uint64(r.Group), state, r.ID, r.ServedIn, r.Index)
}

func (d *decoder) recovery() Recovery {
	group, state := d.Number(), d.Number()
	r := Recovery{Group: int(min(group, keyspace.HashSlots)), Era: state / 2, Repaired: state%2 == 1}
	r.ID, r.ServedIn, r.Index = d.Number(), d.Number(), d.Number()
	d.Require(r.Valid())
	return r
}

// byGroup has at most one Recovery of each group.
type byGroup map[int]Recovery

func (m *byGroup) put(r Recovery) {
	if *m == nil {
		*m = byGroup{}
	}
	(*m)[r.Group] = r
}

func (m byGroup) sorted() []Recovery {
	return slices.SortedFunc(maps.Values(m), func(a, b Recovery) int { return cmp.Compare(a.Group, b.Group) })
}

type recoveries struct {
	// closings has the recovery whose repair this group awaits, or else the last that an operator has called repaired.
	closings byGroup
	// closed is set while any of the closings is not repaired.
	closed bool
	// history says which writes may have been lost, and neither closes nor opens anything. So all of it is marked as repaired.
	history byGroup
	// repairedEra is for recoveries that closed nothing. See [Store.RepairedEra].
	repairedEra uint64
}

func (rs *recoveries) setClosing(r Recovery) {
	rs.closings.put(r)
	rs.closed = false
	for _, known := range rs.closings {
		if !known.Repaired {
			rs.closed = true
			return
		}
	}
}

func (rs *recoveries) remember(r Recovery) {
	r = rs.history[r.Group].then(r)
	r.Repaired = true
	rs.history.put(r)
}

// hear takes in news from anybody, which may be repeated or come late. It can close the group, and never opens it.
func (rs *recoveries) hear(r Recovery) {
	known, ok := rs.closings[r.Group]
	closes := !r.Repaired && !r.is(known)
	if closes || r.Era > rs.history[r.Group].Era {
		rs.remember(r)
	}
	if !closes {
		return
	}
	if ok && !known.Repaired {
		// It awaits two repairs and keeps one record, so that gets an ID which only a repair that begins from now on can name.
		sum := sha256.Sum256(r.appendTo(known.appendTo(nil)))
		r = known.then(r)
		r.ID = binary.LittleEndian.Uint64(sum[:])
	}
	rs.setClosing(r)
}

// obey takes in an operator's news. An open group notes a repair too, since a parcel may yet tell it of that recovery.
func (rs *recoveries) obey(r Recovery) {
	rs.hear(r)
	if known, ok := rs.closings[r.Group]; r.Repaired && (!ok || known.Repaired || r.is(known)) {
		rs.setClosing(r)
	}
}

// bars reports whether an op must wait for the repair. A write that adds an alias by a token gets
// Revoked instead, since the repair will revoke that token. One that inherits may succeed afterwards as it is.
func (rs *recoveries) bars(op *Op) bool {
	if !rs.closed || op.Flags&Repairs != 0 {
		return false
	}
	return op.Kind == Resolve || op.Kind == Lookup || op.Kind == Reserve || op.Kind == Revoke || !op.Kind.Writes() && op.Labels.Count(Alias) > 0 ||
		op.Kind == Atomic && op.inherits() || op.Kind == TakeFromPool || op.Kind == ReadPool || op.Kind == CountStrays
}

// repairsPastFencesLevel is the feature level from which the repair can take an alias from a session whose owner is fenced.
const repairsPastFencesLevel = 6

func (s *Store) repairsPastFences(op *Op) bool {
	return op.Flags&Repairs != 0 && op.Kind == Update && s.level >= repairsPastFencesLevel
}

// withholds reports whether the result of a read must wait for the repair.
func (rs *recoveries) withholds(op *Op, res *Result) bool {
	if !rs.closed || op.Flags&(ListsAliases|Repairs) != ListsAliases {
		return false
	}
	carries := func(s Session) bool { return s.Labels.Count(Alias) > 0 }
	return carries(res.Session) || slices.ContainsFunc(res.Page, carries)
}

// CloseAliases is part of the founding of a recovery that may lose writes. id is random.
func (s *Store) CloseAliases(group int, era, id uint64) {
	s.RaiseLevel(RecoveriesLevel)
	s.recoveries.hear(Recovery{Group: group, Era: min(max(era, s.LastRecovery(group).Era+1), greatestEra), ID: id})
}

// AliasesAreClosed reports whether the group awaits a repair.
func (s *Store) AliasesAreClosed() bool { return s.recoveries.closed }

// Unrepaired returns the recoveries that keep the group closed to aliases.
func (s *Store) Unrepaired() []Recovery {
	if !s.recoveries.closed {
		return nil
	}
	return slices.DeleteFunc(s.recoveries.closings.sorted(), func(r Recovery) bool { return r.Repaired })
}

// LastRecovery says which writes of a group may have been lost, as far as this one knows. It is zero if none may.
func (s *Store) LastRecovery(group int) Recovery { return s.recoveries.history[group] }

// KnowsOfAnyRecovery reports whether [Store.LastRecovery] is set for some group.
func (s *Store) KnowsOfAnyRecovery() bool { return len(s.recoveries.history) > 0 }

// RecoveriesOp returns the op that tells a group of some valid recoveries.
func RecoveriesOp(news []Recovery) *Op {
	op := &Op{Kind: NoteRecoveries}
	for _, r := range news {
		op.Value = r.appendTo(op.Value)
	}
	return op
}

// RepairedEra returns the era of the group's last recovery before a repair of all the fleet's aliases, or 0.
func (s *Store) RepairedEra() uint64 { return s.recoveries.repairedEra }

// RepairedOp returns the op that raises a group's [Store.RepairedEra].
func RepairedOp(era uint64) *Op { return &Op{Kind: NoteRecoveries, IfVersion: era} }

func (s *Store) noteRecoveries(op *Op, _ *Result) Status {
	s.recoveries.repairedEra = max(s.recoveries.repairedEra, op.IfVersion)
	for d := newDecoder(op.Value); d.More(); {
		if r := d.recovery(); !d.Failed() {
			s.recoveries.obey(r)
		}
	}
	return OK
}

// A Floor is the greatest token to revoke in some hash slots. It must not be above their owner's counter.
type Floor struct {
	First uint16 `json:"first"`
	Last  uint16 `json:"last"`
	Token uint64 `json:"token"`
	// InPlaceOf, if set, is a made-up token that has been revoked, or a [Marker]. The floor becomes Token where it is just that,
	// and is otherwise left alone.
	InPlaceOf uint64 `json:"in_place_of,omitzero"`
}

// firstMarker is above every counter.
const firstMarker = 1 << 63

// Marker makes a random number into a floor that every revocation changes, so that it can be lowered by compare-and-set.
//
// A made-up floor hides the real tokens that are revoked under it. To lower it, put a new marker in its place, then read
// the issuer's counter, and then put that in place of the marker. A token that was revoked before the marker is not above
// that counter, and one that was revoked after it makes the last step do nothing. So those steps may be late or repeated.
func Marker(random uint64) uint64 { return firstMarker | random>>2 }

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

func (s *Store) revokeMany(op *Op, _ *Result) Status {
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
				s.setRevoked(uint16(hashSlot), token)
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
