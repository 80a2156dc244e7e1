package session

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"strconv"

	"example.com/muster/internal/store/keyspace"
)

// How a pool's values are written. A value is a form and a number. keyspace/pools.go has the form of its alias.

// MaxPoolName leaves room in an alias for the name twice, and a value.
const MaxPoolName = 400

type family uint8

// These are stored: never renumber them.
const (
	integers family = iota + 1
	ipv4Addresses
	ipv6Prefixes
)

// A valueForm is what all the values of a pool share.
type valueForm struct {
	family family
	// length is that of IPv6 prefixes. Their last 64 bits are the number, and high has the others.
	length uint8
	high   uint64
}

const formBytes = 1 + 1 + 8

func (f valueForm) appendTo(buf []byte) []byte {
	return binary.BigEndian.AppendUint64(append(buf, byte(f.family), f.length), f.high)
}

func formAt(encoded []byte) valueForm {
	return valueForm{family(encoded[0]), encoded[1], binary.BigEndian.Uint64(encoded[2:])}
}

// has reports whether the form is a real one, with a value of this number.
func (f valueForm) has(number uint64) bool {
	form, n, ok := parseValue(f.appendValue(nil, number))
	return ok && form == f && n == number
}

func (f valueForm) appendValue(buf []byte, number uint64) []byte {
	var b [16]byte
	switch f.family {
	case ipv4Addresses:
		binary.BigEndian.PutUint32(b[:], uint32(number))
		return netip.AddrFrom4([4]byte(b[:])).AppendTo(buf)
	case ipv6Prefixes:
		a := f.address(number)
		binary.BigEndian.PutUint64(b[:], a.high)
		binary.BigEndian.PutUint64(b[8:], a.low)
		return netip.PrefixFrom(netip.AddrFrom16(b), int(f.length)).AppendTo(buf)
	}
	return strconv.AppendUint(buf, number, 10)
}

type ipv6Address struct{ high, low uint64 }

// address returns the first of an IPv6 prefix.
func (f valueForm) address(number uint64) ipv6Address {
	if shift := 128 - f.length; shift < 64 {
		return ipv6Address{f.high<<shift | number>>(64-shift), number << shift}
	}
	return ipv6Address{number << (64 - f.length), 0}
}

// filledAfter returns the last address of a's prefix of some length.
func (a ipv6Address) filledAfter(length uint8) ipv6Address {
	return ipv6Address{a.high | math.MaxUint64>>length, a.low | math.MaxUint64>>(max(length, 64)-64)}
}

// ipv6Value returns the prefix of some length that has an address.
func ipv6Value(a ipv6Address, length uint8) (f valueForm, number uint64) {
	if shift := 128 - length; shift < 64 {
		return valueForm{ipv6Prefixes, length, a.high >> shift}, a.high<<(64-shift) | a.low>>shift
	}
	return valueForm{ipv6Prefixes, length, 0}, a.high >> (64 - length)
}

func parseValue(text []byte) (f valueForm, number uint64, ok bool) {
	switch {
	case bytes.IndexByte(text, ':') >= 0:
		prefix, err := netip.ParsePrefix(string(text))
		if err != nil || prefix != prefix.Masked() {
			return f, 0, false
		}
		b := prefix.Addr().As16()
		f, number = ipv6Value(ipv6Address{binary.BigEndian.Uint64(b[:]), binary.BigEndian.Uint64(b[8:])}, uint8(prefix.Bits()))
		return f, number, true
	case bytes.IndexByte(text, '.') >= 0:
		addr, err := netip.ParseAddr(string(text))
		b := addr.As16()
		return valueForm{family: ipv4Addresses}, uint64(binary.BigEndian.Uint32(b[12:])), err == nil
	}
	number, err := strconv.ParseUint(string(text), 10, 64)
	return valueForm{family: integers}, number, err == nil
}

// CheckPoolName says what is wrong with a name for a pool, if anything is.
func CheckPoolName(name []byte) error {
	switch {
	case len(name) == 0 || len(name) > MaxPoolName:
		return errors.New("a pool's name must have 1 to 400 bytes")
	case keyspace.ThroughHashTag(name) == nil && bytes.ContainsAny(name, "{}"):
		return errors.New("a pool's name may have braces only if it has a {hash tag}")
	case !bytes.Equal(poolOfStem(name), name):
		return errors.New("a name of the form x{x} is kept for the aliases of the pool x: choose another")
	}
	return nil
}

