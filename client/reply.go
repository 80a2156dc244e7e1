package client

import (
	"strings"
	"time"

	"example.com/muster/internal/serve/replies"
)

// A rawReply is a whole reply as it arrived, in version 2 of the Redis protocol.
// Read it with fieldsOf, textOf or numberOf.
type rawReply []byte

var errBadReply = replies.ErrMalformed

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

// stampOf reads the reply to a write.
func stampOf(reply []byte, err error) (Stamp, error) {
	stamp := fieldsOf(reply, &err).stamp()
	return stamp, err
}

// take passes the next element's first line, and returns its number.
func (f *fields) take(want byte) int64 {
	kind, n, length := replies.Header(f.rest)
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
	length, _ := replies.Length(whole)
	elements := whole[len(whole)-len(f.rest) : length]
	f.rest = whole[length:]
	return elements
}

// stamp reads the result of a write.
func (f *fields) stamp() Stamp { return Stamp{Version: f.number(), Fence: f.number()} }

// description reads a session as SESSION.DESCRIBE gives it.
func (f *fields) description() (info Info, value []byte) {
	value, ok := info.read(f.rest)
	if !ok {
		f.rest = nil
		f.take('$') // which fails
	}
	return info, value
}

// readReply is read for a whole reply.
func (info *Info) readReply(reply []byte) (value []byte, ok bool) {
	kind, _, length := replies.Header(reply)
	if kind != '*' {
		return nil, false
	}
	return info.read(reply[length:])
}

// read fills an empty Info from the whole elements of a description. Every read of a session passes here, so it keeps to offsets.
func (info *Info) read(elements []byte) (value []byte, ok bool) {
	c := cursor{text: elements}
	keyStart, keyEnd := c.bulk()
	if start, end := c.bulk(); start > 0 {
		value = elements[start:end:end]
	}
	// The key, owner, tags and aliases are parts of one string, which saves an allocation for each.
	c.text, c.at = elements[c.at:], 0
	var joined strings.Builder
	joined.Grow(len(c.text) + keyEnd - keyStart)
	joined.Write(c.text)
	joined.Write(elements[keyStart:keyEnd])
	labels := joined.String()
	label := func() string {
		start, end := c.bulk()
		return labels[start:end]
	}
	info.Key = labels[len(c.text):]
	info.Version, info.Owner, info.Fence = c.take(':'), label(), c.take(':')
	info.TTL = time.Duration(c.take(':')) * time.Millisecond
	if info.TTL < 0 {
		info.TTL = Forever
	}
	info.Tags = map[string]string{}
	for n := c.take('*'); n > 0; n -= 2 {
		info.addTag(label(), label())
	}
	if n := c.take('*'); n > 0 {
		info.Aliases = make([]string, n)
		for i := range info.Aliases {
			info.Aliases[i] = label()
		}
	}
	return value, !c.failed
}

// A cursor is like fields, with no pointer to write.
type cursor struct {
	text   []byte
	at     int
	failed bool
}

func (c *cursor) take(want byte) int64 {
	kind, n, length := replies.Header(c.text[c.at:])
	if kind != want {
		c.at, c.failed = len(c.text), true
		return -1
	}
	c.at += length
	return n
}

// bulk returns where the next string is, or zeros if it is null.
func (c *cursor) bulk() (start, end int) {
	n := int(c.take('$'))
	if n < 0 {
		return 0, 0
	}
	start, end = c.at, c.at+n
	c.at = end + len("\r\n")
	return start, end
}
