package routes

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"hash"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// A datagram is a run of records, signed with the fleet's key:
//
//	datagram  format:1  record...  HMAC-SHA256:16
//	route     1  group:v  era:v  term-era:v  roster:v  leader<<5|moved:1  addr...  Ed25519:64
//	digest    2  isAnswer:1  128 x hash:4
//	seeking   3  group:v  addr
//	seen      4  group:v  addr
//	total     5  hash:4
//	owner     6  as a route, but before the signature:  moves:v  length:v  claims  deed:64
//	forgery   7
//	addr      length:1  bytes
//
// Sizes are in bytes, and v is a uvarint. A route carries an address for each
// bit set in moved: the slots that are not where fleet.toml puts them. A record about
// a group that is not yet in this voter's fleet.toml is skipped.
//
// Datagrams are not encrypted, since addresses are no secret. A replayed one
// says nothing that was not once true.
const (
	format = 2

	maxDatagram = 1350 // passes through common tunnels unfragmented
	// maxFragmented bounds the datagram of one route with both long addresses and many claims.
	maxFragmented = 4096
	maxAddr       = 240
	macSize       = 16
)

const (
	kindRoute = 1 + iota
	kindDigest
	kindSeeking
	kindSeen
	kindTotal
	kindOwner
	kindForgery
)

var (
	errForged    = errors.New("datagram is not signed with this fleet's key")
	errMalformed = errors.New("malformed datagram")
)

// A message is what one voter has to say to another. It may take several
// datagrams, each of which is a message by itself.
type message struct {
	routes  []groupRoute
	total   uint32 // of the sender's map, after a rumour; zero if absent
	digest  *digest
	seeking []groupAddr // "I am here, and cannot find my group"
	seen    []groupAddr // "try here"
	forgery bool        // "you have sent me a forged route"
}

type groupRoute struct {
	group int
	*Route
}

type groupAddr struct {
	group int
	addr  string
}

// A codec turns messages into datagrams and back.
type codec struct {
	defaults []Route
	mac      hash.Hash
}

func newCodec(key []byte, defaults []Route) *codec {
	return &codec{defaults: defaults, mac: hmac.New(sha256.New, key)}
}

func (c *codec) signature(body []byte) []byte {
	c.mac.Reset()
	c.mac.Write(body)
	return c.mac.Sum(nil)[:macSize]
}

// empty returns a datagram that says nothing.
func (c *codec) empty() []byte { return append([]byte{format}, c.signature([]byte{format})...) }

// encode packs m into as many datagrams as it needs: none if it is empty.
func (c *codec) encode(m message) [][]byte {
	var datagrams [][]byte
	add := func(record []byte) {
		last := len(datagrams) - 1
		if last < 0 || len(datagrams[last])+len(record)+macSize > maxDatagram {
			datagrams = append(datagrams, []byte{format})
			last++
		}
		datagrams[last] = append(datagrams[last], record...)
	}
	var scratch [maxDatagram]byte
	for _, r := range m.routes {
		add(c.appendRoute(scratch[:0], r))
	}
	if m.total != 0 {
		add(binary.LittleEndian.AppendUint32(append(scratch[:0], kindTotal), m.total))
	}
	if m.digest != nil {
		add(appendDigest(scratch[:0], m.digest))
	}
	for _, a := range m.seeking {
		add(appendGroupAddr(scratch[:0], kindSeeking, a))
	}
	for _, a := range m.seen {
		add(appendGroupAddr(scratch[:0], kindSeen, a))
	}
	if m.forgery {
		add([]byte{kindForgery})
	}
	for i, body := range datagrams {
		datagrams[i] = append(body, c.signature(body)...)
	}
	return datagrams
}

func (c *codec) appendRoute(b []byte, r groupRoute) []byte {
	b = append(b, kindRoute)
	if r.statesOwnership() {
		b[len(b)-1] = kindOwner
	}
	b = binfmt.AppendNumbers(b, uint64(r.group), r.Stamp.Era, r.Stamp.Term-r.Stamp.Era, r.Stamp.Roster)
	flags := len(b)
	b = append(b, byte(r.Leader<<slots))
	for slot, addr := range r.Members {
		if addr != c.defaults[r.group].Members[slot] {
			b[flags] |= 1 << slot
			b = appendAddr(b, addr)
		}
	}
	if r.statesOwnership() {
		b = appendOwnership(b, r.Route)
	}
	return append(b, r.signature[:]...)
}

