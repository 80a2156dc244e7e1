package client

import "strconv"

// A command is a request in the Redis protocol, built a word at a time.
type command struct {
	words int
	body  []byte // the words as bulk strings, without the header that counts them
}

// add appends words, each a string, a []byte or an integer.
func (c *command) add(words ...any) {
	var digits [20]byte
	body := c.body
	for _, word := range words {
		switch word := word.(type) {
		case string:
			body = appendBulk(body, word)
		case []byte:
			body = appendBulk(body, word)
		case int64:
			body = appendBulk(body, strconv.AppendInt(digits[:0], word, 10))
		case int:
			body = appendBulk(body, strconv.AppendInt(digits[:0], int64(word), 10))
		default:
			panic("muster: a command has a word of an unknown type")
		}
	}
	c.words, c.body = c.words+len(words), body
}

func (c *command) appendTo(buf []byte) []byte {
	return append(appendHeader(buf, '*', c.words), c.body...)
}

func appendBulk[T string | []byte](buf []byte, word T) []byte {
	return append(append(appendHeader(buf, '$', len(word)), word...), '\r', '\n')
}

// bulkLength returns what appendBulk adds for a word of so many bytes.
func bulkLength(bytes int) int {
	var room [24]byte
	return len(appendHeader(room[:0], '$', bytes)) + bytes + len("\r\n")
}

func appendHeader(buf []byte, kind byte, n int) []byte {
	switch {
	case n < 10:
		return append(buf, kind, '0'+byte(n), '\r', '\n')
	case n < 100:
		return append(buf, kind, '0'+byte(n/10), '0'+byte(n%10), '\r', '\n')
	}
	return append(strconv.AppendInt(append(buf, kind), int64(n), 10), '\r', '\n')
}
