package session

import (
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A Footprint says which reads could show the effect of some entries. It errs toward too many.
// The zero value is that of entries which change nothing.
type Footprint struct {
	// HashSlots has a bit for each hash slot in which a key may have changed. It is empty if there is none.
	HashSlots []byte `json:",omitempty"`
	// Everything means that any read could, as after a step of a move.
	Everything bool `json:",omitzero"`
}

// FootprintOf returns the footprint of the next entry, given its log time and its writes.
func (s *Store) FootprintOf(logTime time.Duration, writes []byte) Footprint {
	f := Footprint{Everything: s.moves.working()}
	s.deadlines.eachDue(0, logTime, func(p row) { f.add(int(s.sessions.hashSlots[p])) })
	var op Op
	for d := newDecoder(writes); d.More(); {
		d.op(&op)
		switch op.Kind {
		case Create, Update, Handover, Touch, Delete, Set, SetExpired, SetMany, Remove, Increment, Expire, ExpireIf, Edit,
			Watch, Guard, Atomic, Reserve, Revoke, Release, Subscribe, Acknowledge, Unsubscribe:
			f.add(keyspace.HashSlot(op.Key))
			for i, key := range op.Keys {
				if isValue := op.Kind == SetMany && i%2 == 1; !isValue {
					f.add(keyspace.HashSlot(key))
				}
			}
		default:
			f.Everything = true
		}
	}
	return f
}

func (f *Footprint) add(hashSlot int) {
	if len(f.HashSlots) == 0 {
		f.HashSlots = make([]byte, keyspace.HashSlots/8)
	}
	f.HashSlots[hashSlot/8] |= 1 << (hashSlot % 8)
}

func (f Footprint) has(hashSlot int) bool {
	return hashSlot/8 < len(f.HashSlots) && f.HashSlots[hashSlot/8]&(1<<(hashSlot%8)) != 0
}

// With returns the footprint of both.
func (f Footprint) With(other Footprint) Footprint {
	both := Footprint{Everything: f.Everything || other.Everything}
	for hashSlot := range keyspace.HashSlots {
		if f.has(hashSlot) || other.has(hashSlot) {
			both.add(hashSlot)
		}
	}
	return both
}

// ShowsIn reports whether the result of any read in a batch could depend on those entries.
// A read of one key looks no further than that key's hash slot, even for an heir. Any other read may look anywhere.
func (f Footprint) ShowsIn(b *Batch) bool {
	var op Op
	for d := newDecoder(b.reads); d.More(); {
		d.op(&op)
		touched := len(f.HashSlots) > 0
		if op.Kind == Get || op.Kind == Resolve || op.Kind == Inspect {
			touched = f.has(keyspace.HashSlot(op.Key))
		}
		if touched || f.Everything {
			return true
		}
	}
	return false
}
