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
	end    string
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
	before string // the text that leads up to it
	form   form
	n      int
	words  []string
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
	for t.end = text; strings.Contains(t.end, "<"); {
		before, rest, _ := strings.Cut(t.end, "<")
		inside, rest, _ := strings.Cut(rest, ">")
		t.fields, t.end = append(t.fields, compileField(before, strings.Fields(inside))), rest
	}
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
	f := field{before: before, shared: shared}
	var known bool
	if f.form, known = forms[name]; !known {
		f.form, f.words = word, strings.Split(name, "|")
	}
	if len(terms) > 1 {
		f.pace = slices.Index(paceNames[:], terms[len(terms)-1])
		f.n, _ = strconv.Atoi(terms[1]) // some forms have none
	}
	return f
}

// fill draws each field from the source of its pace.
func (t *template) fill(buf []byte, part int, sources *[paces]noise) []byte {
	for i := range t.fields {
		f := &t.fields[i]
		source := &sources[f.pace]
		x := source.next()
		if f.shared {
			x = scramble(scramble(x % 64))
		}
		switch buf = append(buf, f.before...); f.form {
		case hexadecimal:
			n := f.n
			for ; n > 16; n -= 16 {
				buf = appendHex(buf, source.next(), 16)
			}
			buf = appendHex(buf, x, n)
		case decimal:
			for range f.n {
				var digit uint64
				digit, x = bits.Mul64(x, 10)
				buf = append(buf, '0'+byte(digit))
			}
		case number:
			buf = strconv.AppendUint(buf, x>>(64-f.n), 10)
		case uuid:
			y := source.next()
			buf = appendHex(append(appendHex(buf, x, 8), '-'), x>>32, 4)
			buf = appendHex(append(buf, "-4"...), x>>48, 3)
			buf = appendHex(append(buf, '-'), y>>50|0x8000, 4)
			buf = appendHex(append(buf, '-'), y, 12)
		case word:
			choice, _ := bits.Mul64(x, uint64(len(f.words)))
			buf = append(buf, f.words[choice]...)
		case partNumber:
			buf = strconv.AppendInt(buf, int64(part), 10)
		}
	}
	return append(buf, t.end...)
}

// appendHex appends the last n digits of x, where n is at most 16.
func appendHex(buf []byte, x uint64, n int) []byte {
	x <<= 64 - 4*n
	length := len(buf) + n
	buf = binary.BigEndian.AppendUint64(buf, hexDigits(x>>32))
	if n > 8 {
		buf = binary.BigEndian.AppendUint64(buf, hexDigits(x&0xffffffff))
	}
	return buf[:length]
}

// hexDigits spreads 32 bits over eight bytes, and turns each into its digit. Package hex makes two at a time.
func hexDigits(x uint64) uint64 {
	const ones = 0x0101010101010101
	x = (x<<16 | x) & 0x0000ffff0000ffff
	x = (x<<8 | x) & 0x00ff00ff00ff00ff
	x = (x<<4 | x) & (0x0f * ones)
	letters := (x + 6*ones) >> 4 & ones
	return x + '0'*ones + letters*('a'-'9'-1)
}
