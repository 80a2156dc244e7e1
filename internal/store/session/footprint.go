package session

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/keyspace"
)

// A Footprint says which reads could show the effect of some entries. It errs toward too many.
// The zero value is that of entries which change nothing.
type Footprint struct {
	// Bits has two set for each key that may have changed: one for a hash of the key, and one for its hash slot. It is empty if there is no such key.
	Bits []byte `json:",omitempty"`
	// Everything means that any read could, as after a step of a move.
	Everything bool `json:",omitzero"`
}

const footprintBits = 2 * keyspace.HashSlots

func bitOfKey(key []byte) int { return keyspace.HashSlots + int(xxh3.Hash(key)%keyspace.HashSlots) }

// FootprintOf returns the footprint of the next entry, given its log time and its writes.
func (s *Store) FootprintOf(logTime time.Duration, writes []byte) Footprint {
	f := Footprint{Everything: s.moves.working()}
	add := func(key []byte) {
		f.set(bitOfKey(key))
		f.set(keyspace.HashSlot(key))
	}
	s.deadlines.eachDue(0, logTime, func(p row) {
		var r record
		r.parse(s.sessions.at(p))
		add(r.key)
	})
	var op Op
	for d := newDecoder(writes); d.More(); {
		d.op(&op)
		if kinds[op.Kind].subject == wholeGroup {
			f.Everything = true
			continue
		}
		add(op.Key)
		for i := 0; i < len(op.Keys); i += op.Kind.keyStep() {
			add(op.Keys[i])
		}
	}
	return f
}

func (f *Footprint) set(bit int) {
	if len(f.Bits) == 0 {
		f.Bits = make([]byte, footprintBits/8)
	}
	f.Bits[bit/8] |= 1 << (bit % 8)
}

func (f Footprint) has(bit int) bool { return bit/8 < len(f.Bits) && f.Bits[bit/8]&(1<<(bit%8)) != 0 }

// With returns the footprint of both.
func (f Footprint) With(other Footprint) Footprint {
	both := Footprint{Everything: f.Everything || other.Everything}
	for bit := range footprintBits {
		if f.has(bit) || other.has(bit) {
			both.set(bit)
		}
	}
	return both
}

// ShowsIn reports whether the result of any read in a batch could depend on those entries.
func (f Footprint) ShowsIn(b *Batch) bool {
	var op Op
	for d := newDecoder(b.reads); d.More(); {
		d.op(&op)
		touched := len(f.Bits) > 0
		switch {
		case op.Kind == Get && len(op.Labels) > 0: // it may find an heir
			touched = f.has(keyspace.HashSlot(op.Key))
		case kinds[op.Kind].subject == oneKey:
			touched = f.has(bitOfKey(op.Key))
		}
		if touched || f.Everything {
			return true
		}
	}
	return false
}
