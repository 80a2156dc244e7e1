package session

import (
	"bytes"
	"encoding/binary"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// A pool gives out the values of a range, such as IP addresses. It has no protocol of its own, and no list of what is free.
// Each value has an alias in the pool's hash slot (keyspace/pools.go), and is free exactly while that alias has no reservation.
// A take reserves the first such alias after the one that it took last. So by the invariant of alias.go no two sessions
// carry one value, and whatever moves, restores or repairs aliases does so for pools.
//
// The pool itself is a record of the type Pool among the sessions, which holds its definition. To lose or delete
// that frees no value. A release in a pool that has a quarantine leaves the reservation in place until a deadline.

// PoolsLevel is the feature level of pools.
const PoolsLevel = SeventhLevel

// CheckedValuesLevel is the feature level from which only a pool's present values can be reserved, and none in quarantine.
const CheckedValuesLevel = EighthLevel

// The ops on a pool.
const (
	CreatePool   Kind = 55 // Key ID, Value from DefinePool. It succeeds, and changes nothing, if that very pool exists. See IfPresent
	TakeFromPool Kind = 56 // Key ID Value (the session's key) -> as Resolve, with no Version if no value is free
	ReadPool     Kind = 95 // Key -> Cursor (its size) N (how many are free) Value (its definition, only for a repair)
)

// NotKept is the status of a repeat whose first result cannot be put together again. It is never stored.
const NotKept Status = 238

// quarantinesPerAdvance bounds those that one entry ends, apart from the two that each take does.
const quarantinesPerAdvance = 256

// A definition is the value of a pool's record: its form, and then the other fields in 8 bytes each.
type definition struct {
	form        valueForm
	first, last uint64
	quarantine  time.Duration
	// next is where the search for a free value begins, so that a value rests for as long as it can.
	next uint64
}

const definitionBytes = formBytes + 4*8

// DefinePool returns the Value of a CreatePool, or what is wrong with the range. The quarantine must be within MaxTTL.
func DefinePool(first, last []byte, quarantine time.Duration) ([]byte, error) {
	d, err := parseRange(first, last)
	d.quarantine, d.next = quarantine, d.first
	return d.appendTo(nil), err
}

func (d definition) appendTo(buf []byte) []byte {
	buf = d.form.appendTo(buf)
	for _, n := range [...]uint64{d.first, d.last, uint64(d.quarantine), d.next} {
		buf = binary.LittleEndian.AppendUint64(buf, n)
	}
	return buf
}

func definitionOf(value []byte) definition {
	d := newDecoder(value[formBytes:])
	return definition{formAt(value), d.Uint64(), d.Uint64(), time.Duration(d.Uint64()), d.Uint64()}
}

func isDefinition(value []byte) bool {
	if len(value) != definitionBytes {
		return false
	}
	d := definitionOf(value)
	return d.form.has(d.first) && d.form.has(d.last) && d.first <= d.next && d.next <= d.last && d.last-d.first < 1<<63-1 &&
		0 <= d.quarantine && d.quarantine <= MaxTTL
}

func (op *Op) checkCreatePool() error {
	return need(CheckPoolName(op.Key) == nil && isDefinition(op.Value), errArguments)
}

func (op *Op) checkTake() error {
	return need(CheckPoolName(op.Key) == nil && len(op.Value) <= MaxKey, errArguments)
}

func (s *Store) createPool(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	if !e.found && op.onlyConfirmsPool() {
		return NotFound
	} else if !e.found {
		e.typ, e.value = Pool, op.Value
		return s.save(&e, res)
	}
	if e.typ != Pool {
		return WrongType
	}
	have, want := definitionOf(e.value), definitionOf(op.Value)
	have.next = want.next
	if have != want {
		return Exists
	}
	return OK
}

// findPool changes nothing, so reads may call it.
func (s *Store) findPool(name []byte) (e entry, d definition, _ Status) {
	e = lookUp(&s.sessions, name)
	switch {
	case !e.found || s.hasEnded(&e.record):
		return e, d, NotFound
	case e.typ != Pool:
		return e, d, WrongType
	}
	return e, definitionOf(e.value), OK
}

// valueOf returns one of a pool's values. Its stem is valid until the next call.
func (s *Store) valueOf(pool []byte, d definition, number uint64) pooled {
	s.digits = keyspace.AppendPoolStem(s.digits[:0], pool)
	return pooled{s.digits, d.form, number}
}

func (s *Store) takeFromPool(op *Op, res *Result) Status {
	s.endQuarantines(2)
	pool, d, status := s.findPool(op.Key)
	if status != OK {
		return status
	}
	value := s.valueOf(op.Key, d, 0)
	reserved := s.reservations.tally.pools.reservedIn(value)
	number, found := reserved.gap(d.next)
	if !found || number > d.last {
		number, found = reserved.gap(d.first)
	}
	if !found || number > d.last {
		return OK
	}
	value.number = number
	s.edited = value.appendAlias(s.edited[:0])
	reservation := entry{record: record{key: s.edited, value: op.Value}}
	if status := s.put(&s.reservations, &reservation); status != OK {
		return status
	}
	d.next = number + 1
	if number == d.last {
		d.next = d.first
	}
	var room [definitionBytes]byte
	pool.value = d.appendTo(room[:0])
	s.store(&s.sessions, &pool)
	res.Key, res.Value, res.Version, res.Fence = reservation.key, op.Value, reservation.version, number
	return OK
}

// repeatTake works the alias out from the remembered number. It can do that only with the definition that the take itself used,
// whose fence is below the token. Under a later one, the token would pass for that of an alias which it has not reserved.
func (s *Store) repeatTake(op *Op, res *Result) {
	if res.Status != OK || res.Version == 0 {
		return
	}
	pool, d, status := s.findPool(op.Key)
	if status != OK || pool.fence > res.Version {
		res.Status = NotKept
		return
	}
	s.edited = s.valueOf(op.Key, d, res.Fence).appendAlias(s.edited[:0])
	res.Key, res.Value = s.edited, op.Value
}

func (s *Store) readPool(op *Op, res *Result) Status {
	_, d, status := s.findPool(op.Key)
	if status == OK {
		res.Cursor = d.last - d.first + 1
		res.N = int64(res.Cursor - s.reservations.tally.pools.reservedIn(s.valueOf(op.Key, d, 0)).between(d.first, d.last))
	}
	if status == OK && op.Flags&Repairs != 0 {
		res.Value = d.appendTo(nil)
	}
	return status
}

// quarantineOf returns that of the pool which an alias belongs to, or zero.
func (s *Store) quarantineOf(alias []byte) time.Duration {
	value, ok := parsePooled(alias)
	if !ok {
		return 0
	}
	_, d, _ := s.findPool(poolOfStem(value.stem))
	return d.quarantine
}

// endReservation removes a reservation whose token has been revoked, or begins its quarantine. It reports false if that has begun already.
func (s *Store) endReservation(e *entry) bool {
	if e.deadline != 0 {
		return false
	}
	if quarantine := s.quarantineOf(e.key); quarantine > 0 {
		e.deadline = s.now + quarantine
		s.store(&s.reservations, e)
	} else {
		s.reservations.remove(e.row)
	}
	return true
}

// admitsHolder judges a Reserve, given the alias's present reservation. A repair's session carries the alias already, so its pool has no say.
// A quarantine keeps out even the key that the reservation names, since that may have passed the value to an heir.
func (s *Store) admitsHolder(e *entry, op *Op) Status {
	held, renews := e.found && !e.expired(s.now), bytes.Equal(e.value, op.Value)
	switch {
	case held && e.deadline == 0 && !renews:
		return Exists
	case op.Flags&Repairs != 0:
		return OK
	case held && e.deadline != 0 && (!renews || s.level >= CheckedValuesLevel):
		return Taken
	case s.isStrayValue(op.Key):
		return NotFound
	}
	return OK
}

// isStrayValue reports whether an alias has the mark of a pool's value, though no pool would give out that very alias.
// Its session would take it for a value of its own, which a pool could then give to another.
func (s *Store) isStrayValue(alias []byte) bool {
	if s.level < CheckedValuesLevel || !HasPoolMark(alias) {
		return false
	}
	value, ok := parsePooled(alias)
	if !ok {
		return keyspace.LookupOf(alias) == nil
	}
	_, d, status := s.findPool(poolOfStem(value.stem))
	return status != OK || !d.has(value)
}

func (d definition) has(value pooled) bool {
	return value.form == d.form && d.first <= value.number && value.number <= d.last
}

func (s *Store) endQuarantines(limit int) {
	for range limit {
		q, found := s.reservations.tally.pools.firstQuarantine()
		if !found || q.until > s.now {
			return
		}
		s.reservations.remove(lookUp(&s.reservations, []byte(q.alias())).row)
	}
}

// isSoundReservation reports whether a record from outside can be a reservation.
func (r *record) isSoundReservation() bool { return r.deadline == 0 || IsPooled(r.key) }

// needsPoolsLevel reports whether a parcel's item is a pool, or a value in quarantine.
func (it *parcelItem) needsPoolsLevel() bool {
	var r record
	return (it.kind == itemSession || it.kind == itemReservation) && r.parse(it.bytes) &&
		(r.typ == Pool || it.kind == itemReservation && r.deadline != 0)
}
