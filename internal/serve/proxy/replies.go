package proxy

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/serve/replies"
)

// Replies are bytes in version 2 of the Redis protocol, as the Go client gets them. The client has
// checked that each is whole and well formed. A reply never changes, so connections may share it.

var (
	ok        = []byte("+OK\r\n")
	null      = []byte("$-1\r\n")
	nullArray = []byte("*-1\r\n")
	null3     = []byte("_\r\n")
)

var oneLine = strings.NewReplacer("\r", " ", "\n", " ")

func failure(text string) []byte { return []byte("-" + oneLine.Replace(text) + "\r\n") }

func line(kind byte, n int64) []byte { return appendLine(nil, kind, n) }

func appendLine(buf []byte, kind byte, n int64) []byte {
	return append(strconv.AppendInt(append(buf, kind), n, 10), '\r', '\n')
}

func integer(n int64) []byte { return line(':', n) }

func bulk[T string | []byte](text T) []byte { return appendBulk(nil, text) }

func appendBulk[T string | []byte](buf []byte, text T) []byte {
	return append(append(appendLine(buf, '$', int64(len(text))), text...), '\r', '\n')
}

func array(replies ...[]byte) []byte {
	return slices.Concat(append([][]byte{line('*', int64(len(replies)))}, replies...)...)
}

// pairs is array for keys and their values, which version 3 sends as a map.
func pairs(resp3 bool, replies ...[]byte) []byte {
	if !resp3 {
		return array(replies...)
	}
	return slices.Concat(append([][]byte{line('%', int64(len(replies)/2))}, replies...)...)
}

func isError(reply []byte) bool { return len(reply) > 0 && reply[0] == '-' }

func firstWord(errorReply []byte) string {
	return string(errorReply[1:bytes.IndexAny(errorReply, " \r")])
}

// textOf returns the bytes of a bulk string.
func textOf(reply []byte) []byte {
	_, n, start := replies.Header(reply)
	return reply[start:][:n]
}

// elements returns the replies in an array.
func elements(reply []byte) [][]byte { return slices.Collect(replies.Elements(reply)) }

// inProtocol returns the reply to a forwarded command in the version that its connection speaks.
func inProtocol(resp3 bool, cmd *command, reply []byte) []byte {
	switch {
	case !resp3 || reply == nil:
		return reply
	case cmd.Name == "HGETALL" && reply[0] == '*':
		return pairs(true, elements(reply)...)
	}
	return withNulls3(reply)
}

func withNulls3(reply []byte) []byte {
	switch {
	case bytes.Equal(reply, null) || bytes.Equal(reply, nullArray):
		return null3
	case reply[0] != '*':
		return reply
	}
	each := elements(reply)
	for i := range each {
		each[i] = withNulls3(each[i])
	}
	return array(each...)
}
