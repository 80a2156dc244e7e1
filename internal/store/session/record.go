package session

import (
	"encoding/binary"
	"time"

	"example.com/muster/internal/store/binfmt"
)

// A record is what a table holds under one key. It is kept encoded, in the
// same bytes in memory as in a snapshot:
//
//	key                       a length and bytes
//	version fence deadline    8 bytes each, so that a rewrite keeps its size
//	owner labels value        each a length and bytes
//	type                      one byte, left out for a String
type record struct {
	key, owner, value []byte
	labels            Labels
	version, fence    uint64
	deadline          time.Duration // in log time; zero for none
	typ               Type
}

func appendRecord(buf []byte, r *record) []byte {
	buf = binfmt.AppendBytes(buf, r.key)
	for _, v := range [...]uint64{r.version, r.fence, uint64(r.deadline)} {
		buf = binary.LittleEndian.AppendUint64(buf, v)
	}
	buf = binfmt.AppendBytes(binfmt.AppendBytes(binfmt.AppendBytes(buf, r.owner), r.labels), r.value)
	if r.typ != String {
		buf = append(buf, byte(r.typ))
	}
	return buf
}

// parse points r's fields into encoded, and reports whether it was well formed.
func (r *record) parse(encoded []byte) bool {
	d := newDecoder(encoded)
	r.key = d.Bytes()
	numbers, le := (*[3 * 8]byte)(d.Fixed(3*8)), binary.LittleEndian
	r.version, r.fence, r.deadline = le.Uint64(numbers[0:]), le.Uint64(numbers[8:]), time.Duration(le.Uint64(numbers[16:]))
	var f [3][]byte
	d.Fields(f[:])
	r.owner, r.labels, r.value = f[0], f[1], f[2]
	r.typ = String
	if rest := d.Rest(); len(rest) > 0 {
		r.typ = Type(rest[0])
	}
	return !d.Failed() && r.deadline >= 0 && (!d.More() || len(d.Rest()) == 1 && r.typ != String)
}

// parseForeign is parse for a record from a snapshot or a parcel. It checks the elements of a hash or a list too.
func (r *record) parseForeign(encoded []byte) bool {
	return r.parse(encoded) && r.typ.wellFormed(r.value)
}

func keyOf(encoded []byte) []byte {
	d := newDecoder(encoded)
	return d.Bytes()
}

func deadlineOf(encoded []byte) time.Duration {
	d := newDecoder(encoded)
	d.Bytes()      // key
	d.Fixed(2 * 8) // version and fence
	return time.Duration(d.Uint64())
}

func labelsOf(encoded []byte) Labels {
	d := newDecoder(encoded)
	d.Bytes()      // key
	d.Fixed(3 * 8) // version, fence and deadline
	d.Bytes()      // owner
	return d.Bytes()
}

func (r *record) expired(now time.Duration) bool { return r.deadline != 0 && r.deadline <= now }

// setTTL gives ttl its meaning in an Op.
func (r *record) setTTL(now, ttl time.Duration) {
	switch {
	case ttl == Forever:
		r.deadline = 0
	case ttl > 0:
		r.deadline = now + ttl
	}
}

func (r *record) session(now time.Duration) Session {
	ttl := Forever
	if r.deadline != 0 {
		ttl = max(r.deadline-now, 0)
	}
	return Session{
		Key: r.key, Value: r.value, Owner: r.owner, Labels: r.labels,
		Version: r.version, Fence: r.fence, TTL: ttl, Type: r.typ,
	}
}
