package compress

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"example.com/muster/internal/store/binfmt"
)

// A diff makes a value from an older one. It is a series of steps, each of which adds some bytes of its own, moves its
// place in the old value, and copies from there. The move is in zigzag form, and is zero if as many bytes were replaced.
//
//	step  | new bytes | move | how many to copy |
//
// The libraries can take the old value as a dictionary, but indexing it takes ten times as long as all of this.

const (
	word = 8
	// A change that keeps its length is first expected to end within longestField bytes.
	longestField = 80
	// After a change, the two values are expected to agree again within nearby bytes of the same place.
	nearby = 12
	// Now and then a longer stretch is looked for within distant bytes, in case a large part has come or gone.
	distant, distantWord = 1 << 10, 16
)

var le = binary.LittleEndian

// AppendDiff appends a diff that makes value from old. It knows no format, and follows fields that change their length.
// It gives up once the diff is longer than limit, so it spends little on values that have nothing in common.
func AppendDiff(buf, old, value []byte, limit int) (_ []byte, ok bool) {
	limit += len(buf)
	m := matcher{old: old, value: value, searches: 4 + len(value)/distant}
	for at, place := 0, 0; at < len(value); {
		next, from := m.find(at, place, at+limit-len(buf))
		same := commonPrefix(old[from:], value[next:])
		if len(buf)+next-at > limit {
			return buf, false
		}
		buf = binfmt.AppendBytes(buf, value[at:next])
		buf = binary.AppendUvarint(buf, zigzag(from-(place+next-at)))
		buf = binary.AppendUvarint(buf, uint64(same))
		at, place = next+same, from+same
	}
	return buf, len(buf) <= limit
}

type matcher struct {
	old, value []byte
	searches   int // how many more distant ones there may be
}

// find returns where the values next agree, from at in the new one, and about place in the old. If they do not, it returns both ends.
func (m *matcher) find(at, place, giveUp int) (next, from int) {
	old, value := m.old, m.value
	start := min(at, word/2) // a change has about so many bytes at the least
	// Most fields keep their length.
	for i, end := start, min(len(value)-at, len(old)-place, longestField); i+word <= end; i += word {
		if le.Uint64(value[at+i:]) == le.Uint64(old[place+i:]) {
			return m.backUp(at, at+i, place+i)
		}
	}
	for probes, next := 1, at+start; next+word <= len(value) && next <= giveUp; probes++ {
		from := findNear(old, place+next-at, le.Uint64(value[next:]))
		if from < 0 && probes%8 == 0 && m.searches > 0 && next+distantWord <= len(value) {
			m.searches--
			first := min(max(place-distant, 0), len(old))
			if i := bytes.Index(old[first:min(place+distant, len(old))], value[next:next+distantWord]); i >= 0 {
				from = first + i
			}
		}
		if from >= 0 {
			return m.backUp(at, next, from)
		}
		next += word + (next-at)/8
	}
	return m.backUp(at, len(value), len(old))
}

// backUp moves the start of an agreement as far back as it goes.
func (m *matcher) backUp(at, next, from int) (int, int) {
	for next > at && min(next, from) >= word {
		x := le.Uint64(m.value[next-word:]) ^ le.Uint64(m.old[from-word:])
		n := min(bits.LeadingZeros64(x)/8, next-at)
		next, from = next-n, from-n
		if x != 0 {
			break
		}
	}
	return next, from
}

// findNear returns the nearest place at which old has some bytes, or -1.
func findNear(old []byte, place int, wanted uint64) int {
	first := max(place-nearby, 0)
	if first+2*nearby+word > len(old) {
		for i := first; i+word <= len(old); i++ {
			if le.Uint64(old[i:]) == wanted {
				return i
			}
		}
		return -1
	}
	around := (*[2*nearby + word]byte)(old[first:])
	for d := 0; d <= nearby; d++ {
		if le.Uint64(around[nearby+d:]) == wanted {
			return first + nearby + d
		} else if le.Uint64(around[nearby-d:]) == wanted {
			return first + nearby - d
		}
	}
	return -1
}

func commonPrefix(a, b []byte) (n int) {
	for ; n+2*word <= min(len(a), len(b)); n += 2 * word {
		p, q := (*[2 * word]byte)(a[n:]), (*[2 * word]byte)(b[n:])
		low, high := le.Uint64(p[:])^le.Uint64(q[:]), le.Uint64(p[word:])^le.Uint64(q[word:])
		if low|high != 0 {
			same := bits.TrailingZeros64(low)
			return n + (same+same/64*bits.TrailingZeros64(high))/8
		}
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
}

func zigzag(n int) uint64   { return uint64(n<<1) ^ uint64(int64(n)>>63) }
func unzigzag(u uint64) int { return int(u>>1) ^ -int(u&1) }

// A step is one of a diff's.
type step struct {
	fresh      []byte
	move, same int
}

// cut reads the next step. Nearly all have two numbers of one byte, and then one of one or two.
func (s *step) cut(diff []byte) (rest []byte, ok bool) {
	if n := int(diff[0]) + 1; n+2 <= len(diff) {
		isLong := int(diff[n+1] >> 7) // which is too hard to foresee for a branch
		if last := n + 1 + isLong; last < len(diff) && diff[0]|diff[n]|diff[last] < 0x80 {
			s.fresh, s.move, s.same = diff[1:n], unzigzag(uint64(diff[n])), int(diff[n+1]&0x7f)|int(diff[last])<<7&-isLong
			return diff[last+1:], true
		}
	}
	f := binfmt.NewReader(diff)
	s.fresh, s.move, s.same = f.Bytes(), unzigzag(uint64(f.Int(4*MaxText))), f.Int(MaxText)
	return f.Rest(), !f.Failed()
}

// SizeAfter returns the length of the value that a diff makes, unless the diff is malformed or that is over MaxText.
func SizeAfter(diff []byte) (size int, ok bool) {
	var s step
	for ok = true; ok && len(diff) > 0 && size <= MaxText; size += len(s.fresh) + s.same {
		diff, ok = s.cut(diff)
	}
	return size, ok && size <= MaxText
}

// AppendPatched appends the value that a diff makes. The diff must have passed SizeAfter. It fails if the diff reaches outside old.
func AppendPatched(buf, old, diff []byte) (_ []byte, ok bool) {
	var s step
	for place := 0; len(diff) > 0; place += s.same {
		diff, _ = s.cut(diff)
		place += len(s.fresh) + s.move
		if place < 0 || place+s.same > len(old) {
			return buf, false
		}
		buf = append(append(buf, s.fresh...), old[place:place+s.same]...)
	}
	return buf, true
}
