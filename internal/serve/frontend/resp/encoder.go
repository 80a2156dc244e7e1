package resp

import (
	"strconv"
	"strings"
)

// An Encoder appends replies to a buffer, in one version of the protocol.
// It has four fields because Go keeps no larger struct in registers, and would copy it through memory for each call.
type Encoder struct {
	Buf   *[]byte
	codec *Codec
	resp3 bool
	redirects
}

// redirects says how Moved answers.
type redirects struct {
	// NoRedirects has Moved answer TRYAGAIN, for a client that would take a redirect for success.
	NoRedirects bool
	// KeepWatcher has Moved answer CLUSTERDOWN, for a client that would follow a redirect and leave its WATCH behind.
	KeepWatcher bool
	// KeepBrackets has Moved write an IPv6 address as Go does, for the Go client. Redis writes no brackets.
	KeepBrackets bool
}

func (e Encoder) line(kind byte, n int64) { *e.Buf = appendLine(*e.Buf, kind, n) }

// Raw appends replies that are already encoded.
func (e Encoder) Raw(b []byte) { *e.Buf = append(*e.Buf, b...) }

// Integer appends a number.
func (e Encoder) Integer(n int64) { e.line(':', n) }

// Array starts an array of the next n replies.
func (e Encoder) Array(n int) { e.line('*', int64(n)) }

// Pairs starts a map, which version 2 flattens to an array.
func (e Encoder) Pairs(n int) {
	if e.resp3 {
		e.line('%', int64(n))
	} else {
		e.Array(2 * n)
	}
}

// Bulk appends a string of any bytes.
func (e Encoder) Bulk(b []byte) { *e.Buf = appendBulk(*e.Buf, b) }

// Text appends each string as a bulk string.
func (e Encoder) Text(each ...string) {
	for _, s := range each {
		*e.Buf = appendBulk(*e.Buf, s)
	}
}

// Verbatim appends text that is meant for people, which version 3 marks as such.
func (e Encoder) Verbatim(s string) {
	if !e.resp3 {
		e.Text(s)
		return
	}
	e.line('=', int64(len("txt:")+len(s)))
	*e.Buf = append(append(append(*e.Buf, "txt:"...), s...), '\r', '\n')
}

// Set starts a set, which version 2 sends as an array.
func (e Encoder) Set(n int) {
	if e.resp3 {
		e.line('~', int64(n))
	} else {
		e.Array(n)
	}
}

// cursor appends a number as a bulk string, which is how Redis sends cursors.
func (e Encoder) cursor(n uint64) {
	var digits [20]byte
	e.Bulk(strconv.AppendUint(digits[:0], n, 10))
}

func (e Encoder) boolean(b bool) {
	if b {
		e.Integer(1)
	} else {
		e.Integer(0)
	}
}

// Simple appends a short string that has no line break.
func (e Encoder) Simple(s string) { *e.Buf = append(append(append(*e.Buf, '+'), s...), '\r', '\n') }

// OK appends the usual reply to a success.
func (e Encoder) OK() { e.Simple("OK") }

// Null appends a missing value.
func (e Encoder) Null() {
	if e.resp3 {
		*e.Buf = append(*e.Buf, "_\r\n"...)
	} else {
		*e.Buf = append(*e.Buf, "$-1\r\n"...)
	}
}

// NullArray appends a missing array.
func (e Encoder) NullArray() {
	if e.resp3 {
		e.Null()
	} else {
		e.Array(-1)
	}
}

// A Failure is the text of an error reply. Its first word says whether the
// command took effect: see docs/reference/commands.md.
type Failure string

// Fail appends an error reply made of the parts. They may hold anything, so
// line breaks, which would end the reply early, become spaces.
func (e Encoder) Fail(f Failure, more ...string) {
	word, _, _ := strings.Cut(string(f), " ")
	e.codec.Errors[word]++

	start := len(*e.Buf)
	buf := append(append(*e.Buf, '-'), f...)
	for _, part := range more {
		buf = append(buf, part...)
	}
	for i := start; i < len(buf); i++ {
		if buf[i] == '\r' || buf[i] == '\n' {
			buf[i] = ' '
		}
	}
	*e.Buf = append(buf, '\r', '\n')
}

// reloadAndWatchAgain begins the error that takes the place of a redirect. An address follows it.
const reloadAndWatchAgain = "TRYAGAIN go-redis could take a redirect within Watch for success: call ReloadState, and Watch again. The key is served at "

// unwatchFirst is the same for KeepWatcher. After most other words, phpredis would say that the key is absent.
const unwatchFirst = "CLUSTERDOWN the watched keys are no longer served here: send UNWATCH, and start again from WATCH. The key is served at "

// Moved redirects the client.
func (e Encoder) Moved(hashSlot int, addr string) {
	if e.NoRedirects {
		e.Fail(reloadAndWatchAgain, addr)
		return
	} else if e.KeepWatcher {
		e.Fail(unwatchFirst, addr)
		return
	}
	if !e.KeepBrackets && strings.HasPrefix(addr, "[") {
		addr = strings.Replace(addr[1:], "]", "", 1)
	}
	e.Fail("MOVED ", strconv.Itoa(hashSlot), " ", addr)
}

// Mistake replies with the error of a call that has failed.
func (e Encoder) Mistake(cmd *Command, call *Call) {
	if call.Misused {
		e.Fail(call.Failure, "; usage: ", cmd.Name, " ", cmd.Usage)
	} else {
		e.Fail(call.Failure)
	}
}

// Progress is how far the reply to one command has got, if it has many ops.
// The voter answers a request in one go, so nothing is sent in between.
type Progress struct {
	Answered, Of int
	Found        int64 // ops that ended OK
	Start        int   // where the reply starts in its buffer
	GivenUp      bool
}
