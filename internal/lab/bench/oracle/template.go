package oracle

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"
	"strings"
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
	room   int // is enough to fill it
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
	before literal // the text that leads up to it
	form   form
	n      int
	words  []literal
	shared bool
	pace   int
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
	const longestNumber = 20
	for t.room = len(text) + slack; strings.Contains(text, "<"); {
		before, rest, _ := strings.Cut(text, "<")
		inside, rest, _ := strings.Cut(rest, ">")
		f := compileField(before, strings.Fields(inside))
		t.fields, text = append(t.fields, f), rest
		t.room += map[form]int{hexadecimal: f.n, decimal: f.n, number: longestNumber, uuid: 36, partNumber: longestNumber}[f.form]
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
	buf = slices.Grow(buf, t.room)
	out, at := buf[start:start+t.room], 0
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
			digits := out[at : at+f.n]
			for i := range digits {
				var digit uint64
				digit, x = bits.Mul64(x, 10)
				digits[i] = '0' + byte(digit)
			}
			at += f.n
		case number:
			at = putNumber(out, at, x>>(64-f.n))
		case uuid:
			y := source.next()
			id := (*[36 + slack]byte)(out[at:])[:]
			putHex(id, 0, x, 8)
			putHex(id, 9, x>>32, 4)
			putHex(id, 15, x>>48, 3)
			putHex(id, 19, y>>50|0x8000, 4)
			at += putHex(id, 24, y, 12)
			id[8], id[13], id[14], id[18], id[23] = '-', '-', '4', '-', '-'
		case word:
			choice, _ := bits.Mul64(x, uint64(len(f.words)))
			at = f.words[choice].put(out, at)
		case partNumber:
			at = putNumber(out, at, uint64(part))
		}
	}
	return buf[:start+t.end.put(out, at)]
}

// Each piece is put in place in whole words, which takes no call. So it may write up to slack bytes past its end.
const slack = 16

// A literal is text that is padded for that.
type literal struct {
	blocks [][slack]byte
	length int
}

func literalOf(text string) literal {
	l := literal{make([][slack]byte, (len(text)+slack-1)/slack), len(text)}
	for i := range l.blocks {
		copy(l.blocks[i][:], text[i*slack:])
	}
	return l
}

// put returns where the text ends, as do those below.
func (l *literal) put(out []byte, at int) int {
	for i := range l.blocks {
		*(*[slack]byte)(out[at+i*slack:]) = l.blocks[i]
	}
	return at + l.length
}

// putNumber puts one of up to 16 decimal digits.
func putNumber(out []byte, at int, n uint64) int {
	const half = 100_000_000
	if n >= half {
		at = putNumber(out, at, n/half)
		binary.LittleEndian.PutUint64(out[at:], decimalDigits(n%half)+'0'*ones)
		return at + 8
	}
	digits := decimalDigits(n)
	zeros := bits.TrailingZeros64(digits|1<<56) / 8
	binary.LittleEndian.PutUint64(out[at:], digits>>(8*zeros)+'0'*ones)
	return at + 8 - zeros
}

const ones = 0x0101010101010101

// decimalDigits spreads the eight digits of a number over as many bytes, the first in the lowest. It divides by multiplying.
func decimalDigits(n uint64) uint64 {
	fours := n/10_000 | n%10_000<<32
	hundreds := fours * 10486 >> 20 & 0x0000007f0000007f
	twos := hundreds | (fours-100*hundreds)<<16
	tens := twos * 103 >> 10 & 0x000f000f000f000f
	return tens | (twos-10*tens)<<8
}

// putHex puts the last n digits of x, where n is at most 16.
func putHex(out []byte, at int, x uint64, n int) int {
	x <<= 64 - 4*n
	binary.BigEndian.PutUint64(out[at:], hexDigits(x>>32))
	if n > 8 {
		binary.BigEndian.PutUint64(out[at+8:], hexDigits(x&0xffffffff))
	}
	return at + n
}

func appendHex(buf []byte, x uint64, n int) []byte {
	var digits [16]byte
	return append(buf, digits[:putHex(digits[:], 0, x, n)]...)
}

// hexDigits spreads 32 bits over eight bytes, and turns each into its digit. Package hex makes two at a time.
func hexDigits(x uint64) uint64 {
	x = (x<<16 | x) & 0x0000ffff0000ffff
	x = (x<<8 | x) & 0x00ff00ff00ff00ff
	x = (x<<4 | x) & (0x0f * ones)
	letters := (x + 6*ones) >> 4 & ones
	return x + '0'*ones + letters*('a'-'9'-1)
}
