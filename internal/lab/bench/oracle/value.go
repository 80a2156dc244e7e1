package oracle

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// A value is a context (see context.go) or noise. Either describes itself. Noise is:
//
//	| stamp: 8 bytes | noise ... |
//
// The noise is a function of the stamp, the key's identity and the value's length, so a value that
// is damaged, cut short or filed under another key is recognised without keeping a copy.

// MinValueSize leaves room for the stamp and one word of noise.
const MinValueSize = 16

// AppendValue appends the noise of the given size that the write stamped stamp gives to a key.
func AppendValue(buf []byte, identity, stamp uint64, size int) []byte {
	start := len(buf)
	buf = slices.Grow(buf, size+8)[:start+size+8]
	binary.LittleEndian.PutUint64(buf[start:], stamp)
	n := newNoise(identity, stamp, size)
	for rest := buf[start+8:]; len(rest) > 8; rest = rest[8:] {
		binary.LittleEndian.PutUint64(rest, n.next())
	}
	return buf[:start+size]
}

// A Digest stands for a value that is known to be intact. The zero Digest matches none.
type Digest struct{ hash, stamp uint64 }

// Matches reports whether a value is that one. Another passes with a chance of one in 2^64.
func (d Digest) Matches(value []byte) bool { return d.stamp != 0 && xxh3.Hash(value) == d.hash }

// StampOf returns the stamp that a value claims, or 0 if it is too short to have one.
func StampOf(value []byte) uint64 {
	if c, ok := claimedContext(value); ok {
		return c.stamp
	}
	if len(value) < MinValueSize {
		return 0
	}
	return binary.LittleEndian.Uint64(value)
}

// Intact reports whether AppendValue or AppendContext could have made value for this key.
func Intact(value []byte, identity uint64) bool {
	if c, ok := claimedContext(value); ok {
		c.identity = identity
		return c.is(value)
	}
	if len(value) < MinValueSize {
		return false
	}
	n := newNoise(identity, StampOf(value), len(value))
	var differs uint64
	rest := value[8:]
	for ; len(rest) >= 8; rest = rest[8:] {
		differs |= binary.LittleEndian.Uint64(rest) ^ n.next()
	}
	last := n.next()
	for i, b := range rest {
		differs |= uint64(b ^ byte(last>>(8*i)))
	}
	return differs == 0
}

// MostTimes is how many times its median a varied size may be. The least is a quarter.
const MostTimes = 16

// VariedSize gives a key a size of its own, from a log-normal distribution.
func VariedSize(identity uint64, median int) int {
	uniform := float64(newNoise(identity, 0, -1)>>11) / (1 << 52) // from 0 to 2
	return int(float64(median) * min(max(math.Exp(math.Sqrt2*math.Erfinv(uniform-1)), 0.25), MostTimes))
}

// noise is a counter scrambled by one wide multiplication. No word depends on the last, which
// makes it several times as fast as the generators of math/rand.
type noise uint64

func newNoise(identity, stamp uint64, size int) noise {
	return noise(scramble(scramble(scramble(identity)+stamp) + uint64(size)))
}

func (n *noise) next() uint64 {
	*n += 0x9e3779b97f4a7c15
	return scramble(uint64(*n))
}

func scramble(x uint64) uint64 {
	hi, lo := bits.Mul64(x^0xa0761d6478bd642f, x^0xe7037ed1a0b428db)
	return hi ^ lo
}
