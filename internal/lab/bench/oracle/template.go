package oracle

import (
	"encoding/binary"
	"encoding/hex"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/store/binfmt"
)

// A template is text with fields. Each field ends with its pace.
//
//	<hex N pace>            N hexadecimal digits
//	<digits N pace>         N decimal digits, at most 16
//	<shared-hex N pace>     the same, but one of only 64 values, as are the names of a core's own functions
//	<shared-digits N pace>
//	<number N pace>         a decimal number of N bits, whose length therefore varies
//	<uuid pace>
//	<one|other pace>        one of some words
//	<part>                  the number of the part
type template struct {
	fields []field
	end    literal
	usual  int // its mean length when filled
}

// A pace says how often a field changes. In so many percent of writes it gets a value that is new, and
// otherwise it has its key's usual one. So two writes in a row differ in it up to twice as often as that.
const paces = 5

var (
	paceNames = [paces]string{
		"never",     // identities and addresses
		"rarely",    // what an authentication changes
		"sometimes", // what a move to another cell changes
		"often",     // what a new radio connection changes
		"always",    // counters and times
	}
	freshPercent = [paces]uint64{0, 3, 15, 50, 100}
)

type field struct {
	form   form
	shared bool
	pace   int
	n      int
	words  []literal
	before literal // the text that leads up to it
}

type form uint8

const (
	hexadecimal form = iota
	decimal
	number
	uuid
	word
	partNumber
)

var forms = map[string]form{"hex": hexadecimal, "digits": decimal, "number": number, "uuid": uuid, "part": partNumber}

func compile(text string) (t template) {
	for strings.Contains(text, "<") {
		before, rest, _ := strings.Cut(text, "<")
		inside, rest, _ := strings.Cut(rest, ">")
		f := compileField(before, strings.Fields(inside))
		t.fields, text = append(t.fields, f), rest
	}
	t.end = literalOf(text)
	const samples = 256
	var filled []byte
	for i := range uint64(samples) {
		n := newNoise(i, 0, 0)
		filled = t.fill(filled, 1, &[paces]noise{noise(n.next()), noise(n.next()), noise(n.next()), noise(n.next()), noise(n.next())})
	}
	t.usual = len(filled) / samples
	return t
}

func compileField(before string, terms []string) field {
	name, shared := strings.CutPrefix(terms[0], "shared-")
	f := field{before: literalOf(before), shared: shared}
	var known bool
	if f.form, known = forms[name]; !known {
		f.form = word
		for choice := range strings.SplitSeq(name, "|") {
			f.words = append(f.words, literalOf(choice))
		}
	}
	if len(terms) > 1 {
		f.pace = slices.Index(paceNames[:], terms[len(terms)-1])
		f.n, _ = strconv.Atoi(terms[1]) // some forms have none
	}
	return f
}

// fill draws each field from the source of its pace.
func (t *template) fill(buf []byte, part int, sources *[paces]noise) []byte {
	start := len(buf)
	buf = slices.Grow(buf, len(sheet{}))
	out, at := (*sheet)(buf[start:cap(buf)]), 0
	for i := range t.fields {
		f := &t.fields[i]
		source := &sources[f.pace]
		x := source.next()
		if f.shared {
			x = scramble(scramble(x % 64))
		}
		switch at = f.before.put(out, at); f.form {
		case hexadecimal:
			n := f.n
			for ; n > 16; n -= 16 {
				at = putHex(out, at, source.next(), 16)
			}
			at = putHex(out, at, x, n)
		case decimal:
			for i := 0; i < f.n; i += 8 {
				var digits uint64
				digits, x = bits.Mul64(x, eightDigits)
				out.putWord(at+i, binfmt.SplitDigits(digits)+'0'*ones)
			}
			at += f.n
		case number:
			at = putNumber(out, at, x>>(uint(64-f.n)%64))
		case uuid:
			y := source.next()
			for i, digits := range [...]uint64{x, x >> 32, x>>48&0xfff | 0x4000, y>>50 | 0x8000} {
				at = putHex(out, at, digits, max(8-4*i, 4))
				out.from(at)[0] = '-'
				at++
			}
			at = putHex(out, at, y, 12)
		case word:
			choice, _ := bits.Mul64(x, uint64(len(f.words)))
			at = f.words[choice].put(out, at)
		case partNumber:
			at = putNumber(out, at, uint64(part))
		}
	}
	return buf[:start+t.end.put(out, at)]
}

// A sheet is the room for one filled template, which must be shorter than sheetSize. Each piece is put
// in place in whole words, which takes no call and no check of bounds. So it may write up to slack bytes past its end.
type sheet [sheetSize + slack]byte

const sheetSize, slack = 1024, 96

func (s *sheet) from(at int) *[slack]byte { return (*[slack]byte)(s[at&(sheetSize-1):]) }

func (s *sheet) putWord(at int, word uint64) { binary.LittleEndian.PutUint64(s.from(at)[:], word) }

// A literal is text that is padded for that. Most fit in the head.
type literal struct {
	length int
	head   [32]byte
	tail   [slack - 32]byte
}

func literalOf(text string) literal {
	var padded [slack]byte
	copy(padded[:len(text)], text)
	return literal{len(text), [32]byte(padded[:]), [slack - 32]byte(padded[32:])}
}

// put returns where the text ends, as do those below.
func (l *literal) put(out *sheet, at int) int {
	to, head := out.from(at), l.head
	*(*[32]byte)(to[:]) = head
	if l.length > len(head) {
		copy(to[len(head):], l.tail[:])
	}
	return at + l.length
}

const eightDigits = 100_000_000

// putNumber puts one of up to 16 decimal digits.
func putNumber(out *sheet, at int, n uint64) int {
	if n >= eightDigits {
		at = putNumber(out, at, n/eightDigits)
		out.putWord(at, binfmt.SplitDigits(n%eightDigits)+'0'*ones)
		return at + 8
	}
	digits := binfmt.SplitDigits(n)
	zeros := bits.TrailingZeros64(digits|1<<56) / 8
	out.putWord(at, digits>>(8*zeros&63)+'0'*ones)
	return at + 8 - zeros
}

const ones = 0x0101010101010101

// putHex puts the last n digits of x, where n is from 1 to 16.
func putHex(out *sheet, at int, x uint64, n int) int {
	x <<= uint(64-4*n) % 64
	out.putWord(at, hexDigits(x>>32))
	if n > 8 {
		out.putWord(at+8, hexDigits(x))
	}
	return at + n
}

// hexDigits spreads the eight digits of the low 32 bits over as many bytes, the first in the lowest.
func hexDigits(x uint64) uint64 {
	t := &hexPairs
	return uint64(t[byte(x>>24)]) | uint64(t[byte(x>>16)])<<16 | uint64(t[byte(x>>8)])<<32 | uint64(t[byte(x)])<<48
}

var hexPairs = func() (pairs [256]uint16) {
	for b := range pairs {
		pairs[b] = binary.LittleEndian.Uint16(hex.AppendEncode(nil, []byte{byte(b)}))
	}
	return pairs
}()
