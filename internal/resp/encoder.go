package resp

import (
	"strconv"
	"strings"
)

// An encoder appends replies to a buffer, in one version of the protocol.
type encoder struct {
	buf     *[]byte
	resp3   bool
	service *Service
}

func (e encoder) line(kind byte, n int64) {
	*e.buf = append(strconv.AppendInt(append(*e.buf, kind), n, 10), '\r', '\n')
}

func (e encoder) raw(b []byte) { *e.buf = append(*e.buf, b...) }

func (e encoder) integer(n int64) { e.line(':', n) }

func (e encoder) array(n int) { e.line('*', int64(n)) }

// pairs starts a map, which version 2 flattens to an array.
func (e encoder) pairs(n int) {
	if e.resp3 {
		e.line('%', int64(n))
	} else {
		e.array(2 * n)
	}
}

func (e encoder) bulk(b []byte) {
	e.line('$', int64(len(b)))
	*e.buf = append(append(*e.buf, b...), '\r', '\n')
}

// text appends each string as a bulk string.
func (e encoder) text(each ...string) {
	for _, s := range each {
		e.line('$', int64(len(s)))
		*e.buf = append(append(*e.buf, s...), '\r', '\n')
	}
}

// verbatim appends text that is meant for people, which version 3 marks as such.
func (e encoder) verbatim(s string) {
	if !e.resp3 {
		e.text(s)
		return
	}
	e.line('=', int64(len("txt:")+len(s)))
	*e.buf = append(append(append(*e.buf, "txt:"...), s...), '\r', '\n')
}

// set starts a set, which version 2 sends as an array.
func (e encoder) set(n int) {
	if e.resp3 {
		e.line('~', int64(n))
	} else {
		e.array(n)
	}
}

// cursor appends a number as a bulk string, which is how Redis sends cursors.
func (e encoder) cursor(n uint64) {
	var digits [20]byte
	e.bulk(strconv.AppendUint(digits[:0], n, 10))
}

func (e encoder) boolean(b bool) {
	if b {
		e.integer(1)
	} else {
		e.integer(0)
	}
}

func (e encoder) simple(s string) { *e.buf = append(append(append(*e.buf, '+'), s...), '\r', '\n') }

func (e encoder) ok() { e.simple("OK") }

func (e encoder) null() {
	if e.resp3 {
		*e.buf = append(*e.buf, "_\r\n"...)
	} else {
		*e.buf = append(*e.buf, "$-1\r\n"...)
	}
}

func (e encoder) nullArray() {
	if e.resp3 {
		e.null()
	} else {
		e.array(-1)
	}
}

// A failure is the text of an error reply. Its first word says whether the
// command took effect: see docs/commands.md.
type failure string

// fail appends an error reply made of the parts. They may hold anything, so
// line breaks, which would end the reply early, become spaces.
func (e encoder) fail(f failure, more ...string) {
	word, _, _ := strings.Cut(string(f), " ")
	e.service.stats.Errors[word]++

	start := len(*e.buf)
	buf := append(append(*e.buf, '-'), f...)
	for _, part := range more {
		buf = append(buf, part...)
	}
	for i := start; i < len(buf); i++ {
		if buf[i] == '\r' || buf[i] == '\n' {
			buf[i] = ' '
		}
	}
	*e.buf = append(buf, '\r', '\n')
}

func (e encoder) moved(hashSlot int, addr string) {
	e.fail("MOVED ", strconv.Itoa(hashSlot), " ", addr)
}
