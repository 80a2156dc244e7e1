// Package replies finds where replies of the Redis protocol, and their elements, begin and end. It copies nothing.
// It knows the types that voters send, in both versions of the protocol.
package replies

import (
	"bytes"
	"encoding/binary"
	"errors"
	"iter"
	"math"
	"math/bits"
)

// ErrMalformed means that some bytes are not a reply that a voter could have sent.
var ErrMalformed = errors.New("muster: a reply has the wrong shape: is this a Muster fleet?")

// maxReply is more than a voter sends, and bounds what something else can make its reader hold.
const maxReply = 128 << 20

// Length returns the length of the first reply in buf, or 0 if it is not all there.
func Length(buf []byte) (int, error) { return new(Scanner).Length(buf) }

// A Scanner remembers how much of an unfinished reply it has seen, so that one which comes in many pieces is read once.
type Scanner struct {
	end  int   // of the elements that were whole
	more int64 // how many are due after the next
}

// Length is like the function. After it has returned 0, the next buf must begin with the same bytes.
func (s *Scanner) Length(buf []byte) (int, error) {
	end, more := s.end, s.more
	for ; more >= 0; more-- {
		kind, n, length := Header(buf[end:])
		switch {
		case length < 0 || length == 0 && len(buf) > maxReply || kind != ':' && (n < -1 || n > maxReply-int64(end)):
			return 0, ErrMalformed
		case kind == ':' || n < 0:
		case kind == '$' || kind == '=':
			length += int(n) + len("\r\n")
		case kind == '%':
			more += 2 * n
		default:
			more += n
		}
		if length == 0 || end+length > len(buf) {
			s.end, s.more = end, more
			return 0, nil
		}
		end += length
	}
	*s = Scanner{}
	return end, nil
}

// Elements yields the replies within a whole reply, if that is an array.
func Elements(reply []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		kind, n, start := Header(reply)
		for ; kind == '*' && n > 0; n-- {
			length, _ := Length(reply[start:])
			if !yield(reply[start : start+length]) {
				return
			}
			start += length
		}
	}
}

// Header reads an element's first line: its type, and the number if that type has one.
// The length is 0 if the line is not all there, and -1 if it makes no sense.
func Header(buf []byte) (kind byte, n int64, length int) {
	var line *shortLine
	if len(buf) >= len(line) {
		line = (*shortLine)(buf)
	} else {
		line = new(shortLine)
		copy(line[:], buf)
	}
	kind = line[0]
	if kind != '$' && kind != ':' && kind != '*' {
		return anyHeader(buf)
	}
	switch first, second := line[1]-'0', line[2]-'0'; { // most numbers have one digit or two
	case first > 9:
		return anyHeader(buf)
	case string(line[2:4]) == "\r\n":
		return kind, int64(first), 4
	case second <= 9 && string(line[3:5]) == "\r\n":
		return kind, int64(10*first + second), 5
	}
	n, digits := leadingDigits(line[1:])
	if digits == 8 {
		rest, more := leadingDigits(line[9:])
		n, digits = n*powersOfTen[more]+rest, digits+more
	}
	if string(line[digits+1:digits+3]) != "\r\n" {
		return anyHeader(buf)
	}
	return kind, n, digits + 3
}

// A shortLine has room for a header whose number is too short to overflow.
type shortLine [1 + 16 + len("\r\n")]byte

// anyHeader is Header for the other types, for numbers that are negative or long, and for lines that are cut short or wrong.
func anyHeader(buf []byte) (kind byte, n int64, length int) {
	if len(buf) == 0 {
		return 0, 0, 0
	}
	kind = buf[0]
	switch kind {
	case '+', '-', '_':
		length = bytes.IndexByte(buf, '\n') + 1
		if length > 0 && buf[length-2] != '\r' {
			length = -1
		}
		return kind, 0, length
	case ':', '$', '*', '=', '%', '~':
	default:
		return 0, 0, -1
	}
	i, sign, greatest := 1, int64(1), uint64(math.MaxInt64)
	if len(buf) > 1 && buf[1] == '-' {
		i, sign, greatest = 2, -1, -math.MinInt64
	}
	var size uint64
	for ; i < len(buf) && '0' <= buf[i] && buf[i] <= '9'; i++ {
		next := 10*size + uint64(buf[i]-'0')
		if size > greatest/10 || next > greatest {
			return 0, 0, -1
		}
		size = next
	}
	switch {
	case i+2 > len(buf):
		return 0, 0, 0
	case buf[i] != '\r' || buf[i+1] != '\n':
		return 0, 0, -1
	}
	return kind, sign * int64(size), i + 2
}

var powersOfTen = [...]int64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8}

// leadingDigits returns the number with which eight bytes begin, and how many of them it takes.
func leadingDigits(text []byte) (n int64, digits int) {
	const ones = 0x0101010101010101
	x := binary.LittleEndian.Uint64(text) ^ '0'*ones
	digits = bits.TrailingZeros64((x+(0x80-10)*ones|x)&(0x80*ones)) / 8
	x = (x << uint(64-8*digits) * (10<<8 + 1) >> 8) & 0x00ff00ff00ff00ff // pairs of digits, and then fours
	return int64((x * (100<<16 + 1) >> 16) & 0x0000ffff0000ffff * (10000<<32 + 1) >> 32), digits
}
