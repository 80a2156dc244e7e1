package resp

import (
	"bytes"
	"errors"

	"example.com/muster/internal/store/session"
)

// A client sends each command as an array of bulk strings, or as one line:
//
//	*2\r\n $3\r\n GET\r\n $1\r\n k\r\n        (without the spaces)
//	GET k\r\n

// The errors of Next after which the connection can go on.
var (
	ErrIncomplete = errors.New("the rest of the command has yet to arrive")
	ErrTooBig     = errors.New("the command is too big")
)

var (
	errMalformed = errors.New("expected an array of bulk strings; use a Redis client")
	errLongLine  = errors.New("the line is too long; send long values as bulk strings, as Redis clients do")
	errQuotes    = errors.New("unbalanced quotes in request")
	errTLS       = errors.New("this port does not speak TLS; connect without it")
	errHTTP      = errors.New("this is the port for Redis clients; HTTP is two ports up")
)

// Bounds on one command.
const (
	// MaxWords does not count ONCE and its ID, which the proxy adds to a program's command.
	MaxWords = 1 << 10
	// MaxFrame fits two writes, each of the greatest value, key, owner and tags, with the names of as many labels to remove.
	MaxFrame = 2 * (session.MaxValue + (3*session.MaxLabels+8)*session.MaxKey)
	// maxInline bounds a command typed as one line.
	maxInline = 16 << 10
	// maxSkipped is the greatest length or count that is read past, so that a
	// command that is too big gets its error on a connection that still works.
	maxSkipped = 512 << 20
	// MaxPattern keeps the matching of a pattern short.
	MaxPattern = 128
)

// leadingWords are enough to name a command, even under ONCE.
const leadingWords = 3

// IsWatch reports whether some words are, or begin, an attempt to watch keys.
func IsWatch(words [][]byte) bool {
	words = words[wrapping(words):]
	return len(words) > 0 && bytes.EqualFold(words[0], []byte("WATCH"))
}

// wrapping returns how many words come before a command's name: ONCE and an ID, or none.
func wrapping(words [][]byte) int {
	if len(words) >= leadingWords && bytes.EqualFold(words[0], []byte("ONCE")) {
		return 2
	}
	return 0
}

const tlsHandshake = 0x16

// A Framer splits a client's bytes into commands. It keeps none of them: the
// caller offers an incomplete command again, from its start.
type Framer struct {
	// What remains of a command that was too big: the rest of one word, and
	// then whole words.
	skipBytes, skipWords int
}

// Next appends the words of data's first command, which point into data, and
// returns how many bytes it consumed. There may be no words. After ErrTooBig
// or ErrIncomplete the caller may go on. After any other error it cannot tell where
// the next command begins. With ErrTooBig come the first words, so that the caller can tell what it refuses.
func (f *Framer) Next(words [][]byte, data []byte, limit int) ([][]byte, int, error) {
	switch {
	case f.skipBytes > 0:
		n := min(f.skipBytes, len(data))
		f.skipBytes -= n
		return words, n, nil
	case f.skipWords > 0:
		size, n, err := header(data, '$')
		if err == nil {
			f.skipBytes, f.skipWords = size+len("\r\n"), f.skipWords-1
		}
		return words, n, err
	case bytes.HasPrefix(data, []byte("*-")):
		// Redis takes an array of negative length, such as the null one, for an empty command.
		_, n, err := header(data[1:], '-')
		if err != nil {
			return words, 0, err
		}
		return words, 1 + n, nil
	case data[0] == '*':
		return f.array(words, data, limit)
	case data[0] == tlsHandshake:
		return words, 0, errTLS
	}
	return inline(words, data, min(limit, maxInline))
}

func (f *Framer) array(words [][]byte, data []byte, limit int) ([][]byte, int, error) {
	count, at, err := header(data, '*')
	if err != nil {
		return words, 0, err
	}
	for i := range count {
		size, n, err := header(data[at:], '$')
		if err != nil {
			return words, 0, err
		}
		end := at + n + size
		switch {
		case end > limit || count > MaxWords && i == leadingWords && count > MaxWords+wrapping(words):
			f.skipWords = count - i
			return words, at, ErrTooBig
		case end+2 > len(data):
			return words, 0, ErrIncomplete
		case data[end] != '\r' || data[end+1] != '\n':
			return words, 0, errMalformed
		}
		words, at = append(words, data[at+n:end]), end+2
	}
	return words, at, nil
}

// header parses a line such as "$12\r\n", and returns its number and length.
func header(data []byte, kind byte) (number, n int, err error) {
	const longest = len("$536870912")
	if len(data) > 0 && data[0] != kind {
		return 0, 0, errMalformed
	}
	for i := 1; i < len(data); i++ {
		switch digit := data[i] - '0'; {
		case i > longest || number > maxSkipped:
			return 0, 0, errMalformed
		case digit <= 9:
			number = number*10 + int(digit)
		case data[i] != '\r' || i == 1 || i+1 < len(data) && data[i+1] != '\n':
			return 0, 0, errMalformed
		case i+1 < len(data):
			return number, i + 2, nil
		}
	}
	return 0, 0, ErrIncomplete
}