// statesOwnership is false until a move has touched the group, so builds from before moves can read its route.
func (r *Route) statesOwnership() bool { return r.Stamp.Moves != 0 || r.Claims != "" }

func appendOwnership(b []byte, r *Route) []byte {
	b = binfmt.AppendNumbers(b, r.Stamp.Moves, uint64(len(r.Claims)))
	return append(append(b, r.Claims...), r.deed[:]...)
}

func appendDigest(b []byte, d *digest) []byte {
	b = append(b, kindDigest, 0)
	if d.isAnswer {
		b[len(b)-1] = 1
	}
	for _, sum := range d.sums {
		b = binary.LittleEndian.AppendUint32(b, sum)
	}
	return b
}

func appendGroupAddr(b []byte, kind byte, a groupAddr) []byte {
	return appendAddr(binary.AppendUvarint(append(b, kind), uint64(a.group)), a.addr)
}

func appendAddr(b []byte, addr string) []byte {
	return append(append(b, byte(len(addr))), addr...)
}

// decode checks a datagram's signature and parses it. It keeps no reference to
// the datagram. Every group in the result exists, and every route is usable.
func (c *codec) decode(datagram []byte) (message, error) {
	end := len(datagram) - macSize
	if end < 0 || !hmac.Equal(datagram[end:], c.signature(datagram[:end])) {
		return message{}, errForged
	}
	r := reader{binfmt.NewReader(datagram[:end]), c.defaults}
	r.Require(r.Byte() == format)
	var m message
	for r.More() {
		switch kind := r.Byte(); kind {
		case kindRoute, kindOwner:
			if route := r.route(kind); r.knows(route.group) {
				m.routes = append(m.routes, route)
			}
		case kindForgery:
			m.forgery = true
		case kindTotal:
			m.total = r.Uint32()
		case kindDigest:
			m.digest = r.digest()
		case kindSeeking:
			m.seeking = r.appendGroupAddr(m.seeking)
		case kindSeen:
			m.seen = r.appendGroupAddr(m.seen)
		default:
			r.Require(false)
		}
	}
	if r.Failed() {
		return message{}, errMalformed
	}
	return m, nil
}

// A reader consumes a datagram.
type reader struct {
	binfmt.Reader
	defaults []Route
}

func (r *reader) addr() string { return string(r.Fixed(int(r.Byte()))) }
func (r *reader) group() int   { return r.Int(keyspace.HashSlots - 1) }

func (r *reader) knows(group int) bool { return group < len(r.defaults) }

func (r *reader) appendGroupAddr(list []groupAddr) []groupAddr {
	if a := (groupAddr{r.group(), r.addr()}); r.knows(a.group) {
		list = append(list, a)
	}
	return list
}

func (r *reader) route(kind byte) groupRoute {
	group, route := r.group(), new(Route)
	if r.knows(group) {
		route.Members = r.defaults[group].Members
	}
	route.Stamp.Era = r.Number()
	route.Stamp.Term = route.Stamp.Era + r.Number()
	route.Stamp.Roster = r.Number()
	flags := r.Byte()
	route.Leader = int(flags >> slots)
	for slot := range slots {
		if flags&(1<<slot) != 0 {
			route.Members[slot] = r.addr()
		}
	}
	if kind == kindOwner {
		route.Stamp.Moves = r.Number()
		route.Claims = Claims(r.Fixed(int(min(r.Number(), maxFragmented))))
		route.deed = signature(r.Fixed(len(route.deed)))
		_, wellFormed := route.Claims.ranges(group)
		r.Require(wellFormed)
	}
	route.signature = signature(r.Fixed(len(route.signature)))
	r.Require(route.usable() || !r.knows(group))
	return groupRoute{group, route}
}

func (r *reader) digest() *digest {
	d := &digest{isAnswer: r.Byte() != 0}
	for i := range d.sums {
		d.sums[i] = r.Uint32()
	}
	return d
}
