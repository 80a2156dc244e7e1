package session

import (
	"encoding/binary"
	"time"
)

// A record is what a table holds under one key. It is kept encoded, in the
// same bytes in memory as in a snapshot:
//
//	key                       a length and bytes
//	version fence deadline    8 bytes each, so that a rewrite keeps its size
//	owner labels value        each a length and bytes
type record struct {
	key, owner, value []byte
	labels            Labels
	version, fence    uint64
	deadline          time.Duration // in log time; zero for none
}

func appendRecord(buf []byte, r *record) []byte {
	buf = appendBytes(buf, r.key)
	for _, v := range [...]uint64{r.version, r.fence, uint64(r.deadline)} {
		buf = binary.LittleEndian.AppendUint64(buf, v)
	}
	return appendBytes(appendBytes(appendBytes(buf, r.owner), r.labels), r.value)
}

// parse points r's fields into encoded, and reports whether it was well formed.
func (r *record) parse(encoded []byte) bool {
	d := decoder{rest: encoded}
	r.key = d.bytes()
	r.version, r.fence, r.deadline = d.fixed64(), d.fixed64(), time.Duration(d.fixed64())
	r.owner, r.labels, r.value = d.bytes(), d.bytes(), d.bytes()
	return !d.bad && !d.more() && r.deadline >= 0
}

func keyOf(encoded []byte) []byte {
	d := decoder{rest: encoded}
	return d.bytes()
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
		Version: r.version, Fence: r.fence, TTL: ttl,
	}
}
