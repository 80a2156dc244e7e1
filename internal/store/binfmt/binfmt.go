// Package binfmt writes and reads the fields of Muster's binary formats. A number
// is an unsigned varint, and bytes of no fixed size follow their length. Rare fields are JSON.
package binfmt

import "encoding/binary"

// AppendNumbers appends each number to buf.
func AppendNumbers(buf []byte, numbers ...uint64) []byte {
	for _, n := range numbers {
		buf = binary.AppendUvarint(buf, n)
	}
	return buf
}

// AppendBytes appends data to buf, after its length.
func AppendBytes(buf, data []byte) []byte {
	if len(data) == 0 { // as most of an op's fields are, and copying nothing still costs a call
		return append(buf, 0)
	}
	return append(binary.AppendUvarint(buf, uint64(len(data))), data...)
}

// A Reader consumes fields from untrusted input, without copying them. After its
// first failure it returns zeros, so a caller need only check at the end.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader returns a reader of input.
func NewReader(input []byte) Reader { return Reader{rest: input} }

// Rest returns the input that has yet to be read.
func (r *Reader) Rest() []byte { return r.rest }

// More reports whether any input is left. It is false after a failure.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Failed reports whether a field was cut short, or a requirement was not met.
func (r *Reader) Failed() bool { return r.failed }

// Complete reports whether all the input has been read without a failure.
func (r *Reader) Complete() bool { return !r.failed && !r.More() }

// Require fails the reader unless ok, which it returns.
func (r *Reader) Require(ok bool) bool {
	if !ok {
		r.rest, r.failed = nil, true
	}
	return ok
}

// Number reads a number.
func (r *Reader) Number() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 { // as nearly all are
		n := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(n)
	}
	n, size := binary.Uvarint(r.rest)
	if r.Require(size > 0) {
		r.rest = r.rest[size:]
	}
	return n
}

// Numbers fills a slice as a call of Number for each would, in half the instructions.
func (r *Reader) Numbers(numbers []uint64) {
	rest, at := r.rest, 0
	for i := range numbers {
		if at < len(rest) && rest[at] < 0x80 {
			numbers[i], at = uint64(rest[at]), at+1
			continue
		}
		n, size := binary.Uvarint(rest[at:])
		if !r.Require(size > 0) {
			clear(numbers[i:])
			return
		}
		numbers[i], at = n, at+size
	}
	r.rest = rest[at:]
}

// Int reads a number, and fails if it is above limit.
func (r *Reader) Int(limit int) int {
	if n := r.Number(); r.Require(n <= uint64(limit)) {
		return int(n)
	}
	return 0
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte {
	if rest := r.rest; len(rest) > 0 && rest[0] < 0x80 { // as in all but long values
		if end := 1 + int(rest[0]); end < len(rest) {
			r.rest = rest[end:]
			return rest[1:end:end]
		}
	}
	size := r.Number()
	if !r.Require(size <= uint64(len(r.rest))) {
		return nil
	}
	field := r.rest[:size:size]
	r.rest = r.rest[size:]
	return field
}

// Fields is Bytes for each of several in a row, and quicker.
func (r *Reader) Fields(fields [][]byte) {
	rest, at := r.rest, 0
	for i := range fields {
		start, end := at+1, len(rest)+1
		if at < len(rest) && rest[at] < 0x80 {
			end = start + int(rest[at])
		} else if at+1 < len(rest) && rest[at+1] < 0x80 {
			start, end = start+1, start+1+int(rest[at]&0x7f)+int(rest[at+1])<<7
		}
		if end <= len(rest) {
			fields[i], at = rest[start:end:end], end
		} else {
			r.rest = rest[at:]
			fields[i] = r.Bytes()
			rest, at = r.rest, 0
		}
	}
	r.rest = rest[at:]
}

// Fixed reads a field of a known size. It returns that many bytes even if it fails, so size must be small.
func (r *Reader) Fixed(size int) []byte {
	if !r.Require(size <= len(r.rest)) {
		return make([]byte, size)
	}
	field := r.rest[:size:size]
	r.rest = r.rest[size:]
	return field
}

// Byte reads one byte.
func (r *Reader) Byte() byte { return r.Fixed(1)[0] }

// Uint32 reads four bytes, in little-endian order.
func (r *Reader) Uint32() uint32 { return binary.LittleEndian.Uint32(r.Fixed(4)) }

// Uint64 reads eight bytes, in little-endian order.
func (r *Reader) Uint64() uint64 { return binary.LittleEndian.Uint64(r.Fixed(8)) }
