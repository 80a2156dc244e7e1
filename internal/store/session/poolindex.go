package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"github.com/tidwall/btree"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A poolIndex has the pools' values that a table's records reserve, or carry. It follows from the
// records, so it is in no snapshot, parcel or backup, and nothing can put it out of step with the aliases.
type poolIndex struct {
	spaces btree.Map[PoolSpace, *poolValues]
	// quarantined has the reservations that have a deadline. It is nil until the first.
	quarantined *btree.BTreeG[quarantine]
	// holders counts the other reservations, by the hash slot of their key.
	holders map[uint16]int
	bytes   int64
}

// poolValues are those of one space. A table fills only one of the fields.
type poolValues struct {
	space    PoolSpace
	reserved *numberSet
	// One group's sessions have few of any 64 neighbours. Two may carry one value within a transaction, or until a repair.
	carriers btree.Map[uint64, int32]
}

// A quarantine has no copy of its alias, so that it is small enough for every reservation to be charged for one.
// It begins with no client's write, so it could not be refused for lack of room.
type quarantine struct {
	until  time.Duration
	values *poolValues
	number uint64
}

// before goes by the text of the aliases in a tie. Replicas must agree on that, since one entry ends only so many.
func (q quarantine) before(other quarantine) bool {
	if q.until != other.until {
		return q.until < other.until
	}
	if q.values != other.values {
		return q.alias() < other.alias()
	}
	var room [2][64]byte
	form := q.values.space.form()
	return bytes.Compare(form.appendValue(room[0][:0], q.number), form.appendValue(room[1][:0], other.number)) < 0
}

func (q quarantine) alias() string {
	return q.values.space.Alias(q.number)
}

// What the parts of the index take, apart from their strings, in nodes that are half full.
const spaceBytes, quarantineBytes, carrierBytes = 256, 48, 32

// change edits the values of p's space, which exists only while it has any.
func (x *poolIndex) change(p pooled, edit func(*poolValues)) {
	space := p.space()
	values, found := x.spaces.Get(space)
	if !found {
		values = &poolValues{space: space}
		x.spaces.Set(space, values)
		x.bytes += int64(spaceBytes + len(space))
	}
	edit(values)
	if values.reserved == nil && values.carriers.Len() == 0 {
		x.spaces.Delete(space)
		x.bytes -= int64(spaceBytes + len(space))
	}
}

// addCarried notes that a session carries an alias or, with a delta of -1, no longer does. It reports whether that is a pool's.
func (x *poolIndex) addCarried(alias []byte, delta int32) bool {
	p, ok := parsePooled(alias)
	if !ok {
		return false
	}
	x.bytes += int64(delta) * carrierBytes
	x.change(p, func(values *poolValues) {
		if carriers, _ := values.carriers.Get(p.number); carriers+delta > 0 {
			values.carriers.Set(p.number, carriers+delta)
		} else {
			values.carriers.Delete(p.number)
		}
	})
	return true
}

// addReserved is addCarried for a reservation.
func (x *poolIndex) addReserved(r *record, delta int32) bool {
	p, ok := parsePooled(r.key)
	if !ok {
		return false
	}
	q := quarantine{until: r.deadline, number: p.number}
	x.bytes += int64(delta) * quarantineBytes
	x.change(p, func(values *poolValues) {
		q.values = values
		var leafChanged bool
		if delta > 0 {
			values.reserved, leafChanged = values.reserved.with(p.number, r.deadline != 0)
		} else {
			values.reserved, leafChanged = values.reserved.without(p.number)
		}
		if leafChanged {
			x.bytes += int64(delta) * leafBytes
		}
	})
	if x.holders == nil {
		x.holders, x.quarantined = map[uint16]int{}, btree.NewBTreeGOptions(quarantine.before, btree.Options{NoLocks: true})
	}
	if r.deadline == 0 {
		hashSlot := uint16(keyspace.HashSlot(r.value))
		x.holders[hashSlot] += int(delta)
		if x.holders[hashSlot] == 0 {
			delete(x.holders, hashSlot)
		}
		return true
	}
	if delta > 0 {
		x.quarantined.Set(q)
	} else {
		x.quarantined.Delete(q)
	}
	return true
}

func (x *poolIndex) firstQuarantine() (q quarantine, found bool) {
	if x.quarantined == nil {
		return q, false
	}
	return x.quarantined.Min()
}

func (x *poolIndex) reservedIn(p pooled) *numberSet {
	if values, found := x.spaces.Get(p.space()); found {
		return values.reserved
	}
	return nil
}

// PoolHolders calls visit with each hash slot for whose keys a pool's value is reserved here, and not in quarantine.
func (s *Store) PoolHolders(visit func(hashSlot int)) {
	for hashSlot := range s.reservations.tally.pools.holders {
		visit(int(hashSlot))
	}
}

// The sweeper compares two listings: the values that are reserved in its group, and those that any group's sessions carry.
// Both are hints. A cursor is a number in 8 bytes and then a space, or is empty at the start and the end. A page is a series of
//
//	space, differences    each a length and bytes. The differences are varints, which add up to each number in turn

// valuesPerPage and spaceEffort bound a page to about a tenth of a millisecond, and 100 KiB.
const valuesPerPage, spaceEffort = 8192, 32

// ReservedPoolValues lists the values that are reserved here, and not in quarantine.
func (s *Store) ReservedPoolValues(cursor []byte) (page, next []byte) {
	return s.reservations.tally.pools.list(cursor, func(int) bool { return true })
}

// CarriedPoolValues lists the values that the sessions here carry, of the pools in some hash slots.
func (s *Store) CarriedPoolValues(cursor []byte, chosen func(hashSlot int) bool) (page, next []byte) {
	return s.sessions.tally.pools.list(cursor, chosen)
}

func (x *poolIndex) list(cursor []byte, chosen func(hashSlot int) bool) (page, next []byte) {
	d := newDecoder(cursor)
	from, start := d.Uint64(), PoolSpace(d.Rest())
	effort := 0
	var differences []byte
	x.spaces.Ascend(start, func(space PoolSpace, values *poolValues) bool {
		if space != start {
			from = 0
		}
		last := uint64(0)
		goesOn := func(number uint64) bool {
			if effort >= valuesPerPage {
				next = append(binary.LittleEndian.AppendUint64(nil, number), space...)
			}
			effort++
			return next == nil
		}
		visit := func(number uint64, resting bool) bool {
			more := goesOn(number)
			if more && !resting {
				differences, last = binary.AppendUvarint(differences, number-last), number
			}
			return more
		}
		if !chosen(space.hashSlot()) {
			return goesOn(0)
		}
		differences = differences[:0]
		values.reserved.each(from, visit)
		values.carriers.Ascend(from, func(number uint64, _ int32) bool { return visit(number, false) })
		page = binfmt.AppendBytes(binfmt.AppendBytes(page, []byte(space)), differences)
		effort += spaceEffort + len(space)/8
		return next == nil
	})
	return page, next
}

// ReadPoolValues calls begin with each space of a page, which may come from outside, and its result with each number.
func ReadPoolValues(page []byte, begin func(PoolSpace) func(number uint64)) error {
	for d := newDecoder(page); d.More(); {
		space, differences := d.Bytes(), newDecoder(d.Bytes())
		visit := begin(PoolSpace(space))
		for number := uint64(0); differences.More(); {
			number += differences.Number()
			visit(number)
		}
		if d.Failed() || differences.Failed() {
			return errors.New("a page of pools' values is malformed")
		}
	}
	return nil
}
