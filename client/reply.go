package client

import (
	"bytes"
	"errors"
	"math"
	"time"
)

// A rawReply is a whole reply as it arrived, in version 2 of the Redis protocol.
// Read it with fieldsOf, textOf or numberOf.
type rawReply []byte

var errBadReply = errors.New("muster: a reply has the wrong shape: is this a Muster fleet?")

// maxReply is more than a voter sends, and bounds what something else can make a client hold.
const maxReply = 128 << 20

// replyLength returns the length of the first reply in buf, or 0 if it is not all there.
func replyLength(buf []byte) (int, error) {
	end := 0
	for elements := int64(1); elements > 0; elements-- {
		kind, n, length := header(buf[end:])
		switch {
		case length == 0 && len(buf) <= maxReply:
			return 0, nil
		case length <= 0 || kind != ':' && (n < -1 || n > maxReply-int64(end)):
			return 0, errBadReply
		case kind == '*':
			elements += max(n, 0)
		case kind == '$' && n >= 0:
			length += int(n) + len("\r\n")
		}
		end += length
		if end > len(buf) {
			return 0, nil
		}
	}
	return end, nil
}

// header reads an element's first line: its type, and the number if that type has one.
// The length is 0 if the line is not all there, and -1 if it makes no sense.
func header(buf []byte) (kind byte, n int64, length int) {
	if len(buf) == 0 {
		return 0, 0, 0
	}
	kind = buf[0]
	switch kind {
	case '+', '-':
		length = bytes.IndexByte(buf, '\n') + 1
		if length > 0 && buf[length-2] != '\r' {
			length = -1
		}
		return kind, 0, length
	case ':', '$', '*':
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

// An errorReply is an error that a voter sent.
type errorReply string

func (e errorReply) Error() string { return string(e) }

// errorIn returns the error that a whole reply is, if it is one.
func errorIn(reply []byte) error {
	if reply[0] != '-' {
		return nil
	}
	return errorReply(reply[1 : len(reply)-len("\r\n")])
}

func isNull(reply []byte) bool { return string(reply) == "$-1\r\n" || string(reply) == "*-1\r\n" }

// fields reads the elements of an array reply in turn. One that is missing or
// of another type reads as zero and sets *err, which nested arrays share.
type fields struct {
	rest []byte // whole elements
	err  *error
}

func fieldsOf(reply []byte, err *error) *fields {
	f := fields{reply, err}
	f.take('*')
	return &f
}

// textOf reads a reply that is one string.
func textOf(reply []byte, err error) (string, error) {
	text := (&fields{reply, &err}).text()
	return text, err
}

// numberOf reads a reply that is one integer.
func numberOf(reply []byte, err error) (int64, error) {
	n := (&fields{reply, &err}).number()
	return n, err
}

// take passes the next element's first line, and returns its number.
func (f *fields) take(want byte) int64 {
	kind, n, length := header(f.rest)
	if kind != want {
		f.rest = nil
		if *f.err == nil {
			*f.err = errBadReply
		}
		return -1
	}
	f.rest = f.rest[length:]
	return n
}

func (f *fields) more() bool { return len(f.rest) > 0 }

// bytes returns part of the reply itself.
func (f *fields) bytes() []byte {
	n := f.take('$')
	if n < 0 {
		return nil
	}
	b := f.rest[:n:n]
	f.rest = f.rest[n+2:]
	return b
}

func (f *fields) text() string { return string(f.bytes()) }

func (f *fields) number() int64 {
	if n := f.take(':'); *f.err == nil {
		return n
	}
	return 0
}

func (f *fields) array() *fields { return &fields{f.elements(), f.err} }

func (f *fields) elements() []byte {
	whole := f.rest
	f.take('*')
	if f.rest == nil {
		return nil
	}
	length, _ := replyLength(whole)
	elements := whole[len(whole)-len(f.rest) : length]
	f.rest = whole[length:]
	return elements
}

// stamp reads the result of a write.
func (f *fields) stamp() Stamp { return Stamp{Version: f.number(), Fence: f.number()} }

// description reads a session as SESSION.DESCRIBE gives it.
func (f *fields) description() (info Info, value []byte) {
	info.Key, value = f.text(), f.bytes()
	info.Version, info.Owner, info.Fence = f.number(), f.text(), f.number()
	info.TTL = time.Duration(f.number()) * time.Millisecond
	if info.TTL < 0 {
		info.TTL = Forever
	}
	info.Tags = map[string]string{}
	for tags := f.array(); tags.more(); {
		name := tags.text()
		info.Tags[name] = tags.text()
	}
	for aliases := f.array(); aliases.more(); {
		info.Aliases = append(info.Aliases, aliases.text())
	}
	return info, value
}
