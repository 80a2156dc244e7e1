package session

import (
	"math"
	"slices"
	"strconv"
	"time"
)

// plain performs Redis's own writes to one key. They carry no fence, so they
// may only touch a session that has no owner.
func (s *Store) plain(op *Op, res *Result) Status {
	e := s.lookUpForWrite(op.Key)
	switch {
	case len(e.owner) > 0:
		return Fenced
	case e.typ != String && (op.Kind == Increment || op.Flags&OfType != 0):
		return WrongType
	case op.Kind == Set, op.Kind == SetExpired:
		return s.set(&e, op, res)
	case op.Kind == Increment:
		return s.increment(&e, op.Delta, res)
	default:
		return s.setExpiry(&e, op, res)
	}
}

func (s *Store) set(e *entry, op *Op, res *Result) Status {
	switch {
	case e.found && op.Flags&IfAbsent != 0:
		return Exists
	case !e.found && op.Flags&IfPresent != 0:
		return NotFound
	case op.Kind == SetExpired:
		if e.found {
			s.delete(e.row)
		}
		s.absences.end(e.key)
		return OK
	}
	e.typ, e.value = String, op.Value
	if op.TTL != 0 {
		e.cancelExpiry()
	}
	return s.finish(e, op, res)
}

// setMany finds every reason to fail before it changes anything.
func (s *Store) setMany(op *Op, res *Result) Status {
	added := 0
	for pair := range slices.Chunk(op.Keys, 2) {
		if e := s.lookUpForWrite(pair[0]); len(e.owner) > 0 {
			return Fenced
		} else if !e.found {
			added++
		}
	}
	if s.sessions.len()+added > MaxSessions {
		return Full
	}
	for pair := range slices.Chunk(op.Keys, 2) {
		e := s.lookUpForWrite(pair[0])
		e.typ, e.value = String, pair[1]
		e.cancelExpiry()
		s.save(&e, res)
	}
	return OK
}

func (s *Store) increment(e *entry, delta int64, res *Result) Status {
	if !e.found {
		e.value = zero
	}
	digits, sum, ok := addTo(s.digits[:0], e.value, delta)
	if !ok {
		return NotInteger
	}
	s.digits, e.value, res.N = digits, digits, sum
	return s.save(e, res)
}

// zero is what a missing number counts as.
var zero = []byte("0")

// addTo adds delta to a written number, and appends the sum to buf. It fails if that is no number, or would overflow.
func addTo(buf, number []byte, delta int64) (digits []byte, sum int64, ok bool) {
	n, ok := ParseInteger(number)
	sum = n + delta
	overflowed := (sum < n) != (delta < 0)
	return strconv.AppendInt(buf, sum, 10), sum, ok && !overflowed
}

const longestInteger = len("-9223372036854775808")

// ParseInteger accepts what Redis does: a 64-bit integer, written as Redis
// would write it.
func ParseInteger(b []byte) (int64, bool) {
	digits, greatest := b, uint64(math.MaxInt64)
	isNegative := len(b) > 0 && b[0] == '-'
	if isNegative {
		digits, greatest = b[1:], greatest+1
	}
	if len(digits) == 0 || len(digits) > longestInteger-len("-") || digits[0] == '0' && len(b) > 1 {
		return 0, false
	}
	var n uint64 // which any nineteen digits fit
	for _, digit := range digits {
		if digit-'0' > 9 {
			return 0, false
		}
		n = n*10 + uint64(digit-'0')
	}
	if isNegative {
		return -int64(n), n <= greatest
	}
	return int64(n), n <= greatest
}

func (s *Store) setExpiry(e *entry, op *Op, res *Result) Status {
	if !e.found || op.Kind == ExpireIf && !op.Flags.allowExpiry(s.deadlineFor(op, &e.record), s.now+op.TTL) {
		return OK
	}
	// An ExpireIf sets only the TTL, and leaves a named timer that expires the session.
	hadExpiry := e.deadline != 0
	if op.Kind != ExpireIf {
		hadExpiry = e.cancelExpiry()
	}
	if op.TTL == Forever && !hadExpiry {
		return OK
	}
	res.N = 1
	if op.TTL == 0 {
		s.delete(e.row)
		return OK
	}
	return s.finish(e, op, res)
}

// allowExpiry judges the conditions of an ExpireIf. An old deadline of zero means none.
func (f Flags) allowExpiry(old, next time.Duration) bool {
	volatile := old != 0
	switch {
	case f&IfPersistent != 0 && volatile, f&IfVolatile != 0 && !volatile:
		return false
	case f&IfLater != 0:
		return volatile && next > old
	case f&IfSooner != 0:
		return !volatile || next < old
	}
	return true
}

func (s *Store) remove(op *Op, res *Result) Status {
	for _, key := range op.Keys {
		if e := s.lookUpForWrite(key); len(e.owner) > 0 {
			return Fenced
		} else if e.typ != String && op.Flags&OfType != 0 {
			return WrongType
		}
	}
	for _, key := range op.Keys {
		if e := s.lookUpForWrite(key); e.found {
			s.delete(e.row)
			res.N++
		}
	}
	return OK
}
