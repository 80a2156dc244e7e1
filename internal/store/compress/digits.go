package compress

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// What differs between sessions is mostly decimal or hexadecimal digits: keys, identities, counters and times. Taking the runs of those
// out of a text halves them, and leaves a text that has long repeats. That saves more than Huffman codes do, and needs no table.
//
//	pieces  | how many plain bytes | those | how many digits follow | ...      each count is one byte
//	digits  two in each byte, the first in the low half. They are 0 to 9, and a to f

const (
	each = 0x0101010101010101
	// slack is how far beyond its end a copy may read and write. See move.
	slack        = 32
	longestPiece = 255
)

// A digitPacker has the memory for taking the digits out of a text.
type digitPacker struct {
	text           []byte // with zeros after it
	inRun          []byte // a bit for each of its bytes
	pieces, digits []byte
}

// pack fills pieces, which are then no longer than the text, and digits. It fails if the text has too few of those.
func (p *digitPacker) pack(text []byte) (ok bool) {
	p.text = append(append(p.text[:0], text...), make([]byte, 2*64)...)
	if p.findRuns() <= len(text)/16 {
		return false
	}
	p.pieces, p.digits = withRoom(p.pieces, len(text)+len(text)/64+8), withRoom(p.digits, len(text)+1)
	written, count := p.split(len(text))
	p.pieces, p.digits = p.pieces[:written], halve(p.digits, count)
	return written <= len(text)
}

// split returns the length of the pieces, and the count of digits.
func (p *digitPacker) split(size int) (written, count int) {
	text, pieces, digits := p.text, p.pieces, p.digits
	for at := 0; at < size; {
		plain := min(p.stretch(at, 0), size-at)
		run := p.stretch(at+plain, ^uint64(0))
		pieces[written] = byte(plain)
		move(pieces, written+1, text, at, plain)
		pieces[written+1+plain] = byte(run)
		move(digits, count, text, at+plain, run)
		at, written, count = at+plain+run, written+plain+2, count+run
	}
	return written, count
}

// stretch returns how many bytes in a row, up to longestPiece, have the same bit in inRun as all of like.
func (p *digitPacker) stretch(at int, like uint64) (n int) {
	for n < longestPiece {
		same := min(bits.TrailingZeros64(le.Uint64(p.inRun[(at+n)>>3:])>>((at+n)&7)^like), 56)
		n += same
		if same < 56 {
			break
		}
	}
	return min(n, longestPiece)
}

// findRuns marks the runs of four digits or more, and returns their total length.
func (p *digitPacker) findRuns() (count int) {
	p.inRun = p.inRun[:0]
	var is, earlier uint64 = digitsIn((*[64]byte)(p.text)), 0
	for text := p.text[64:]; len(text) >= 64; text = text[64:] {
		next := digitsIn((*[64]byte)(text))
		firsts := is & (is>>1 | next<<63) & (is>>2 | next<<62) & (is>>3 | next<<61) // of four in a row
		inRun := firsts | firsts<<1 | firsts<<2 | firsts<<3 | earlier>>63 | earlier>>62 | earlier>>61
		p.inRun, count = le.AppendUint64(p.inRun, inRun), count+bits.OnesCount64(inRun)
		is, earlier = next, firsts
	}
	p.inRun = append(p.inRun, make([]byte, longestPiece/8+2*word)...)
	return count
}

// digitsIn returns a bit for each byte that is a digit.
func digitsIn(text *[64]byte) uint64 {
	return digitsOf(text[0:]) | digitsOf(text[8:])<<8 | digitsOf(text[16:])<<16 | digitsOf(text[24:])<<24 |
		digitsOf(text[32:])<<32 | digitsOf(text[40:])<<40 | digitsOf(text[48:])<<48 | digitsOf(text[56:])<<56
}

// digitsOf is digitsIn for eight bytes. Each sum carries into a byte's top bit if that byte has reached one end of a range.
func digitsOf(text []byte) uint64 {
	const gather = 0x0002040810204081 // moves each byte's top bit to the top byte
	x := binary.LittleEndian.Uint64(text)
	low := x & (0x7f * each)
	is := (low + (0x80-'0')*each) ^ (low + (0x7f-'9')*each) ^ (low + (0x80-'a')*each) ^ (low + (0x7f-'f')*each)
	return is &^ x & (0x80 * each) * gather >> 56
}

// halve packs the first count digits in place. There must be slack after them.
func halve(digits []byte, count int) []byte {
	le.PutUint64(digits[count:count+word], 0)
	for i := 0; i < count; i += word {
		x := le.Uint64(digits[i : i+word])
		x = x&(0x0f*each) + x>>6&each*9
		x = (x | x>>4) & 0x00ff00ff00ff00ff
		x = (x | x>>8) & 0x0000ffff0000ffff
		le.PutUint32(digits[i>>1:i>>1+4], uint32(x|x>>16))
	}
	return digits[:(count+1)/2]
}

// double undoes halve, into buf. Its input and its result have slack in their capacity.
func double(buf, packed []byte) []byte {
	digits, count := withRoom(buf, 2*len(packed)), 2*len(packed)
	for i := 0; i < count; i += word {
		x := uint64(le.Uint32(packed[i>>1 : i>>1+4]))
		x = (x | x<<16) & 0x0000ffff0000ffff
		x = (x | x<<8) & 0x00ff00ff00ff00ff
		x = (x | x<<4) & (0x0f * each)
		le.PutUint64(digits[i:i+word], x+'0'*each+(x+6*each)>>4&each*('a'-'9'-1))
	}
	return digits
}

// join fills a text with what pieces and doubled digits make, and fails if that has another length. All three have slack in their capacity.
func join(text, pieces, digits []byte) (ok bool) {
	var at, written, used int
	for at < len(pieces) {
		plain := int(pieces[at])
		if at+1+plain >= len(pieces) {
			return false
		}
		run := int(pieces[at+1+plain])
		if used+run > len(digits) || written+plain+run > len(text) {
			return false
		}
		move(text, written, pieces, at+1, plain)
		move(text, written+plain, digits, used, run)
		at, written, used = at+plain+2, written+plain+run, used+run
	}
	return written == len(text)
}

// withRoom returns buf with a length of n and slack in its capacity, whatever it then holds.
func withRoom(buf []byte, n int) []byte { return slices.Grow(buf[:0], n+slack)[:n] }

// move copies n bytes between places in two slices, and up to slack more. Exact copies
// of short and varying lengths would spend most of their time on calls and wrong guesses at branches.
func move(to []byte, at int, from []byte, place, n int) {
	for {
		a, b := (*[slack]byte)(to[at:at+slack]), (*[slack]byte)(from[place:place+slack])
		*(*[16]byte)(a[:]), *(*[16]byte)(a[16:]) = [16]byte(b[:]), [16]byte(b[16:])
		if n <= slack {
			return
		}
		at, place, n = at+slack, place+slack, n-slack
	}
}