func poolOfStem(stem []byte) []byte {
	name, tag, _ := bytes.Cut(stem, []byte("{"))
	if tag, closed := bytes.CutSuffix(tag, []byte("}")); closed && bytes.Equal(name, tag) {
		return name
	}
	return stem
}

// PoolValueOf returns the value in the alias of a pool's value.
func PoolValueOf(alias []byte) []byte {
	return alias[bytes.LastIndexByte(alias, '@')+len(keyspace.PoolMark):]
}

// RespeltValue returns the value in such an alias as a pool would write it, or nil if it is no value or is written so already.
func RespeltValue(alias []byte) []byte {
	_, text, _ := bytes.Cut(alias[max(bytes.LastIndexByte(alias, '@'), 0):], []byte(keyspace.PoolMark))
	form, number, ok := parseValue(text)
	if respelt := form.appendValue(nil, number); ok && !bytes.Equal(respelt, text) {
		return respelt
	}
	return nil
}

// A pooled is the alias of a pool's value, taken apart.
type pooled struct {
	stem   []byte
	form   valueForm
	number uint64
}

// parsePooled goes by the name alone. It does not matter whether there is such a pool, or how the alias was reserved.
func parsePooled(alias []byte) (p pooled, ok bool) {
	at := bytes.LastIndexByte(alias, '@')
	if at < 0 || !bytes.HasPrefix(alias[at:], []byte(keyspace.PoolMark)) || keyspace.ThroughHashTag(alias[:at]) == nil {
		return p, false
	}
	var canonical [64]byte
	value := alias[at+len(keyspace.PoolMark):]
	p.stem = alias[:at]
	p.form, p.number, ok = parseValue(value)
	return p, ok && bytes.Equal(p.form.appendValue(canonical[:0], p.number), value)
}

// HasPoolMark reports whether an alias has what sets those of pools apart, whatever else it has.
func HasPoolMark(alias []byte) bool { return bytes.Contains(alias, []byte(keyspace.PoolMark)) }

// IsPooled reports whether an alias has the form of a pool's.
func IsPooled(alias []byte) bool {
	_, ok := parsePooled(alias)
	return ok
}

func (p pooled) appendAlias(buf []byte) []byte {
	return p.form.appendValue(append(append(buf, p.stem...), keyspace.PoolMark...), p.number)
}

// A PoolSpace names the aliases that differ only in their number. Spaces sort by hash slot:
//
//	| hash slot (2) | form (10) | stem |
type PoolSpace string

const stemOffset = 2 + formBytes

func (p pooled) space() PoolSpace {
	var room [128]byte
	return PoolSpace(append(p.form.appendTo(binary.BigEndian.AppendUint16(room[:0], uint16(keyspace.HashSlot(p.stem)))), p.stem...))
}

func (s PoolSpace) hashSlot() int { return int(s[0])<<8 | int(s[1]) }

func (s PoolSpace) form() valueForm { return formAt([]byte(s[2:stemOffset])) }

// Alias returns that of one number. The space must be one that this process's store has listed.
func (s PoolSpace) Alias(number uint64) string {
	return string(pooled{[]byte(s[stemOffset:]), s.form(), number}.appendAlias(nil))
}

// parseRange takes a pool's first and last value.
func parseRange(first, last []byte) (d definition, _ error) {
	var lastForm valueForm
	var firstOK, lastOK bool
	d.form, d.first, firstOK = parseValue(first)
	lastForm, d.last, lastOK = parseValue(last)
	switch {
	case !firstOK || !lastOK || d.form.family != lastForm.family || d.form.length != lastForm.length:
		return d, errors.New("first and last must both be integers from 0, IPv4 addresses, " +
			"or IPv6 prefixes of one length with no bit set beyond it, such as 2001:db8:0:1::/64")
	case d.form.high > lastForm.high || d.form == lastForm && d.first > d.last:
		return d, errors.New("first must not be above last")
	case d.form != lastForm || d.last-d.first >= math.MaxInt64:
		return d, errors.New("a pool must have fewer than 2^63 values, which differ only in their last 64 bits")
	}
	return d, nil
}
