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
	// After a change, the two values are expected to agree again within nearby bytes of the same place.
	nearby = 12
	// Now and then a longer stretch is looked for within distant bytes, in case a large part has come or gone.
	distant, distantWord = 1 << 10, 16
)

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
	for probes, next := 1, at+min(at, word/2); next+word <= len(value) && next <= giveUp; probes++ {
		from := findNear(old, place+next-at, binary.LittleEndian.Uint64(value[next:]))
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
	for next > at && from > 0 && m.value[next-1] == m.old[from-1] {
		next, from = next-1, from-1
	}
	return next, from
}

// findNear returns the nearest place at which old has some bytes, or -1.
func findNear(old []byte, place int, wanted uint64) int {
	has := func(i int) bool { return i >= 0 && i+word <= len(old) && binary.LittleEndian.Uint64(old[i:]) == wanted }
	if has(place) {
		return place
	}
	for d := 1; d <= nearby; d++ {
		if has(place + d) {
			return place + d
		} else if has(place - d) {
			return place - d
		}
	}
	return -1
}

func commonPrefix(a, b []byte) (n int) {
	end := min(len(a), len(b))
	for ; n+word <= end; n += word {
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}

func zigzag(n int) uint64   { return uint64(n<<1) ^ uint64(int64(n)>>63) }
func unzigzag(u uint64) int { return int(u>>1) ^ -int(u&1) }

// SizeAfter returns the length of the value that a diff makes, unless the diff is malformed or that is over MaxText.
func SizeAfter(diff []byte) (size int, ok bool) {
	f := binfmt.NewReader(diff)
	for f.More() && size <= MaxText {
		size += len(f.Bytes())
		f.Int(4 * MaxText)
		size += f.Int(MaxText)
	}
	return size, f.Complete() && size <= MaxText
}

// AppendPatched appends the value that a diff makes. The diff must have passed SizeAfter. It fails if the diff reaches outside old.
func AppendPatched(buf, old, diff []byte) (_ []byte, ok bool) {
	for f, place := binfmt.NewReader(diff), 0; f.More(); {
		fresh := f.Bytes()
		place += len(fresh) + unzigzag(f.Number())
		same := int(f.Number())
		if place < 0 || place+same > len(old) {
			return buf, false
		}
		buf = append(append(buf, fresh...), old[place:place+same]...)
		place += same
	}
	return buf, true
}
