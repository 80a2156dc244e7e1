package resp

import (
	"bytes"
	"encoding/hex"
	"strings"
)

// inline splits a command that was typed as one line, with Redis's rules for quotes.
func inline(words [][]byte, data []byte, limit int) ([][]byte, int, error) {
	line, _, found := bytes.Cut(data[:min(len(data), limit)], []byte("\n"))
	switch {
	case !found && len(data) >= limit:
		return words, 0, errLongLine
	case !found:
		return words, 0, ErrIncomplete
	case bytes.Contains(line, []byte(" HTTP/1.")):
		// Closing also stops a web page from smuggling commands in a request's body.
		return words, 0, errHTTP
	}
	for rest := bytes.TrimLeft(line, blanks); len(rest) > 0; rest = bytes.TrimLeft(rest, blanks) {
		if len(words) == MaxWords+wrapping(words) {
			return words, len(line) + 1, ErrTooBig
		}
		var word []byte
		word, rest, found = cutWord(rest)
		if !found {
			return words, 0, errQuotes
		}
		words = append(words, word)
	}
	return words, len(line) + 1, nil
}

const blanks = " \t\r"

// cutWord returns the word that starts a line. It may end in a part that is
// quoted, whose closing quote must be followed by a blank or nothing.
func cutWord(line []byte) (word, rest []byte, ok bool) {
	end := bytes.IndexAny(line, blanks+`"'`)
	if end < 0 {
		return line, nil, true
	}
	quote := line[end]
	if quote != '"' && quote != '\'' {
		return line[:end], line[end:], true
	}
	word, rest = bytes.Clone(line[:end]), line[end+1:]
	for len(rest) > 0 && rest[0] != quote {
		b, n := unescape(rest, quote)
		word, rest = append(word, b), rest[n:]
	}
	if len(rest) == 0 || len(rest) > 1 && strings.IndexByte(blanks, rest[1]) < 0 {
		return nil, nil, false
	}
	return word, rest[1:], true
}

// unescape returns the first byte that quoted text stands for, and how much text
// that took. Between single quotes, only the quote itself can be escaped.
func unescape(text []byte, quote byte) (b byte, n int) {
	if text[0] != '\\' || len(text) == 1 || quote == '\'' && text[1] != quote {
		return text[0], 1
	}
	if text[1] == 'x' && len(text) >= 4 {
		var decoded [1]byte
		if _, err := hex.Decode(decoded[:], text[2:4]); err == nil {
			return decoded[0], 4
		}
	}
	if i := strings.IndexByte("nrtba", text[1]); i >= 0 {
		return "\n\r\t\b\a"[i], 2
	}
	return text[1], 2
}
